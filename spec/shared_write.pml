/*
 * The results of several submissions of one job in a full mesh (src/cluster/scheduling/scheduler.cc).
 * The submission whose record claims.pml has chosen can store its result before its submitted record
 * is committed. Any other commits that record first, and gives its result a higher generation.
 *
 * Property: a committed result is never replaced by that of a submission whose submitted record
 * was not committed. So a submission that a cut-off minority refuses changes no complete job.
 *
 * The record is a register as job_records.pml verifies it. A version that only a minority stores
 * can be committed at any later time.
 */

#define SUBMISSION_COUNT 3

/* The number of the submission stands for the digest. 0 is "no result". */
#define VERSION(generation, submission) (1 + (generation) * SUBMISSION_COUNT + (submission))

#ifdef OMIT_CLAIM
#define SHARES_WRITE true
#else
#define SHARES_WRITE (_pid == claimant)
#endif
#ifdef OMIT_GENERATION
#define COMMITTED_GENERATION 0
#else
#define COMMITTED_GENERATION 1
#endif

byte claimant = SUBMISSION_COUNT;
byte committed_result;

active [SUBMISSION_COUNT] proctype Submission() {
  bool is_committed;
  byte result;
  if
  :: d_step { claimant == SUBMISSION_COUNT -> claimant = _pid }
  :: claimant != SUBMISSION_COUNT
  fi;
end:
  if
  :: SHARES_WRITE -> result = VERSION(0, _pid)
  :: d_step { /* Otherwise the commit returns the result, which stops the search. */
      !SHARES_WRITE && committed_result == 0 ->
      is_committed = true;
      result = VERSION(COMMITTED_GENERATION, _pid)
    }
  fi;
end_stored:
  d_step {
    result > committed_result ->
    assert(committed_result == 0 || is_committed);
    committed_result = result
  }
}
