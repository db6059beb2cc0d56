/*
 * Recovery across the phases of a bounded search (docs/bounded-search.md).
 *
 * Both sides of a partition run three phases. Each begins with a seed step, which reads nothing, and
 * its driver chooses its limit and ends it after any number of depths. The sides stop at any steps,
 * any entries are lost, and one side's state is resumed. replay.pml models the ranges of one step.
 *
 * Properties:
 * - No replay or trace uses an entry of another limit or depth.
 * - A replay gives a seed step no input, and runs no step of an earlier phase.
 */

#define PHASE_COUNT 3
#define MAX_PHASE_LENGTH 3
#define MAX_STEP_COUNT (PHASE_COUNT * MAX_PHASE_LENGTH + 1)
#define AT(side, step) ((side) * MAX_STEP_COUNT + (step))

/* 0 for a seed step, and otherwise the depth plus 1. */
byte offsets[2 * MAX_STEP_COUNT];
bit limits[2 * MAX_STEP_COUNT];
short histories[2 * MAX_STEP_COUNT];
byte reached_steps[2];
byte first_trace_steps[MAX_STEP_COUNT]; /* Of side 0. */

/* Ghost: true if the step has the same input and output on the writer's side as on side 0. */
#define IS_EQUAL(step) \
  (offsets[AT(writer, step)] == offsets[step] && limits[AT(writer, step)] == limits[step])
#define HAS_ENTRY(step) \
  ((step) <= reached_steps[writer] && histories[AT(writer, step)] == histories[step])

#ifdef OMIT_LIMIT_IN_HISTORY
#define PHASE_HASH 0
#else
#define PHASE_HASH limit
#endif

#ifdef OMIT_STOP_AT_SEED
#define READS_INPUT(step) ((step) > 0)
#else
#define READS_INPUT(step) (offsets[step] > 0)
#endif

active proctype Partition() {
  bit limit, writer;
  byte side, phase, length, offset, step, open_step;
  short history;

  for (side : 0 .. 1) {
    step = 0;
    history = 0;
    for (phase : 1 .. PHASE_COUNT) {
      if
      :: limit = 0
      :: limit = 1
      fi;
      select (length : 2 .. MAX_PHASE_LENGTH);
      d_step {
        history = history * 2 * MAX_STEP_COUNT + 2 * step + PHASE_HASH + 1;
        for (offset : 0 .. length - 1) {
          offsets[AT(side, step)] = offset;
          limits[AT(side, step)] = limit;
          histories[AT(side, step)] = history;
#ifndef OMIT_TRACE_RESET
          if
          :: side == 0 -> first_trace_steps[step] = step - offset
          :: else
          fi;
#endif
          step++
        }
        skip
      }
    }
    select (offset : 0 .. step - 1);
    reached_steps[side] = offset
  }
  atomic { limit = 0; length = 0; offset = 0; history = 0 }

  /* The sides are symmetric, and an earlier snapshot of side 0 is a lesser reached step. */
  open_step = reached_steps[0];
  step = open_step;
  do
  :: if
     :: writer = 0
     :: writer = 1
     fi;
     if
     :: HAS_ENTRY(step) -> assert(IS_EQUAL(step)); break /* A snapshot. */
     :: !READS_INPUT(step) -> break
     :: READS_INPUT(step) ->
       assert(offsets[step] > 0);
       step--;
       assert(!HAS_ENTRY(step) || IS_EQUAL(step)) /* The output of the other ranges. */
     fi
  od;

  /* A trace reads the layers that the state lists, from any holder. */
  for (step : first_trace_steps[open_step] .. open_step) {
    assert(step + offsets[open_step] >= open_step);
    assert(!HAS_ENTRY(step) || IS_EQUAL(step))
  }
}
