/*
 * The deletion of one job (src/cluster/job_deletion.cc).
 *
 * Properties, once the tombstone is committed:
 * - A node that a reply has confirmed holds nothing of the job, until it gets an old disk.
 * - Neither does a node that becomes healthy after a catch-up.
 * - No read of a majority shows the job.
 *
 * job_records.pml shows that a commit puts the tombstone on a majority, and catch_up.pml that a
 * catch-up finds it. A late driver, an import and anti-entropy can send any record at any time.
 */

#include "node_sets.pml"

#ifndef MAX_RESTART_COUNT
#define MAX_RESTART_COUNT 2
#endif

/* Sets of nodes. */
byte job_holders;
byte solution_holders;
byte job_tombstones;
byte solution_tombstones;
byte residue_holders; /* Free space or the log of their store has replaced records. */
byte file_holders;    /* They have position files. */
byte erasing_nodes;   /* Their write of the tombstone has not returned. */
byte ready_nodes = ALL_NODES;
byte starting_nodes; /* They have caught up since the commit, and are not healthy yet. */
byte clean_nodes;    /* They must hold nothing. */

bool is_committed;
byte restart_count;

#define CONTENT_HOLDERS (job_holders | solution_holders | residue_holders | file_holders)
#define INDEXED_TOMBSTONES (job_tombstones & ~erasing_nodes)

#define CAN_WRITE_JOB(node) (!HAS(job_tombstones | job_holders, node))
inline write_job(node) { ADD(job_holders, BIT(node)) }

#define CAN_WRITE_SOLUTION(node) (!HAS(solution_tombstones | solution_holders, node))
inline write_solution(node) { ADD(solution_holders, BIT(node)) }

/* The search stops when the tombstone arrives, but an invitation can be on its way. */
#ifdef OMIT_REFUSAL_OF_INVITATIONS
#define CAN_INVITE(node) (!HAS(file_holders, node))
#else
#define CAN_INVITE(node) (!HAS(INDEXED_TOMBSTONES | file_holders, node))
#endif
inline create_file(node) { ADD(file_holders, BIT(node)) }

/* One transaction. */
#define CAN_WRITE_TOMBSTONE(node) (!HAS(job_tombstones, node))
inline write_tombstone(node) {
  ADD(residue_holders, BIT(node) & (job_holders | solution_holders));
  ADD(job_tombstones, BIT(node));
  ADD(erasing_nodes, BIT(node));
  REMOVE(job_holders, BIT(node));
#ifndef OMIT_SOLUTION_TOMBSTONE
  ADD(solution_tombstones, BIT(node));
#endif
  REMOVE(solution_holders, BIT(node))
}

#define CAN_ERASE(node) HAS(erasing_nodes, node)
inline erase_free_space(node) {
  REMOVE(residue_holders, BIT(node));
  REMOVE(erasing_nodes, BIT(node))
}

#define CAN_REMOVE_FILES(node) HAS(INDEXED_TOMBSTONES & file_holders, node)
inline remove_files(node) { REMOVE(file_holders, BIT(node)) }

active proctype Writes() {
end:
  do
  :: FOR_ANY_NODE(CAN_WRITE_JOB, write_job)
  :: FOR_ANY_NODE(CAN_WRITE_SOLUTION, write_solution)
  :: FOR_ANY_NODE(CAN_INVITE, create_file)
  :: FOR_ANY_NODE(CAN_WRITE_TOMBSTONE, write_tombstone)
  :: FOR_ANY_NODE(CAN_ERASE, erase_free_space)
  :: FOR_ANY_NODE(CAN_REMOVE_FILES, remove_files)
  od
}

#define CAN_CONFIRM(node) (is_committed && HAS(INDEXED_TOMBSTONES & ~file_holders, node))
inline confirm_node(node) { ADD(clean_nodes, BIT(node)) }

/*
 * A request without IDs has no tombstone to send. A node is confirmed if it has the same ones as a
 * ready majority, and no file of their jobs.
 */
#define EQUAL_NODES(node) (HAS(INDEXED_TOMBSTONES, node) -> INDEXED_TOMBSTONES : ~INDEXED_TOMBSTONES)
#ifdef OMIT_DIGEST_MAJORITY
#define HAS_MAJORITY_DIGEST(node) true
#else
#define HAS_MAJORITY_DIGEST(node) (SIZE(EQUAL_NODES(node) & ready_nodes) >= MAJORITY)
#endif
#define CAN_CONFIRM_BY_DIGEST(node) \
  (is_committed && HAS_MAJORITY_DIGEST(node) && !HAS(file_holders, node))

active proctype Client() {
end:
  do
  :: d_step { !is_committed && SIZE(INDEXED_TOMBSTONES & ready_nodes) >= MAJORITY -> is_committed = true }
  :: FOR_ANY_NODE(CAN_CONFIRM, confirm_node)
  :: FOR_ANY_NODE(CAN_CONFIRM_BY_DIGEST, confirm_node)
  od
}

/* The load takes the index from the store, whose last write can have been interrupted. */
#define CAN_RESTART(node) \
  (restart_count < MAX_RESTART_COUNT && SIZE(ready_nodes & ~BIT(node)) >= MAJORITY)
inline restart_node(node) {
  restart_count++;
  REMOVE(ready_nodes, BIT(node));
  REMOVE(starting_nodes, BIT(node));
  REMOVE(erasing_nodes, BIT(node));
#ifndef OMIT_ERASURE_AT_LOAD
  REMOVE(residue_holders, BIT(node) & job_tombstones)
#endif
}

inline restore_old_disk(node) {
  REMOVE(job_tombstones, BIT(node));
  REMOVE(solution_tombstones, BIT(node));
  REMOVE(clean_nodes, BIT(node));
  ADD(job_holders, BIT(node));
  ADD(solution_holders, BIT(node));
  ADD(file_holders, BIT(node));
  restart_node(node)
}

#define CAN_CATCH_UP(node) \
  (!HAS(ready_nodes, node) && (!is_committed || HAS(INDEXED_TOMBSTONES, node)))
inline finish_catch_up(node) {
  ADD(ready_nodes, BIT(node));
  WHEN(is_committed, ADD(starting_nodes, BIT(node)))
}

#ifdef OMIT_FILE_REMOVAL_BEFORE_HEALTH
#define CAN_BECOME_HEALTHY(node) HAS(starting_nodes, node)
#else
#define CAN_BECOME_HEALTHY(node) HAS(starting_nodes & ~file_holders, node)
#endif
inline become_healthy(node) {
  REMOVE(starting_nodes, BIT(node));
  ADD(clean_nodes, BIT(node))
}

active proctype Nodes() {
end:
  do
  :: FOR_ANY_NODE(CAN_RESTART, restart_node)
  :: FOR_ANY_NODE(CAN_RESTART, restore_old_disk)
  :: FOR_ANY_NODE(CAN_CATCH_UP, finish_catch_up)
  :: FOR_ANY_NODE(CAN_BECOME_HEALTHY, become_healthy)
  od
}

#define IS_SAFE \
  ((clean_nodes & CONTENT_HOLDERS) == 0 && \
   (!is_committed || SIZE(ready_nodes & ~INDEXED_TOMBSTONES) < MAJORITY))

active proctype Monitor() {
end:
  atomic { !IS_SAFE -> assert(IS_SAFE) }
}
