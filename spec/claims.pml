/*
 * The choice of a job's first record (src/cluster/scheduling/claims.cc): Paxos whose promises are
 * in memory, and whose accepted values are claim records. Proposer 1 submits the job, and proposer 2
 * imports it as ended.
 *
 * Properties: all ballots choose the same record, however many nodes crash; and with JOB_RECORDS, no
 * job record that a minority has stored replaces a committed one of another origin.
 *
 * The job's record, its claim record and the term record are registers as job_records.pml verifies
 * them: a read returns at least the highest committed version. It can return or miss any higher one.
 * A write is committed at the start of its confirmation round, which can also confirm the promises.
 * A ballot omits its read if no acceptor stored a record when it gave its promise.
 *
 * JOB_RECORDS         the chosen record is written, and the acceptors do not fail
 * EARLIER_RELEASE     a minority holds an ended record that no such claim has chosen
 * SUPERSEDED_PROCESS  node 2 starts a second process, and its first one still answers
 */

#include "node_sets.pml"

#define PROPOSER_COUNT 2
#ifndef MAX_TERM
#define MAX_TERM 2 /* At most 3. */
#endif

/* The origin of a record is the number of its proposer, from 1. Of equal terms, the digest decides. */
#define CLAIM(term, origin) (2 * (term) + (origin) - 1)
#define ORIGIN_OF_CLAIM(claim) ((claim) % 2 + 1)

/* The origin also stands for the state, so the import outranks the submission. */
#define EARLIER_RECORD 3
#ifdef OMIT_CLAIM_VERSION
#define JOB_RECORD(origin) (origin)
#else
#define JOB_RECORD(origin) (EARLIER_RECORD + (origin))
#endif

byte committed_term = 1;
byte committed_claim; /* 0 is "no record". */
byte written_claims;  /* A set. A minority can hold each of them. */
byte chosen_origin;   /* 0 until a ballot has succeeded. */
byte committed_job;   /* 0 is "no record". */
#ifdef EARLIER_RELEASE
byte written_jobs = BIT(EARLIER_RECORD);
#else
byte written_jobs;
#endif

/* The memory of each acceptor. */
#define OLD_PROCESS 3 /* Of node 2. */
byte term_floors[5];
byte promised_terms[5];
byte promised_proposers[5];
/* Only those that store the job, or have confirmed a ballot below MAX_TERM: fewer holders allow more
 * executions, and need fewer states. A catch-up restores their record. */
byte record_holders;
bool is_superseded;
bool has_new_process; /* All others have its boot record. */

mtype = { idle, promising, writing, confirming };

inline add_grant(node) {
  ADD(grants, BIT(node));
  has_boot_record = has_boot_record || (has_new_process && node != OLD_PROCESS)
}
#ifdef OMIT_BOOT_RECORDS
#define COUNTS_OLD_PROCESS true
#else
#define COUNTS_OLD_PROCESS (!has_boot_record)
#endif
#define GRANT_COUNT \
  SIZE(grants & ALL_NODES | (HAS(grants, OLD_PROCESS) && COUNTS_OLD_PROCESS -> BIT(2) : 0))

#define CAN_PROMISE(node) \
  (phase == promising && term > MAX(term_floors[node], promised_terms[node]))
inline grant_promise(node) {
  promised_terms[node] = term;
  promised_proposers[node] = _pid + 1;
  needs_read = needs_read || HAS(record_holders, node);
  add_grant(node)
}

#define CAN_CONFIRM(node) \
  (phase == confirming && promised_terms[node] == term && promised_proposers[node] == _pid + 1)
inline confirm_promise(node) {
#ifndef OMIT_HOLDER_CHECK /* An acceptor confirms only if it stores a record. */
  WHEN(term < MAX_TERM, ADD(record_holders, BIT(node)));
#endif
  add_grant(node)
}

inline commit_claim(claim) {
  committed_claim = MAX(committed_claim, claim);
  REMOVE(written_claims, BIT(committed_claim + 1) - 1)
}

inline start_phase(next_phase) {
  phase = next_phase;
  grants = 0;
  has_boot_record = false;
  needs_read = false
}
inline start_write(claim) {
  origin = (claim == 0 -> _pid + 1 : ORIGIN_OF_CLAIM(claim));
  ADD(written_claims, BIT(CLAIM(term, origin)));
  commit_claim(0);
  start_phase(writing)
}
inline reset_ballot() { start_phase(idle); term = 0; origin = 0 }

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
#ifdef OMIT_WHOLE_RECORD /* The claim chooses only the submission time. */
#define WRITTEN_ORIGIN (_pid + 1)
#else
#define WRITTEN_ORIGIN origin
#endif

/* A read or a write that finds a committed job record ends the ballot. */
active [PROPOSER_COUNT] proctype Proposer() {
  mtype phase = idle;
  byte term, origin, grants;
  bool has_boot_record, needs_read;
end:
  do
  :: atomic { phase == idle -> select(term : 1 .. USABLE_TERM); phase = promising }
  :: FOR_ANY_NODE(CAN_PROMISE, grant_promise)
  :: d_step { is_superseded && CAN_PROMISE(OLD_PROCESS) -> grant_promise(OLD_PROCESS) }
  :: d_step { /* The read. */
      phase == promising && GRANT_COUNT >= MAJORITY && committed_job == 0 ->
      start_write(committed_claim)
    }
  :: d_step { phase == promising && GRANT_COUNT >= MAJORITY && !needs_read -> start_write(0) }
  :: d_step {
      phase == writing && committed_job == 0 ->
      commit_claim(CLAIM(term, origin));
      start_phase(confirming)
    }
  :: FOR_ANY_NODE(CAN_CONFIRM, confirm_promise)
  :: d_step { is_superseded && CAN_CONFIRM(OLD_PROCESS) -> confirm_promise(OLD_PROCESS) }
  :: d_step {
      phase == confirming && GRANT_COUNT >= CONFIRMATION_COUNT ->
      assert(chosen_origin == 0 || chosen_origin == origin);
      chosen_origin = origin;
#ifdef JOB_RECORDS
      ADD(written_jobs, BIT(JOB_RECORD(WRITTEN_ORIGIN)));
#endif
      reset_ballot()
    }
  :: d_step { phase != idle -> reset_ballot() } /* A refusal, a timeout or a crash. */
  od
}

#define HAS_STORED_JOB(node) (chosen_origin != 0)
inline forget_promise(node) { promised_terms[node] = 0; promised_proposers[node] = 0 }
inline store_job(node) { ADD(record_holders, BIT(node)); forget_promise(node) }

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

/* No promise stops the write-back of a record of an earlier release. The property does not hold if
 * a read commits one between the commits of a claim and of its job record. */
#define IS_READABLE(job) (job != EARLIER_RECORD || committed_claim == 0 || committed_job != 0)

active proctype Environment() {
  byte version;
end:
  do
  :: d_step { committed_term < MAX_TERM -> committed_term++ }
  :: atomic { /* A read finds a claim record on a minority, and commits it. */
      written_claims != 0 ->
      select(version : 2 .. 7);
      WHEN(HAS(written_claims, version), commit_claim(version));
      version = 0
    }
  :: atomic { /* The same for a job record. */
      written_jobs != 0 ->
      select(version : 1 .. 5);
      WHEN(HAS(written_jobs, version) && version > committed_job && IS_READABLE(version),
           assert(committed_job == 0); committed_job = version);
      version = 0
    }
  :: FOR_ANY_NODE(HAS_STORED_JOB, store_job)
#ifdef SUPERSEDED_PROCESS
  :: d_step {
      !has_new_process ->
      has_new_process = true;
      is_superseded = true;
      term_floors[OLD_PROCESS] = term_floors[2];
      promised_terms[OLD_PROCESS] = promised_terms[2];
      promised_proposers[OLD_PROCESS] = promised_proposers[2];
      ADD(record_holders, HAS(record_holders, 2) << OLD_PROCESS);
      WHEN(record_holders != 0, ADD(record_holders, BIT(2))); /* By its catch-up. */
      restart_node(2)
    }
  :: d_step { /* The old process catches up again, and takes the place of the new one. */
      is_superseded ->
      is_superseded = false;
#ifdef OMIT_FLOOR_AT_EACH_CATCH_UP
      term_floors[2] = term_floors[OLD_PROCESS];
      promised_terms[2] = promised_terms[OLD_PROCESS];
      promised_proposers[2] = promised_proposers[OLD_PROCESS];
#else
      restart_node(2);
#endif
      ADD(record_holders, HAS(record_holders, OLD_PROCESS) << 2);
      REMOVE(record_holders, BIT(OLD_PROCESS));
      term_floors[OLD_PROCESS] = 0;
      forget_promise(OLD_PROCESS)
    }
#elif !defined(JOB_RECORDS)
  :: FOR_ANY_NODE(IS_ANY_NODE, expire_promise)
  :: FOR_ANY_NODE(IS_ANY_NODE, restart_node)
#endif
  od
}
