/*
 * The release of a leaver whose log a checkpoint must replace (src/engine/driver/job_handover.cc).
 *
 * Two members have taken the leaver's ranges. Each begins the checkpoint at its own pace, and then
 * copies its part to the other. The driver asks them one after the other, and releases the leaver if
 * none has yet to begin or is copying. A member can be lost at any time. The timeout of the wait,
 * and a receiver that refuses a copy, are omitted: both cost a longer replay.
 *
 * Property: the ranges of a lost member are in a copy, or the leaver still has the log for their
 * replay.
 */

mtype = { before_checkpoint, copying, copied };
mtype phases[2] = before_checkpoint;
bool is_leaver_running = true;

active [2] proctype Member() {
  phases[_pid] = copying;
  phases[_pid] = copied
}

#if defined(OMIT_QUERY_OF_COPIES)
#define NEEDS_LEAVER(member) (phases[member] == before_checkpoint)
#elif defined(OMIT_QUERY_OF_STEP)
#define NEEDS_LEAVER(member) (phases[member] == copying)
#else
#define NEEDS_LEAVER(member) (phases[member] != copied)
#endif

active proctype Driver() {
  bool is_needed;

  do
  :: is_needed = NEEDS_LEAVER(0);
    is_needed = is_needed || NEEDS_LEAVER(1);
    if
    :: !is_needed -> is_leaver_running = false; break
    :: else
    fi
  od
}

active proctype Loss() {
  byte member;

  select (member : 0 .. 1);
  assert(is_leaver_running || phases[member] == copied)
}
