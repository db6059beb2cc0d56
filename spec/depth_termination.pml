/*
 * The end of a depth in one attempt (src/engine).
 *
 * The members form a grid of STAGE_COUNT dimensions with RADIX members each. In stage s a frame
 * moves to the member whose digit s is that of the frame's owner. Each (sender, stage) channel ends
 * with a marker that carries the channel's frame count and the reports of the earlier stages.
 * A member sends its markers of stage s after its own work and all markers of earlier stages.
 *
 * With WATERMARKS, a relay can also name the members whose frames it has forwarded, before its
 * markers. A member has sealed those that a marker or a watermark has named, and its lookahead runs
 * the next depth on the prefixes to which only they can send.
 *
 * With DIRECT_FRAMES, which needs RADIX 2, a member can also send a frame straight to an owner
 * outside its row and column. Before its markers, it sends the count of those frames over the grid.
 * The owner neither seals it nor completes the depth until that many have arrived.
 *
 * Properties:
 * - A member that completes a depth has applied each of its frames exactly once, and has the report
 *   of every member.
 * - No frame of a sealed member arrives later in that depth.
 * - All members stop at the same depth, the first empty one.
 * - No peer is more than one depth ahead.
 * - Only a lost or duplicated frame aborts the attempt, and an attempt that is not aborted does not
 *   deadlock.
 */

#ifndef RADIX
#define RADIX 2
#endif
#ifndef STAGE_COUNT
#define STAGE_COUNT 2 /* 1 or 2. */
#endif
#ifndef MAX_FRAME_COUNT
#define MAX_FRAME_COUNT 2 /* Over all members and depths, which also bounds the depth. */
#endif

#if STAGE_COUNT == 1
#define MEMBER_COUNT RADIX
#else
#define MEMBER_COUNT (RADIX * RADIX)
#endif
#define ALL_MEMBERS ((1 << MEMBER_COUNT) - 1)
#define DIGIT(member, stage) (stage == 0 -> (member) % RADIX : (member) / RADIX)
#define FIRST_STAGE(from, to) (DIGIT(from, 0) != DIGIT(to, 0) -> 0 : 1)
#define NEXT_HOP(from, to) (DIGIT(from, 0) != DIGIT(to, 0) -> from - from % RADIX + to % RADIX : to)
#define ARE_PEERS(first, second) (first != second && NEXT_HOP(first, second) == second)
#define DIAGONAL(member) (MEMBER_COUNT - 1 - (member))
#define LINK(from, to) links[(from) * MEMBER_COUNT + (to)]
#define AT(depth, member) ((depth) * MEMBER_COUNT + (member))

mtype = { frame, marker, watermark, direct_frame, direct_total };
/* Kind, depth, then a frame's owner and origin, or a marker's frame count, reports and nonempty
 * reports. A watermark has its members in place of the reports, and a total its owner and count. */
chan links[MEMBER_COUNT * MEMBER_COUNT] = [2 * MAX_FRAME_COUNT + 4] of { mtype, byte, byte, byte, byte };

bool is_aborted;
bool has_sent_watermark; /* One suffices, because nothing depends on an earlier one. */
byte frame_count;
/* Ghosts. */
byte finished_count;
bool has_injected_fault;
byte produced_counts[(MAX_FRAME_COUNT + 1) * MEMBER_COUNT];
byte applied_counts[(MAX_FRAME_COUNT + 1) * MEMBER_COUNT];
bool is_depth_nonempty[MAX_FRAME_COUNT + 1];
byte depths[MEMBER_COUNT];

inline route_frame(owner, origin) {
  if
  :: owner == _pid ->
    assert(((reports | sealed) >> origin & 1) == 0);
    applied_counts[AT(depths[_pid], _pid)]++
  :: else ->
    peer = NEXT_HOP(_pid, owner);
    sent_counts[peer]++;
    if
    :: LINK(_pid, peer) ! frame, depths[_pid], owner, origin, 0
#ifdef FRAME_FAULTS
    :: !has_injected_fault -> has_injected_fault = true
    :: !has_injected_fault ->
      has_injected_fault = true;
      LINK(_pid, peer) ! frame, depths[_pid], owner, origin, 0;
      LINK(_pid, peer) ! frame, depths[_pid], owner, origin, 0
#endif
    fi;
    peer = 0
  fi
}

inline route_total(owner, count) {
  if
  :: owner == _pid -> missing_direct_count = missing_direct_count + count
  :: else ->
    sent_counts[NEXT_HOP(_pid, owner)]++;
    LINK(_pid, NEXT_HOP(_pid, owner)) ! direct_total, depths[_pid], owner, count, 0
  fi
}

#ifdef OMIT_DIRECT_FRAMES_BEFORE_SEAL
#define HAS_SEALED_DIAGONAL ((reports | sealed) >> DIAGONAL(_pid) & 1)
#else
#define HAS_SEALED_DIAGONAL (((reports | sealed) >> DIAGONAL(_pid) & 1) && missing_direct_count == 0)
#endif
#ifdef OMIT_DIRECT_FRAMES_BEFORE_END
#define HAS_DIRECT_FRAMES true
#else
#define HAS_DIRECT_FRAMES (missing_direct_count == 0)
#endif

inline produce_frame(owner) {
  frame_count++;
  produced_counts[AT(depths[_pid], owner)]++;
  is_depth_nonempty[depths[_pid]] = true;
  nonempty_reports = nonempty_reports | (1 << _pid);
  if
  :: route_frame(owner, _pid)
#ifdef DIRECT_FRAMES
  :: owner == DIAGONAL(_pid) ->
    sent_direct_count++;
    LINK(_pid, owner) ! direct_frame, depths[_pid], 0, 0, 0
#endif
  fi
}

inline receive_message(sender) {
  LINK(sender, _pid) ? kind, _, value, reports_in, nonempty_in;
  if
  :: kind == frame -> received_counts[sender]++; route_frame(value, reports_in)
  :: kind == direct_total -> received_counts[sender]++; route_total(value, reports_in)
  :: kind == direct_frame ->
    assert(!HAS_SEALED_DIAGONAL);
    missing_direct_count--;
    applied_counts[AT(depths[_pid], _pid)]++
  :: kind == watermark -> sealed = sealed | reports_in
  :: kind == marker ->
#ifndef OMIT_FRAME_COUNT
    if
    :: value != received_counts[sender] -> assert(has_injected_fault); is_aborted = true
    :: else
    fi;
#endif
    received_counts[sender] = 0;
    marker_counts[FIRST_STAGE(sender, _pid)]++;
    reports = reports | reports_in;
    nonempty_reports = nonempty_reports | nonempty_in
  fi;
  kind = 0; value = 0; reports_in = 0; nonempty_in = 0
}

/* A message of the next depth stays buffered, here at the head of its link. */
#ifdef OMIT_DEPTH_TAG
#define CAN_RECEIVE(sender) (LINK(sender, _pid) ? [_, _, _, _, _])
#else
#define CAN_RECEIVE(sender) (LINK(sender, _pid) ? [_, eval(depths[_pid]), _, _, _])
#endif
#define HAS_MARKERS(stage) (marker_counts[stage] >= RADIX - 1)
#ifdef OMIT_STAGE_ORDER
#define CAN_CLOSE_STAGE (stage < STAGE_COUNT)
#else
#define CAN_CLOSE_STAGE (stage < STAGE_COUNT && (stage == 0 || HAS_MARKERS(0)))
#endif
#define ROW(member) (((1 << RADIX) - 1) << (member) - (member) % RADIX)
#ifdef OMIT_MARKER_BEFORE_WATERMARK
#define FORWARDED_MEMBERS ROW(_pid)
#else
#define FORWARDED_MEMBERS (reports & ROW(_pid))
#endif
#define CAN_PRODUCE(owner) \
  (owner < MEMBER_COUNT && owner != _pid && stage == 0 && frame_count < MAX_FRAME_COUNT)

active [MEMBER_COUNT] proctype Member() {
  byte stage; /* The number of stages whose markers are sent. Own work ends before the first. */
  byte reports;
  byte nonempty_reports;
  byte sealed; /* By watermarks. */
  byte sent_direct_count;
  short missing_direct_count; /* Negative while frames precede their total. */
  byte marker_counts[STAGE_COUNT];
  byte sent_counts[MEMBER_COUNT];
  byte received_counts[MEMBER_COUNT];
  /* Temporaries, zeroed after use so that they do not multiply the states. */
  byte peer, value, reports_in, nonempty_in;
  mtype kind;

end:
  do
  :: atomic {
      !is_aborted && stage == 0 && frame_count < MAX_FRAME_COUNT ->
      if
      :: CAN_PRODUCE(0) -> produce_frame(0)
      :: CAN_PRODUCE(1) -> produce_frame(1)
      :: CAN_PRODUCE(2) -> produce_frame(2)
      :: CAN_PRODUCE(3) -> produce_frame(3)
      fi
    }
  :: atomic { !is_aborted && CAN_RECEIVE(0) -> receive_message(0) }
  :: atomic { !is_aborted && CAN_RECEIVE(1) -> receive_message(1) }
  :: atomic { !is_aborted && CAN_RECEIVE(2) -> receive_message(2) }
#if MEMBER_COUNT > 3
  :: atomic { !is_aborted && CAN_RECEIVE(3) -> receive_message(3) }
#endif
#ifdef WATERMARKS
  :: d_step {
      !is_aborted && !has_sent_watermark && stage < 2 && FORWARDED_MEMBERS != 0 ->
      has_sent_watermark = true;
      for (peer : 0 .. MEMBER_COUNT - 1) {
        if
        :: ARE_PEERS(_pid, peer) && FIRST_STAGE(_pid, peer) == 1 ->
          LINK(_pid, peer) ! watermark, depths[_pid], 0, FORWARDED_MEMBERS, 0
        :: else
        fi
      }
      peer = 0
    }
#endif
  :: d_step {
      !is_aborted && CAN_CLOSE_STAGE ->
      reports = reports | (1 << _pid);
      if
      :: sent_direct_count > 0 -> route_total(DIAGONAL(_pid), sent_direct_count); sent_direct_count = 0
      :: else
      fi;
      for (peer : 0 .. MEMBER_COUNT - 1) {
        if
        :: ARE_PEERS(_pid, peer) && FIRST_STAGE(_pid, peer) == stage ->
          assert(depths[_pid] <= depths[peer] + 1);
          value = (stage == 0 -> 1 << _pid : ROW(_pid));
          LINK(_pid, peer) ! marker, depths[_pid], sent_counts[peer], reports & value,
                             nonempty_reports & value;
          sent_counts[peer] = 0
        :: else
        fi
      }
      peer = 0;
      value = 0;
      stage++
    }
  :: atomic {
      !is_aborted && stage == STAGE_COUNT && HAS_MARKERS(0) && HAS_MARKERS(STAGE_COUNT - 1) &&
      HAS_DIRECT_FRAMES ->
      assert(applied_counts[AT(depths[_pid], _pid)] == produced_counts[AT(depths[_pid], _pid)]);
      assert(reports == ALL_MEMBERS);
      assert((nonempty_reports != 0) == is_depth_nonempty[depths[_pid]]);
      if
      :: nonempty_reports == 0 -> finished_count++; goto end_of_search
      :: else
      fi;
      applied_counts[AT(depths[_pid], _pid)] = 0;
      produced_counts[AT(depths[_pid], _pid)] = 0;
      depths[_pid]++;
      stage = 0;
      reports = 0;
      sealed = 0;
      nonempty_reports = 0;
      marker_counts[0] = 0;
      marker_counts[STAGE_COUNT - 1] = 0
    }
  od;
end_of_search:
  false
}

active proctype DeadlockMonitor() {
  timeout -> assert(is_aborted || finished_count == MEMBER_COUNT)
}
