/*
 * The files that a resize leaves on the old nodes (distribute_joint_files in
 * src/cli/commands/resize_command.cc, and src/node/epoch_marker.h).
 *
 * Property: once the joint phase has ended, no majority of the old nodes is ready in the old epoch,
 * whatever happens to their stores and to cluster.toml. Only the epoch markers must stay.
 *
 * The old nodes need not reach a new node or each other. A node in the old epoch can finish its
 * catch-up at any time, which covers every rule of catch_up.pml and `cluster recover`. resize.pml
 * has the later epochs, whose quorums include a majority of the new nodes.
 */

#include "node_sets.pml"

/* Sets of the old nodes. */
byte joint_processes; /* They know the joint epoch, or a later one. */
byte joint_stores;
byte empty_stores;
byte joint_files; /* Their cluster.toml has the joint epoch. */
byte markers;
byte bound_processes;         /* They read a marker at their start. */
byte ready_nodes = ALL_NODES; /* In the old epoch. */
byte confirmed_nodes;

bool has_ended;

#define CAN_LEARN(node) (!HAS(joint_processes & joint_stores, node))
inline learn_epoch(node) {
  ADD(joint_processes, BIT(node));
  ADD(joint_stores, BIT(node));
  REMOVE(empty_stores, BIT(node));
  REMOVE(ready_nodes, BIT(node))
}

#define LACKS_FILE(node) (!HAS(joint_files, node))
inline install_file(node) { ADD(joint_files, BIT(node)) }

#define LACKS_MARKER(node) (!HAS(markers, node))
inline install_marker(node) { ADD(markers, BIT(node)) }

#ifdef OMIT_MARKER_CHECK
#define INSTALLED_NODES joint_files
#else
#define INSTALLED_NODES (joint_files & markers)
#endif
/* A process reads the markers only at its start, so it must know the epoch already. */
#ifdef OMIT_PHASE_CHECK
#define CAN_CONFIRM(node) HAS(INSTALLED_NODES & ~confirmed_nodes, node)
#else
#define CAN_CONFIRM(node) HAS(INSTALLED_NODES & joint_processes & ~confirmed_nodes, node)
#endif
inline confirm_files(node) { ADD(confirmed_nodes, BIT(node)) }

#ifdef OMIT_MAJORITY
#define MIN_CONFIRMED_COUNT (MAJORITY - 1)
#else
#define MIN_CONFIRMED_COUNT MAJORITY
#endif

#define HAS_FILE(node) HAS(joint_files, node)
inline restore_file(node) { REMOVE(joint_files, BIT(node)) }

inline restart_node(node) {
  REMOVE(ready_nodes, BIT(node));
  REMOVE(joint_processes, BIT(node));
  ADD(joint_processes, (joint_files | joint_stores) & BIT(node));
  ADD(bound_processes, markers & BIT(node))
}
inline restore_store(node) {
  REMOVE(joint_stores, BIT(node));
  REMOVE(empty_stores, BIT(node));
  restart_node(node)
}
inline wipe_store(node) {
  restore_store(node);
  ADD(empty_stores, BIT(node))
}
#define IS_NODE(node) true

#if defined(OMIT_MARKER_IN_BOOTSTRAP)
#define WAITING_NODES (bound_processes & ~empty_stores)
#elif defined(OMIT_MARKER_IN_CATCH_UP)
#define WAITING_NODES (bound_processes & empty_stores)
#else
#define WAITING_NODES bound_processes
#endif
#define CAN_FINISH(node) (!HAS(ready_nodes | joint_processes | WAITING_NODES, node))
inline finish_catch_up(node) { ADD(ready_nodes, BIT(node)) }

active proctype OldNodes() {
end:
  do
  :: FOR_ANY_NODE(CAN_LEARN, learn_epoch)
  :: FOR_ANY_NODE(LACKS_FILE, install_file)
  :: FOR_ANY_NODE(LACKS_MARKER, install_marker)
  :: FOR_ANY_NODE(CAN_CONFIRM, confirm_files)
  :: d_step { !has_ended && SIZE(confirmed_nodes) >= MIN_CONFIRMED_COUNT -> has_ended = true }
  :: FOR_ANY_NODE(HAS_FILE, restore_file)
  :: FOR_ANY_NODE(IS_NODE, restart_node)
  :: FOR_ANY_NODE(IS_NODE, restore_store)
  :: FOR_ANY_NODE(IS_NODE, wipe_store)
  :: FOR_ANY_NODE(CAN_FINISH, finish_catch_up)
  :: d_step { has_ended -> assert(SIZE(ready_nodes) < MAJORITY) }
  od
}
