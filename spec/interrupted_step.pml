/*
 * Interrupted steps (src/engine/round/step_interruption.h, docs/recovery.md).
 *
 * Four positions lie in two intervals, and are connected in any way. A set of positions is a bit mask.
 * A task completes the depth in its intervals, accepts the new successors inside them, and sends the
 * others as candidates. Any step can leave any intervals unfinished, and retains their input for a
 * continuation, which can be interrupted again. A replay can take the output of an interval from the
 * log entry of another execution of the step, if that entry is in its history.
 *
 * Property: each depth ends with the positions and the count of a breadth-first search.
 */

#define POSITION_COUNT 4
#define ALL 15
#define INTERVAL(index) (3 << 2 * (index))
#define HAS(mask, position) (((mask) >> (position)) & 1)
#define DEPTH(depth) depths[(depth) + 2]
#define COUNT(mask) (HAS(mask, 0) + HAS(mask, 1) + HAS(mask, 2) + HAS(mask, 3))

#define OLDER 0
#define PREVIOUS 1
#define ACCEPTED 2
#define CANDIDATES 3

byte neighbors[POSITION_COUNT];
byte depths[POSITION_COUNT + 3]; /* Ghost. */

/* By role. The input of a continuation is what the step before it has retained. */
byte input[4], output[4];

inline connect(first, second) {
  if
  :: neighbors[first] = neighbors[first] | 1 << second;
     neighbors[second] = neighbors[second] | 1 << first
  :: skip
  fi
}

inline search_breadth_first() {
  DEPTH(0) = 1;
  for (depth : 1 .. POSITION_COUNT) {
    for (position : 0 .. POSITION_COUNT - 1) {
      DEPTH(depth) = DEPTH(depth) | (HAS(DEPTH(depth - 1), position) -> neighbors[position] : 0)
    }
    DEPTH(depth) = DEPTH(depth) & ~(DEPTH(depth - 1) | DEPTH(depth - 2))
  }
  skip
}

inline choose_intervals(chosen, allowed) {
  if
  :: chosen = 0
  :: chosen = allowed & INTERVAL(0)
  :: chosen = allowed & INTERVAL(1)
  :: chosen = allowed
  fi
}

inline run_task(intervals) {
  admitted = input[CANDIDATES] & (intervals) & ~(input[OLDER] | input[PREVIOUS] | input[ACCEPTED]);
  expanded = admitted | input[ACCEPTED] & (intervals);
  successors = 0;
  for (position : 0 .. POSITION_COUNT - 1) {
    successors = successors | (HAS(expanded, position) -> neighbors[position] : 0)
  }
  output[PREVIOUS] = output[PREVIOUS] | admitted;
  output[ACCEPTED] = output[ACCEPTED] | successors & (intervals) & ~(input[PREVIOUS] | expanded);
  output[CANDIDATES] = output[CANDIDATES] | successors & ~(intervals);
  count = count + COUNT(expanded);
  admitted = 0; expanded = 0; successors = 0
}

/* Interval 1 is as in an execution that has left `logged` unfinished. */
inline run_step() {
  if
  :: !is_continuation ->
    output[OLDER] = input[PREVIOUS];
    output[PREVIOUS] = input[ACCEPTED]
  :: else
  fi;
  skipped = unfinished & INTERVAL(0) | logged & INTERVAL(1);
#ifdef OMIT_RESTRICTION_OF_TASKS
  run_task(ALL & ~skipped);
#else
  run_task(open & ~skipped);
#endif
  for (role : 0 .. 3) { input[role] = input[role] & skipped }
  skipped = 0
}

active proctype Search() {
  byte depth, position, role, count, open, unfinished, logged, skipped;
  byte admitted, expanded, successors;
  bool is_continuation;

  connect(0, 1); connect(0, 2); connect(0, 3); connect(1, 2); connect(1, 3); connect(2, 3);
  d_step { search_breadth_first() }
  input[CANDIDATES] = 1;
  for (depth : 0 .. POSITION_COUNT) {
    open = ALL;
    do
    :: open != 0 ->
      choose_intervals(unfinished, open);
#ifdef OMIT_HISTORY_OF_OUTPUTS
      choose_intervals(logged, open);
#else
      logged = unfinished;
#endif
      d_step {
#ifdef OMIT_PARTIAL_COUNTS
        count = 0;
#endif
        run_step();
        open = unfinished;
        is_continuation = open != 0;
        unfinished = 0; logged = 0
      }
    :: else -> break
    od;
    assert(output[PREVIOUS] == DEPTH(depth) && output[OLDER] == DEPTH(depth - 1));
    assert(!(output[ACCEPTED] & ~(depth < POSITION_COUNT -> DEPTH(depth + 1) : 0)));
    assert(count == COUNT(DEPTH(depth)));
    d_step {
      for (role : 0 .. 3) { input[role] = output[role]; output[role] = 0 }
      count = 0
    }
  }
}
