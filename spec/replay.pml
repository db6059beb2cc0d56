/*
 * Recovery by replay (src/engine/replay, docs/recovery.md).
 *
 * Three nodes share three ranges of prefixes, and a set of ranges is a bit mask. In each step, every
 * range produces output for every range, and one range can move. A failure comes after any subset
 * of the nodes has ended a step, and wipes one node. The members deal the lost ranges among
 * themselves in any way. A member can run its ranges ahead of their step.
 *
 * Properties:
 * - Each range that runs again gets the output of each range of the preceding step exactly once.
 * - After a replay, the trace entries of each earlier step cover all ranges.
 * - The first failure repeats only the wiped node's ranges, and one step of the nodes that were
 *   behind.
 *
 * With PARTITION, both sides of a partition search instead. Each has one node per range, and its
 * driver converts to matrices at any step and in either orientation, or never, as nodes with unequal
 * memory do. The sides stop at any steps, any entries are lost, and one side's state is resumed.
 *
 * Property: no replay or trace uses an entry whose content means something else to that state,
 * unless the digest of a completed depth reveals it.
 *
 * With BATCHES, three members run the rounds of one replay. All hold sources, and any steps begin a
 * batch. Each step runs on any of the first members, and the others skip its round. A member ends a
 * round once all members of that round have begun it. If all run every step, each round can instead
 * carry the sources of the next.
 *
 * Properties: nothing deadlocks, all members collect the same batches, and each step has the sources
 * of all members.
 */

#ifdef BATCHES

#define OPEN_STEP 3
#define BATCH_ROUND(step) (2 * (step) + 1)
#define STEP_ROUND(step) (2 * (step) + 2)

bool is_pipelined;
bool begins_batch[OPEN_STEP + 2];
byte widths[OPEN_STEP + 1];
byte arrivals[2 * OPEN_STEP + 3]; /* By round: the members that have sent their frames. */
byte sent_step_counts[3];

inline exchange(round, width) {
  arrivals[round]++;
  arrivals[round] == width
}

proctype Member(byte slot) {
  byte step, collected_count;

  if
  :: is_pipelined ->
    sent_step_counts[slot] = 1;
    exchange(BATCH_ROUND(0), 3);
    collected_count = OPEN_STEP + 1
  :: else
  fi;
  do
  :: step > OPEN_STEP -> break
  :: else ->
    if
#ifdef OMIT_BATCHES_OF_SKIPPED_STEPS
    :: step >= collected_count && slot < widths[step] ->
#else
    :: step >= collected_count ->
#endif
      d_step {
        collected_count = step + 1;
        do
        :: !begins_batch[collected_count] -> collected_count++
        :: else -> break
        od;
        sent_step_counts[slot] = collected_count;
        assert(begins_batch[step])
      }
      exchange(BATCH_ROUND(step), 3)
    :: else
    fi;
    if
    :: slot < widths[step] ->
      assert(sent_step_counts[0] > step && sent_step_counts[1] > step && sent_step_counts[2] > step);
      if
      :: is_pipelined -> sent_step_counts[slot] = step + 2
      :: else
      fi;
      exchange(STEP_ROUND(step), widths[step])
    :: else
    fi;
    step++
  od
}

init {
  byte index, width;

  atomic {
    for (index : 0 .. OPEN_STEP - 1) {
      select (width : 0 .. 3);
      widths[index] = width;
      if
      :: begins_batch[index + 1] = true
      :: skip
      fi
    }
    if
#ifdef OMIT_FULL_WIDTH_OF_PIPELINE
    :: is_pipelined = true
#else
    :: widths[0] == 3 && widths[1] == 3 && widths[2] == 3 -> is_pipelined = true
#endif
    :: skip
    fi;
    widths[OPEN_STEP] = 3;
    begins_batch[0] = true;
    begins_batch[OPEN_STEP + 1] = true;
    run Member(0); run Member(1); run Member(2)
  }
}

#elif defined(PARTITION)

/* Step 0 is the last one before the partition. */
#define LAST_STEP 7
#define FIRST_SEARCH_DEPTH_COUNT 4
#define NEVER 9

byte conversion_steps[2];
bit orientations[2];
byte reached_steps[2];

#define IS_CONVERTED(side, step) (conversion_steps[side] < (step))
#define CONVERTS(side, step) (conversion_steps[side] == (step))
/* The earlier steps other than the conversion. The one after the first search starts at the goals. */
#define DEPTH(side, step) ((step) - IS_CONVERTED(side, step))
#define IS_DEPTH_STEP(side, step) \
  (!CONVERTS(side, step) && DEPTH(side, step) != FIRST_SEARCH_DEPTH_COUNT)

/* Ghost: what the runs of a step's input mean. A conversion writes other roles than a depth. */
#define CONTENT(side, step) \
  (DEPTH(side, step) * 8 + IS_CONVERTED(side, step) * (1 + orientations[side]) + \
   4 * CONVERTS(side, (step) - 1))

#ifdef OMIT_ORIENTATION
#define REPRESENTATION(side) 1
#else
#define REPRESENTATION(side) (1 + orientations[side])
#endif
#ifdef OMIT_EARLIER_ACTIONS
#define HISTORY(side, step) \
  ((conversion_steps[side] <= (step)) * REPRESENTATION(side) + 4 * IS_DEPTH_STEP(side, step))
#else
#define HISTORY(side, step) \
  ((conversion_steps[side] <= (step)) * (4 * conversion_steps[side] + REPRESENTATION(side)))
#endif
#define IS_IN_HISTORY(step) (HISTORY(writer, step) == HISTORY(resumed, step))

#ifdef OMIT_HISTORY_OF_SNAPSHOTS
#define ACCEPTS_SNAPSHOT(step) true
#else
#define ACCEPTS_SNAPSHOT(step) IS_IN_HISTORY(step)
#endif
#ifdef OMIT_HISTORY_OF_OUTPUTS
#define ACCEPTS_OUTPUT(step) true
#else
#define ACCEPTS_OUTPUT(step) IS_IN_HISTORY(step)
#endif
#ifdef OMIT_HISTORY_OF_TRACES
#define ACCEPTS_TRACE(step) true
#else
#define ACCEPTS_TRACE(step) IS_IN_HISTORY(step)
#endif

active proctype Partition() {
  bit resumed, writer;
  byte side, range, step, open_step;
  bool has_foreign_input;

  for (side : 0 .. 1) {
    if
    :: conversion_steps[side] = NEVER
    :: select (step : 1 .. FIRST_SEARCH_DEPTH_COUNT - 1); conversion_steps[side] = step
    fi;
    if
    :: orientations[side] = 0
    :: orientations[side] = 1
    fi;
    select (step : 1 .. LAST_STEP);
    reached_steps[side] = step
  }
  /* The sides are symmetric. The driver takes any state of side 0 that a snapshot has kept. */
  select (open_step : 1 .. reached_steps[resumed]);
#ifdef ONLY_SECOND_SEARCH
end:
  DEPTH(resumed, open_step) > FIRST_SEARCH_DEPTH_COUNT;
#endif

  /* Each range goes back to a source. A lost or outranked entry is one that it does not choose. */
  for (range : 0 .. 1) {
    step = open_step;
    do
    :: if
       :: writer = 0
       :: writer = 1
       fi;
       if
       :: step <= reached_steps[writer] && ACCEPTS_SNAPSHOT(step) ->
         has_foreign_input = has_foreign_input || CONTENT(writer, step) != CONTENT(resumed, step);
         break
       :: step == 1 -> break
       :: step > 1 ->
         step--;
         /* The output of the other range, unless that runs again too. */
         if
         :: step < reached_steps[writer] && ACCEPTS_OUTPUT(step) ->
           has_foreign_input =
               has_foreign_input || CONTENT(writer, step + 1) != CONTENT(resumed, step + 1)
         :: skip
         fi
       fi
    od
  }
  /* Credits the digests with finding every foreign input after two steps that complete depths. */
  assert(!has_foreign_input ||
         open_step > 2 && IS_DEPTH_STEP(resumed, open_step - 1) &&
         IS_DEPTH_STEP(resumed, open_step - 2));

  /* A trace takes the first answers that cover a layer. */
  writer = 1;
  for (step : 1 .. open_step - 1) {
    assert(step >= reached_steps[writer] || !ACCEPTS_TRACE(step) ||
           CONTENT(writer, step) == CONTENT(resumed, step))
  }
}

#else

#ifndef STEP_COUNT
#define STEP_COUNT 3
#endif
#ifndef FAILURE_COUNT
#define FAILURE_COUNT 2
#endif

#define ALL 7
#define HAS(mask, index) (((mask) >> (index)) & 1)
#define ENTRY(step, attempt, node) (((step) * (FAILURE_COUNT + 1) + (attempt)) * 3 + (node))
#define ENTRY_COUNT (STEP_COUNT * (FAILURE_COUNT + 1) * 3)

/* The headers of the output entries. */
byte covered[ENTRY_COUNT];
byte kept[ENTRY_COUNT];
/* Ghosts: an entry's content is the output of these sources for these destinations. */
byte logged_sources[ENTRY_COUNT];
byte logged_destinations[ENTRY_COUNT];

byte traced[STEP_COUNT * 3];
byte snapshots[3];
byte snapshot_steps[3];
byte open_step;
byte attempt;
byte repeatable[STEP_COUNT]; /* Ghost. */

/* The plan. */
byte executed[STEP_COUNT + 1];
byte missing[STEP_COUNT + 1];

inline write_entry(step, node, input, output, ahead, sent) {
  index = ENTRY(step, attempt, node);
  covered[index] = input;
  kept[index] = output;
#ifdef OMIT_LOGGING_OF_LOOKAHEAD
  logged_sources[index] = (input) & ~(ahead);
#else
  logged_sources[index] = input;
#endif
#ifdef OMIT_LOGGING_OF_UNSENT_OUTPUT
  logged_destinations[index] = (sent) & ~(output);
#else
  logged_destinations[index] = ALL & ~(output);
#endif
  traced[(step) * 3 + node] = traced[(step) * 3 + node] | (input)
}

inline choose_outputs(required) {
  used = 0;
  delivered = 0;
  for (age : 0 .. attempt) {
    for (node : 0 .. 2) {
      index = ENTRY(step, attempt - age, node);
      if
      :: (!(covered[index] & required)
#ifndef OMIT_KEPT_CHECK
         && !(kept[index] & missing[step + 1])
#endif
#ifndef OMIT_OVERLAP_CHECK
         && !(covered[index] & used)
#endif
         ) ->
        used = used | covered[index];
        assert(covered[index] == 0 || !(missing[step + 1] & ~logged_destinations[index]));
        assert(!(delivered & logged_sources[index]));
        delivered = delivered | logged_sources[index]
      :: else
      fi
    }
  }
  assert((delivered | (ALL & ~used)) == ALL)
}

inline plan_replay() {
  for (distance : 0 .. open_step) {
    step = open_step - distance;
    if
    :: distance == 0 -> executed[step] = ALL
    :: else ->
#ifndef OMIT_TRACE_REPLAY
      executed[step] = ALL & ~(traced[step * 3] | traced[step * 3 + 1] | traced[step * 3 + 2]);
#endif
      if
      :: missing[step + 1] != 0 -> choose_outputs(executed[step]); executed[step] = ALL & ~used
      :: else
      fi;
      assert(attempt > 1 || !(executed[step] & ~repeatable[step]))
    fi;
    missing[step] = executed[step];
    for (node : 0 .. 2) {
      missing[step] = missing[step] & ~(snapshot_steps[node] == step -> snapshots[node] : 0)
    }
  }
  skip
}

active proctype Search() {
  byte owned[3]; /* Under the next partition map. */
  byte ended_nodes, ahead_nodes, wiped, moved, receiver;
  bool keeps_disk, keeps_memory;
  /* Temporaries, zeroed after use so that they do not multiply the states. */
  byte node, step, index, age, distance, used, delivered;

  snapshots[0] = 1; snapshots[1] = 2; snapshots[2] = 4;
end:
  do
  :: atomic {
      open_step < STEP_COUNT && attempt < FAILURE_COUNT ->
      select (moved : 0 .. 2);
      select (receiver : 0 .. 2);
      select (ended_nodes : 0 .. 7);
      select (ahead_nodes : 0 .. 1);
      d_step {
        for (node : 0 .. 2) {
          used = (node == receiver -> snapshots[node] | 1 << moved : snapshots[node] & ~(1 << moved));
          if
          :: HAS(ended_nodes, node) ->
            delivered = (HAS(ahead_nodes, node) -> snapshots[node] : 0);
            write_entry(open_step, node, snapshots[node], used, delivered, ALL);
            snapshots[node] = used;
            snapshot_steps[node]++
          :: else -> repeatable[open_step] = repeatable[open_step] | snapshots[node]
          fi
        }
        open_step++;
        node = 0; index = 0; used = 0; delivered = 0; moved = 0; receiver = 0; ahead_nodes = 0
      }
    }
    if
    :: atomic { ended_nodes == ALL -> ended_nodes = 0 }
    :: atomic {
        select (wiped : 0 .. 2);
        if
        :: skip
        :: keeps_disk = true
        :: keeps_memory = true
        fi;
        for (moved : 0 .. 2) {
          select (receiver : 0 .. 2);
          owned[receiver] = owned[receiver] | 1 << moved
        }
        skip;
        d_step {
          for (step : 0 .. STEP_COUNT - 1) {
            repeatable[step] = repeatable[step] | covered[ENTRY(step, 0, wiped)];
            for (age : 0 .. attempt) {
              if
              :: !keeps_disk ->
                index = ENTRY(step, age, wiped);
                covered[index] = 0; kept[index] = 0; traced[step * 3 + wiped] = 0;
                logged_sources[index] = 0; logged_destinations[index] = 0
              :: else
              fi
            }
          }
          if
          :: !keeps_memory -> snapshots[wiped] = 0; snapshot_steps[wiped] = 0
          :: else
          fi;
          open_step = 0;
          for (node : 0 .. 2) {
            open_step = (snapshot_steps[node] > open_step -> snapshot_steps[node] : open_step)
          }
          attempt++;
          plan_replay();

          for (step : 0 .. open_step - 1) {
            for (node : 0 .. 2) {
              write_entry(step, node, owned[node] & executed[step], owned[node] & missing[step + 1],
                          0, missing[step + 1])
            }
            assert((traced[step * 3] | traced[step * 3 + 1] | traced[step * 3 + 2]) == ALL)
          }
          for (node : 0 .. 2) {
            snapshots[node] = (snapshot_steps[node] == open_step -> snapshots[node] : 0) |
                              owned[node] & missing[open_step];
            snapshot_steps[node] = open_step;
            owned[node] = 0
          }
          for (step : 0 .. STEP_COUNT) { executed[step] = 0; missing[step] = 0 }
          for (step : 0 .. STEP_COUNT - 1) { repeatable[step] = 0 }
          /* Nothing reads the entries after the last replay. */
          for (index : 0 .. (attempt == FAILURE_COUNT -> ENTRY_COUNT : 0) - 1) {
            covered[index] = 0; kept[index] = 0; traced[index % (STEP_COUNT * 3)] = 0;
            logged_sources[index] = 0; logged_destinations[index] = 0
          }
          node = 0; step = 0; index = 0; age = 0; distance = 0; used = 0; delivered = 0;
          ended_nodes = 0; wiped = 0; moved = 0; receiver = 0;
          keeps_disk = false; keeps_memory = false
        }
      }
    fi
  od
}

#endif
