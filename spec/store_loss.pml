/*
 * One job of which the absent node 2 has a record of claim version 0, while nodes 0 and 1 can lose
 * their stores (merge_record_pair in src/jobs/job_record.cc). claims.pml verifies the claim.
 *
 * Properties: once node 2 has returned, the job's state is at least that of its record, if that was
 * committed and had ended; and without a loss, its uncommitted record changes no later job.
 */

#define SUBMITTED 1
#define DELETED 4 /* The states between the two are cancelled and complete. */

active proctype Cluster() {
  byte earlier_state, later_state, state;
  bool is_earlier_committed, has_loss_record, follows_store_loss;

  select(earlier_state : SUBMITTED .. DELETED);
  if
  :: is_earlier_committed = true
  :: skip
  fi;
  do
  :: has_loss_record = true /* Nodes 0 and 1 return to empty or older stores, and are recovered. */
  :: later_state == 0 && (has_loss_record || !is_earlier_committed) -> /* A claim finds no record. */
    select(later_state : SUBMITTED .. DELETED);
#ifdef OMIT_LOSS_RECORD
    follows_store_loss = true
#elif !defined(OMIT_RAISE)
    follows_store_loss = has_loss_record
#endif
  :: later_state != 0 && later_state < DELETED -> later_state++
  :: break
  od;
  state = (later_state == 0 || (follows_store_loss && earlier_state > later_state)
           -> earlier_state : later_state);
  assert(!is_earlier_committed || state >= earlier_state);
  assert(has_loss_record || later_state == 0 || state == later_state)
}
