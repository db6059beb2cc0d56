/*
 * Steps that overlap, free their input, and survive a failure half finished (journal/step-life.md).
 * The engine implements only a part of this so far: one open step, whose finished tasks a failure
 * discards.
 *
 * Three members share three bands in a line, and a set of bands or members is a bit mask. A task
 * runs one band for one step. It needs the preceding step's output of that band and its neighbors,
 * and frees it. Band 1 can move to member 2. Each band's part of a checkpoint is written by itself.
 * A log can lose the output of a task. At any time, one member is wiped, or all hand over.
 *
 * Properties:
 * - Every task, first or repeated, has its whole input.
 * - The merged reports of a step count each band once.
 * - Unless a log has lost output, the first failure repeats only tasks of the wiped member, and a
 *   handover repeats none.
 * - The search ends.
 */

#ifndef STEP_COUNT
#define STEP_COUNT 3
#endif
#ifndef FAILURE_COUNT
#define FAILURE_COUNT 1
#endif
#define WINDOW 2
#define CHECKPOINT_STEP 1

#define ALL 7
#define NOBODY 3
#define BIT(index) (1 << (index))
#define HAS(mask, index) (((mask) >> (index)) & 1)
#define WHEN(condition, statements) if :: condition -> statements :: else fi
#define AT(step, index) ((step) * 3 + (index))

#define SOURCES(band) ((ALL << (band) >> 1) & ALL)
#define OWNER(step, band) ((band) == 1 && (step) >= move_step -> 2 : (band))
#define BANDS(step, member) \
  (BIT(0) * (member == 0) | BIT(1) * (member == OWNER(step, 1)) | BIT(2) * (member == 2))
#define CAN_FAIL (failure_count < FAILURE_COUNT)
#define FINISHED(step) \
  (BIT(0) * (next_steps[0] > (step)) | BIT(1) * (next_steps[1] > (step)) | \
   BIT(2) * (next_steps[2] > (step)))

byte move_step;
byte next_steps[3];
byte decided_count; /* The steps whose reports are merged. */
/* By step and band: the source bands whose output has arrived, and is in transit. A member cannot
 * read the first, because any number of runs can make up a band's output. */
byte inputs[STEP_COUNT * 3];
byte transfers[STEP_COUNT * 3];
/* By step and member: the source bands that a watermark has sealed for that step's input. */
byte sealed[STEP_COUNT * 3];
byte logged[STEP_COUNT];   /* The bands whose output for other members is in their owner's log. */
byte reported[STEP_COUNT]; /* The bands in their owner's report. */
byte saved;                /* The bands whose part of the checkpoint has a copy. */
byte saved_inputs[3];
bool has_lost_output;
byte failure_count;

/* Temporaries, zeroed after use so that they do not multiply the states. */
byte repeated[STEP_COUNT];
byte step, band, target, distance, missing, wiped;

/* A member needs no watermark for the output of its own tasks. */
#define KNOWN_SOURCES(step, member) \
  (sealed[AT(step, member)] | BANDS((step) - 1, member) & FINISHED((step) - 1))
#ifdef OMIT_WAIT_FOR_OLD_OWNER
#define AWAITED_SOURCES(step, band) (SOURCES(band) & ~BIT(band))
#else
#define AWAITED_SOURCES(step, band) SOURCES(band)
#endif
#define IS_SEALED(step, band) \
  ((step) == 0 || !(AWAITED_SOURCES(step, band) & ~KNOWN_SOURCES(step, OWNER(step, band))))
#define CAN_RUN(band) \
  (next_steps[band] < STEP_COUNT && next_steps[band] < decided_count + WINDOW && \
   IS_SEALED(next_steps[band], band))

inline free_input() {
  assert(step == 0 || inputs[AT(step, band)] == SOURCES(band));
  inputs[AT(step, band)] = 0;
  transfers[AT(step, band)] = 0
}

inline count_band() {
  assert(!HAS(reported[step], band));
  reported[step] = reported[step] | BIT(band)
}

inline run_task(index, is_logged) {
  band = index;
  step = next_steps[band];
  free_input();
  count_band();
  next_steps[band]++;
  for (target : 0 .. 2) {
    if
    :: step + 1 < STEP_COUNT && HAS(SOURCES(band), target) ->
      if
      :: OWNER(step, band) == OWNER(step + 1, target) ->
        inputs[AT(step + 1, target)] = inputs[AT(step + 1, target)] | BIT(band)
      :: else -> transfers[AT(step + 1, target)] = transfers[AT(step + 1, target)] | BIT(band)
      fi
    :: else
    fi
  }
  WHEN(CAN_FAIL && step + 1 < STEP_COUNT, logged[step] = logged[step] | is_logged << band);
  has_lost_output = has_lost_output || !is_logged;
  step = 0; band = 0; target = 0
}

#define IN_TRANSIT(step, sender, receiver) \
  (BANDS((step) - 1, sender) & \
   (transfers[AT(step, 0)] * (receiver == 0) | transfers[AT(step, 2)] * (receiver == 2) | \
    transfers[AT(step, 1)] * (receiver == OWNER(step, 1))))

#define NEEDED_SOURCES(step, member) \
  (SOURCES(0) * HAS(BANDS(step, member) & ~FINISHED(step), 0) | \
   SOURCES(1) * HAS(BANDS(step, member) & ~FINISHED(step), 1) | \
   SOURCES(2) * HAS(BANDS(step, member) & ~FINISHED(step), 2))

/* A watermark follows the sender's runs on its link, once its tasks of the step are finished. */
#define USE_LINK(step, sender, receiver) \
  :: d_step { \
      IN_TRANSIT(step, sender, receiver) -> \
      for (band : 0 .. 2) { \
        missing = transfers[AT(step, band)] & \
                  BANDS((step) - 1, sender) * (OWNER(step, band) == receiver); \
        inputs[AT(step, band)] = inputs[AT(step, band)] | missing; \
        transfers[AT(step, band)] = transfers[AT(step, band)] & ~missing \
      } \
      band = 0; missing = 0 \
    } \
  :: d_step { \
      !(BANDS((step) - 1, sender) & ~FINISHED((step) - 1)) && \
      !IN_TRANSIT(step, sender, receiver) && \
      BANDS((step) - 1, sender) & NEEDED_SOURCES(step, receiver) & ~sealed[AT(step, receiver)] -> \
      sealed[AT(step, receiver)] = sealed[AT(step, receiver)] | BANDS((step) - 1, sender) \
    }
#define USE_LINKS(step) \
  USE_LINK(step, 0, 1) USE_LINK(step, 1, 0) USE_LINK(step, 1, 2) USE_LINK(step, 2, 1) \
  USE_LINK(step, 0, 2) USE_LINK(step, 2, 0)

#ifdef OMIT_SEALING_BEFORE_SNAPSHOT
#define CAN_SAVE(band) (next_steps[band] == CHECKPOINT_STEP)
#else
#define CAN_SAVE(band) (next_steps[band] == CHECKPOINT_STEP && IS_SEALED(CHECKPOINT_STEP, band))
#endif
#ifdef OMIT_WAIT_FOR_WHOLE_CHECKPOINT
#define CAN_TRUNCATE_LOG (saved != 0)
#else
#define CAN_TRUNCATE_LOG (saved == ALL)
#endif

#define USE_BAND(band) \
  :: d_step { CAN_RUN(band) -> run_task(band, 1) } \
  :: d_step { \
      CAN_FAIL && CAN_RUN(band) && next_steps[band] + 1 < STEP_COUNT && !has_lost_output -> \
      run_task(band, 0) \
    } \
  :: d_step { \
      CAN_FAIL && CAN_SAVE(band) && !HAS(saved, band) -> \
      saved = saved | BIT(band); \
      saved_inputs[band] = inputs[AT(CHECKPOINT_STEP, band)]; \
      WHEN(CAN_TRUNCATE_LOG, logged[CHECKPOINT_STEP - 1] = 0) \
    }

inline wipe_member() {
  for (step : 0 .. STEP_COUNT - 1) {
    for (band : 0 .. 2) {
      transfers[AT(step, band)] = 0;
      WHEN(OWNER(step, band) == wiped, inputs[AT(step, band)] = 0)
    }
    logged[step] = logged[step] & ~BANDS(step, wiped);
    reported[step] = reported[step] & ~BANDS(step, wiped);
#ifdef OMIT_ENTRIES_OF_OPEN_STEPS
    for (target : 0 .. 2) {
      WHEN(BANDS(step, target) & ~FINISHED(step), logged[step] = logged[step] & ~BANDS(step, target))
    }
#endif
  }
  skip
}

/* Finds a source for the input that `band` lacks for `step`: the checkpoint, a log, or a task. */
inline restore_input() {
  missing = SOURCES(band) & FINISHED(step - 1);
#ifdef OMIT_RESENDING
  WHEN(step >= next_steps[band] && OWNER(step, band) != wiped,
       missing = missing & BANDS(step - 1, wiped));
#endif
#ifdef OMIT_CHECK_FOR_FREED_INPUT
  WHEN(OWNER(step, band) != wiped,
#else
  WHEN(OWNER(step, band) != wiped && step >= next_steps[band],
#endif
       missing = missing & ~KNOWN_SOURCES(step, OWNER(step, band)));
  WHEN(step == CHECKPOINT_STEP && HAS(saved, band),
       inputs[AT(step, band)] = saved_inputs[band]; missing = 0);
  target = missing & logged[step - 1] & ~BANDS(step - 1, OWNER(step, band));
  inputs[AT(step, band)] = inputs[AT(step, band)] | target;
  repeated[step - 1] = repeated[step - 1] | missing & ~target
}

inline repeat_task() {
  assert(has_lost_output || failure_count > 1 || OWNER(step, band) == wiped);
  free_input();
#ifdef OMIT_CHECK_FOR_SURVIVING_REPORT
  WHEN(step >= decided_count, count_band());
#else
  WHEN(step >= decided_count && !HAS(reported[step], band), count_band());
#endif
  logged[step] = logged[step] | BIT(band);
  /* A second copy of a candidate is harmless, and a band that has run the next step drops it. */
  for (target : 0 .. 2) {
    WHEN(step + 1 < STEP_COUNT && HAS(SOURCES(band), target) &&
         (step + 1 >= next_steps[target] || HAS(repeated[step + 1], target)),
         inputs[AT(step + 1, target)] = inputs[AT(step + 1, target)] | BIT(band))
  }
}

inline recover(member) {
  wiped = member;
  failure_count++;
  wipe_member();
  for (distance : 1 .. STEP_COUNT) {
    step = STEP_COUNT - distance;
#ifndef OMIT_REPETITION_FOR_LOST_REPORT
    WHEN(step >= decided_count, repeated[step] = repeated[step] | FINISHED(step) & ~reported[step]);
#endif
    for (band : 0 .. 2) {
      WHEN(step > 0 && (step >= next_steps[band] || HAS(repeated[step], band)), restore_input())
    }
  }
  for (step : 0 .. STEP_COUNT - 1) {
    for (band : 0 .. 2) {
      WHEN(HAS(repeated[step], band), repeat_task());
      sealed[AT(step, band)] = 0
    }
    repeated[step] = 0
  }
  /* Nothing reads the logs and the checkpoint after the last failure. */
  for (step : 0 .. STEP_COUNT - 1) { WHEN(!CAN_FAIL || step + 1 == STEP_COUNT, logged[step] = 0) }
  WHEN(!CAN_FAIL, saved = 0; saved_inputs[0] = 0; saved_inputs[1] = 0; saved_inputs[2] = 0);
  step = 0; band = 0; target = 0; distance = 0; missing = 0; wiped = 0
}

active proctype Search() {
  select (move_step : 1 .. STEP_COUNT);
  do
  USE_BAND(0) USE_BAND(1) USE_BAND(2)
  USE_LINKS(1) USE_LINKS(2)
#if STEP_COUNT > 3
  USE_LINKS(3)
#endif
  :: d_step {
      decided_count < STEP_COUNT && FINISHED(decided_count) == ALL ->
      assert(reported[decided_count] == ALL);
      reported[decided_count] = 0;
      decided_count++
    }
  :: d_step { CAN_FAIL -> recover(0) }
  :: d_step { CAN_FAIL -> recover(1) }
  :: d_step { CAN_FAIL -> recover(2) }
  :: d_step { CAN_FAIL -> recover(NOBODY) }
  :: decided_count == STEP_COUNT -> break
  od
}
