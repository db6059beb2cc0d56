/*
 * The choice of a job's submission time (src/cluster/scheduling/claims.cc): Paxos whose promises
 * are in memory, and whose accepted values are claim records.
 *
 * Property: all job records of one job have the same time, however many nodes crash.
 *
 * The claim record and the term record are registers as job_records.pml verifies them: a read
 * returns at least the highest committed version. It can return or miss any higher one.
 */

#include "node_sets.pml"

#define PROPOSER_COUNT 2
#ifndef MAX_TERM
#define MAX_TERM 2 /* At most 3. */
#endif

/* A time is the number of its proposer, from 1. Of equal terms, the digest decides. */
#define CLAIM(term, time) (2 * (term) + (time) - 1)
#define TIME_OF(claim) ((claim) % 2 + 1)

byte committed_term = 1;
byte committed_claim; /* 0 is "no record". */
byte written_claims;  /* A set. A minority can hold each of them. */
byte job_time;        /* Of the job records that any node has written; 0 until then. */

/* The memory of each acceptor. */
byte term_floors[5];
byte promised_terms[5];
byte promised_proposers[5];

mtype = { idle, promising, writing, confirming };

#define CAN_PROMISE(node) \
  (phase == promising && term > MAX(term_floors[node], promised_terms[node]))
inline grant_promise(node) {
  promised_terms[node] = term;
  promised_proposers[node] = _pid + 1;
  ADD(grants, BIT(node))
}

#define CAN_CONFIRM(node) \
  (phase == confirming && promised_terms[node] == term && promised_proposers[node] == _pid + 1)
inline confirm_promise(node) { ADD(grants, BIT(node)) }

inline commit_claim(claim) {
  committed_claim = MAX(committed_claim, claim);
  REMOVE(written_claims, BIT(committed_claim + 1) - 1)
}

inline reset_ballot() { phase = idle; term = 0; time = 0; grants = 0 }

#ifdef OMIT_TERM_RECORD
#define USABLE_TERM MAX_TERM
#else
#define USABLE_TERM committed_term
#endif
#ifdef OMIT_CONFIRMATION
#define CONFIRMATION_COUNT 0
#else
#define CONFIRMATION_COUNT MAJORITY
#endif

active [PROPOSER_COUNT] proctype Proposer() {
  mtype phase = idle;
  byte term, time, grants;
end:
  do
  :: atomic { phase == idle -> select(term : 1 .. USABLE_TERM); phase = promising }
  :: FOR_ANY_NODE(CAN_PROMISE, grant_promise)
  :: d_step { /* The read, and the start of the write. */
      phase == promising && SIZE(grants) >= MAJORITY ->
      time = (committed_claim == 0 -> _pid + 1 : TIME_OF(committed_claim));
      ADD(written_claims, BIT(CLAIM(term, time)));
      commit_claim(0);
      grants = 0;
      phase = writing
    }
  :: d_step { phase == writing -> commit_claim(CLAIM(term, time)); phase = confirming }
  :: FOR_ANY_NODE(CAN_CONFIRM, confirm_promise)
  :: d_step {
      phase == confirming && SIZE(grants) >= CONFIRMATION_COUNT ->
      assert(job_time == 0 || job_time == time);
      job_time = time;
      reset_ballot()
    }
  :: d_step { phase != idle -> reset_ballot() } /* A refusal, a timeout or a crash. */
  od
}

#define HAS_STORED_JOB(node) (job_time != 0)
inline forget_promise(node) { promised_terms[node] = 0; promised_proposers[node] = 0 }

#define IS_ANY_NODE(node) true
inline expire_promise(node) {
  term_floors[node] = MAX(term_floors[node], promised_terms[node]);
  forget_promise(node)
}

/* The catch-up fetches the term record. */
inline restart_node(node) {
#ifndef OMIT_TERM_FLOOR
  term_floors[node] = committed_term;
#endif
  forget_promise(node)
}

active proctype Environment() {
  byte claim;
end:
  do
  :: d_step { committed_term < MAX_TERM -> committed_term++ }
  :: atomic { /* A read finds a claim record on a minority, and commits it. */
      written_claims != 0 ->
      select(claim : 2 .. 7);
      WHEN(HAS(written_claims, claim), commit_claim(claim));
      claim = 0
    }
  :: FOR_ANY_NODE(HAS_STORED_JOB, forget_promise)
  :: FOR_ANY_NODE(IS_ANY_NODE, expire_promise)
  :: FOR_ANY_NODE(IS_ANY_NODE, restart_node)
  od
}
