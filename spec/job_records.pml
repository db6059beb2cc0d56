/*
 * The replicated record of one job (src/cluster/replication/quorum_batch.cc).
 *
 * Property: an operation reports a version that is at least as high as every version that was
 * reported before it started. So an accepted job is never lost, and no read goes backward.
 *
 * One client suffices. A violation involves two operations in sequence, and the Writes process
 * stands for all others: it raises any replica to any version at any time.
 *
 * A catch-up is reduced to its quorum of marked stores. catch_up.pml has the whole rule.
 */

#include "node_sets.pml"

#ifndef MAX_VERSION
#define MAX_VERSION 2 /* 0 is "no record". */
#endif
#ifndef MAX_RESTART_COUNT
#define MAX_RESTART_COUNT 3 /* A power loss of all nodes counts once. */
#endif

byte versions[5];
byte ready_nodes = ALL_NODES;
byte unmarked_nodes; /* They have lost data, and have not caught up since. */
byte restart_count;

/* The catch-up of each node. An unmarked source counts as absent; Writes covers its effect. */
byte merged_nodes[5];

/* The client. */
mtype = { reading, writing, confirming };
mtype phase = reading;
byte reported_version;
byte operation_version;
byte replies;
byte acknowledgements;
byte restarted_nodes; /* Their boot ID differs from the one in their acknowledgement. */

inline report_version() {
  assert(operation_version >= reported_version);
  reported_version = operation_version;
  reset_operation()
}

inline reset_operation() {
  phase = reading;
  operation_version = 0;
  replies = 0;
  acknowledgements = 0;
  restarted_nodes = 0
}

#define CAN_READ(node) (phase == reading && HAS(ready_nodes & ~replies, node))
inline read_replica(node) {
  operation_version = MAX(operation_version, versions[node]);
  ADD(replies, BIT(node));
  if
  :: SIZE(replies) < MAJORITY
  :: else ->
#ifdef OMIT_WRITE_BACK
    report_version()
#else
    if
    :: operation_version <= reported_version -> report_version() /* Known to be committed. */
    :: else -> phase = writing; replies = 0
    fi
#endif
  fi
}

#define CAN_WRITE(node) (phase == writing && HAS(ready_nodes & ~acknowledgements, node))
inline write_replica(node) {
  versions[node] = MAX(operation_version, versions[node]);
  ADD(acknowledgements, BIT(node));
  if
  :: SIZE(acknowledgements) < MAJORITY
  :: else ->
#ifdef OMIT_CONFIRMATION
    report_version()
#else
    phase = confirming
#endif
  fi
}

#define CAN_CONFIRM(node) \
  (phase == confirming && HAS(acknowledgements & ready_nodes & ~restarted_nodes & ~replies, node))
inline confirm_replica(node) {
  ADD(replies, BIT(node));
  if
  :: SIZE(replies) < MAJORITY
  :: else -> report_version()
  fi
}

active proctype Client() {
end:
  do
  :: FOR_ANY_NODE(CAN_READ, read_replica)
  :: FOR_ANY_NODE(CAN_WRITE, write_replica)
  :: FOR_ANY_NODE(CAN_CONFIRM, confirm_replica)
  :: d_step { phase != reading -> reset_operation() } /* A timeout: 503. */
  od
}

#define CAN_RAISE(node) (versions[node] < MAX_VERSION)
inline raise_version(node) { versions[node]++ }

active proctype Writes() {
end:
  do
  :: FOR_ANY_NODE(CAN_RAISE, raise_version)
  od
}

inline restart_node(node) {
  REMOVE(ready_nodes, BIT(node));
  ADD(restarted_nodes, acknowledgements & BIT(node));
  merged_nodes[node] = 0
}

#define CAN_MERGE(peer) \
  (peer != self && !HAS(ready_nodes, self) && !HAS(merged_nodes[self] | unmarked_nodes, peer))
inline merge_replica(peer) {
  versions[self] = MAX(versions[self], versions[peer]);
  ADD(merged_nodes[self], BIT(peer))
}

#ifdef OMIT_CATCH_UP
#define HAS_CAUGHT_UP true
#else
#define HAS_CAUGHT_UP (SIZE(merged_nodes[self] | (BIT(self) & ~unmarked_nodes)) >= HALF)
#endif

/* Nodes are symmetric, so they may be numbered in the order of their first restart. */
#define CAN_RESTART (restart_count < MAX_RESTART_COUNT && self <= restart_count)

active [REPLICA_COUNT] proctype Node() {
  byte self = _pid - 2;
end:
  do
  :: d_step { CAN_RESTART -> restart_count++; restart_node(self) }
  :: d_step {
      CAN_RESTART && SIZE(unmarked_nodes | BIT(self)) <= MAX_FAULTY_COUNT ->
      restart_count++;
#ifdef OMIT_BOOT_ID_RENEWAL /* A running process drops its data. */
      REMOVE(ready_nodes, BIT(self));
      merged_nodes[self] = 0;
#else
      restart_node(self);
#endif
      ADD(unmarked_nodes, BIT(self));
      versions[self] = 0 /* Followed by Writes, this is also every partial loss. */
    }
  :: FOR_ANY_NODE(CAN_MERGE, merge_replica)
  :: d_step {
      !HAS(ready_nodes, self) && HAS_CAUGHT_UP ->
      ADD(ready_nodes, BIT(self));
      REMOVE(unmarked_nodes, BIT(self));
      merged_nodes[self] = 0
    }
  od
}

#ifdef POWER_LOSS
active proctype Power() {
  byte node;
end:
  do
  :: d_step {
      restart_count < MAX_RESTART_COUNT ->
      restart_count++;
      for (node : 0 .. REPLICA_COUNT - 1) { restart_node(node) }
      node = 0
    }
  od
}
#endif
