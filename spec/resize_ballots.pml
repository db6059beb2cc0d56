/*
 * The Paxos of claims.pml across a change of the voters (src/cluster/scheduling/claim_promises.cc).
 * It chooses each job's submission time, and each configuration's successor.
 *
 * Property: all ballots that are confirmed have the same value, although the old and the new
 * voters share no promise.
 *
 * Acceptor 0 stands for a majority of the old voters, and acceptor 1 for one of the new voters. The
 * claim record and the term record are registers that survive the change; see resize.pml.
 */

#define OLD 0
#define JOINT 1
#define NEW 2
#define MAX_TERM 3
#define MAX(first, second) ((first) > (second) -> (first) : (second))
#define IS_VOTER(acceptor, epoch) (epoch != (acceptor == 0 -> NEW : OLD))
#define VOTERS(epoch) (IS_VOTER(0, epoch) | IS_VOTER(1, epoch) << 1)

/* A value is the number of its proposer, from 1. Of equal terms, the digest decides. */
#define CLAIM(term, value) (2 * (term) + (value) - 1)

byte chosen_epoch;
byte acceptor_epochs[2];
byte promised_terms[2];
byte promised_proposers[2];
byte committed_term = 1;
byte committed_claim;
byte chosen_value;

mtype = { idle, promising, writing, confirming };

inline reset_ballot() { phase = idle; term = 0; value = 0; grants = 0; needs_read = false }

inline raise_epoch(new_epoch) {
  epoch = new_epoch;
#ifndef OMIT_TERM_READ
  min_term = committed_term + 1; /* The first ballot of an epoch reads the term record. */
#endif
#ifndef OMIT_EPOCH_OF_BALLOT
  reset_ballot()
#endif
}

#define DEFINE_REQUESTS(acceptor)                                                              \
  :: d_step {                                                                                  \
       (phase == promising || phase == confirming) && acceptor_epochs[acceptor] > epoch ->     \
       raise_epoch(acceptor_epochs[acceptor])                                                  \
     }                                                                                         \
  :: d_step {                                                                                  \
       phase == promising && acceptor_epochs[acceptor] <= epoch &&                             \
           term > promised_terms[acceptor] ->                                                  \
       promised_terms[acceptor] = term;                                                        \
       promised_proposers[acceptor] = _pid + 1;                                                \
       needs_read = needs_read || committed_claim != 0;                                        \
       grants = grants | 1 << acceptor                                                         \
     }                                                                                         \
  :: d_step {                                                                                  \
       phase == confirming && acceptor_epochs[acceptor] <= epoch &&                            \
           promised_terms[acceptor] == term && promised_proposers[acceptor] == _pid + 1 ->     \
       grants = grants | 1 << acceptor                                                         \
     }

#define HAS_QUORUM ((grants & VOTERS(epoch)) == VOTERS(epoch))

active [2] proctype Proposer() {
  mtype phase = idle;
  byte epoch, term, value, grants;
  byte min_term = 1;
  bool needs_read; /* An acceptor stored a record when it gave its promise. */
end:
  do
  :: d_step { phase == idle && min_term <= committed_term -> term = min_term; phase = promising }
  :: d_step { phase == idle && min_term < committed_term -> min_term++ }
  DEFINE_REQUESTS(0)
  DEFINE_REQUESTS(1)
  :: d_step {
       phase == promising && HAS_QUORUM ->
       value = (committed_claim == 0 -> _pid + 1 : committed_claim % 2 + 1);
       grants = 0;
       phase = writing
     }
  :: d_step {
       phase == promising && HAS_QUORUM && !needs_read ->
       value = _pid + 1;
       grants = 0;
       phase = writing
     }
  /* A write can end in a later epoch than that of its ballot. */
  :: d_step {
       phase == writing ->
       committed_claim = MAX(committed_claim, CLAIM(term, value));
       phase = confirming
     }
  :: d_step {
       phase == confirming && HAS_QUORUM ->
       assert(chosen_value == 0 || chosen_value == value);
       chosen_value = value;
       reset_ballot()
     }
  :: d_step { phase != idle -> reset_ballot() }
  :: d_step { epoch < chosen_epoch -> raise_epoch(epoch + 1) }
  od
}

active proctype Cluster() {
end:
  do
  :: d_step { committed_term < MAX_TERM -> committed_term++ }
  :: d_step { chosen_epoch == OLD -> chosen_epoch = JOINT }
#ifdef OMIT_JOINT_COMMIT
  :: d_step { chosen_epoch == JOINT -> chosen_epoch = NEW }
#else
  :: d_step { chosen_epoch == JOINT && acceptor_epochs[0] >= JOINT -> chosen_epoch = NEW }
#endif
  :: d_step { acceptor_epochs[0] < chosen_epoch -> acceptor_epochs[0]++ }
  :: d_step { acceptor_epochs[1] < chosen_epoch -> acceptor_epochs[1]++ }
  od
}
