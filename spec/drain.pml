/*
 * Drained members (src/engine/driver/member_drain.h, docs/recovery.md).
 *
 * Three members run rounds, and each ends a round at its own pace once all have reported. Node 0
 * drives, and node 1 leaves: its only range and its trace entries move to others, it reports that it
 * is drained, and each member then removes it and renumbers the slots. Any step can be retained for
 * the trace, and node 1 can have an uncopied part of the pending checkpoint.
 *
 * Properties: the members of a round agree on the owner of the range, which holds it; the driver's
 * members hold every trace entry; no member awaits a node that has exited; and a confirmed checkpoint
 * has all its copies.
 */

#define NODE_COUNT 3
#define ROUND_COUNT 6
#define LEAVER 1
#define NODE_OF(slot) (has_removed[_pid] && (slot) == LEAVER -> 2 : (slot))
#define IS_REPORTED(round) \
  (report_counts[0] > round && report_counts[2] > round && \
   (has_removed[_pid] || report_counts[LEAVER] > round))

byte report_counts[NODE_COUNT], ended_counts[NODE_COUNT];
bool has_removed[NODE_COUNT];

/* The merged reports, by round. `targets` are slots in the next output map, plus 1. */
bool is_draining[ROUND_COUNT], is_drained[ROUND_COUNT], requests_checkpoint[ROUND_COUNT];
byte targets[ROUND_COUNT];

byte range_holders[ROUND_COUNT + 1]; /* Nodes, by round. */
byte entry_count;                    /* The trace entries that the leaver has written. */
byte sent_counts[ROUND_COUNT];       /* Those that it has sent to node 2 up to each round. */
byte stored_count;                   /* Those in the log of node 2. */
bool lacks_copy = true, is_pending = true, has_exited;

inline report_as_leaver() {
  if
  :: input_owner == LEAVER -> writes_entry = true
  :: skip
  fi;
  if
  :: lacks_copy = false
  :: skip
  fi;
  earlier_count = (round > 0 -> sent_counts[round - 1] : 0);
  sent_counts[round] = (drains -> entry_count : earlier_count);
  if
  :: drains && output_owner == LEAVER -> targets[round] = 1 + 2
  :: skip
  fi;
#ifdef OMIT_EARLIER_ROUND_OF_COPIES
  earlier_count = sent_counts[round];
#endif
#ifdef OMIT_OPEN_TRACE_ENTRY
  is_drained[round] = drains && output_owner != LEAVER && earlier_count == entry_count;
#elif defined(OMIT_EMPTY_OUTPUT_MAP)
  is_drained[round] = drains && earlier_count == entry_count && !writes_entry;
#else
  is_drained[round] =
      drains && output_owner != LEAVER && earlier_count == entry_count && !writes_entry;
#endif
#ifndef OMIT_NEW_CHECKPOINT
  requests_checkpoint[round] = is_drained[round] && lacks_copy;
#endif
  earlier_count = 0
}

inline end_round() {
  if
  :: _pid == LEAVER -> entry_count = entry_count + writes_entry; writes_entry = false
  :: _pid == 2 && !has_removed[2] -> stored_count = sent_counts[round]
  :: _pid == 0 ->
    /* The members that have reported have their copies. */
    assert(!(is_pending && has_removed[0] && lacks_copy));
    is_pending = is_pending && !requests_checkpoint[round]
  :: else
  fi;
  drains = is_draining[round];
  input_owner = output_owner;
  output_owner = (targets[round] > 0 -> targets[round] - 1 : output_owner);
  if
  :: is_drained[round] ->
    has_removed[_pid] = true;
    input_owner = (input_owner == 2 -> LEAVER : input_owner);
    output_owner = (output_owner == 2 -> LEAVER : output_owner)
  :: else
  fi;
  round++;
  ended_counts[_pid] = round
}

active [NODE_COUNT] proctype Member() {
  byte round, input_owner = LEAVER, output_owner = LEAVER, earlier_count;
  bool drains, writes_entry;

  range_holders[0] = LEAVER;
  do
  :: round < ROUND_COUNT && !(_pid == LEAVER && has_removed[LEAVER]) ->
    atomic {
      assert(NODE_OF(input_owner) == range_holders[round]);
      if
      :: NODE_OF(input_owner) == _pid -> range_holders[round + 1] = NODE_OF(output_owner)
      :: else
      fi;
      if
      :: _pid == 0 && !has_removed[0] ->
        if
        :: is_draining[round] = true
        :: !drains
        fi
      :: _pid == LEAVER -> report_as_leaver()
      :: else
      fi;
      report_counts[_pid]++
    }
    atomic {
      IS_REPORTED(round);
      assert(has_removed[_pid] || !has_exited);
      end_round()
    }
  :: else -> break
  od
}

active proctype Release() {
end:
#ifdef OMIT_QUERY_BEFORE_RELEASE
  has_removed[0];
#else
  has_removed[0] && has_removed[LEAVER] && has_removed[2];
#endif
  has_exited = true
}

/* The driver starts a trace between two of its rounds, and asks the members of that time. */
active proctype Trace() {
end:
  atomic { has_removed[0] && has_removed[LEAVER] -> assert(stored_count == entry_count) }
}
