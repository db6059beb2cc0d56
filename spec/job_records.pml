/*
 * The replicated record of one job (src/cluster/replication/quorum_batch.cc, anti_entropy.cc).
 *
 * Property: an operation reports a version that is at least as high as every version that was
 * reported before it started. So an accepted job is never lost, and no read goes backward.
 *
 * One client suffices. A violation involves two operations in sequence, and the Writes process
 * stands for all others: it raises any replica to any version at any time.
 */

#ifndef REPLICA_COUNT
#define REPLICA_COUNT 3
#endif
#ifndef MAX_VERSION
#define MAX_VERSION 2 /* 0 is "no record". */
#endif
#ifndef MAX_RESTART_COUNT
#define MAX_RESTART_COUNT 3 /* A power loss of all nodes counts once. */
#endif

#define MAJORITY (REPLICA_COUNT / 2 + 1)
#define MAX_FAULTY_COUNT (REPLICA_COUNT - MAJORITY)
#define ALL_NODES ((1 << REPLICA_COUNT) - 1)
#define BIT(node) (1 << (node))
#define HAS(set, node) (((set) >> (node)) & 1)
#define SIZE(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4))
#define MAX(first, second) ((first) > (second) -> (first) : (second))

/* Applies `statement` to one node that satisfies `condition`. */
#define FOR_ANY_NODE(condition, statement)                         \
  if                                                               \
  :: d_step { condition(0) -> statement(0) }                       \
  :: d_step { condition(1) -> statement(1) }                       \
  :: d_step { condition(2) -> statement(2) }                       \
  :: d_step { REPLICA_COUNT > 3 && condition(3) -> statement(3) }  \
  :: d_step { REPLICA_COUNT > 4 && condition(4) -> statement(4) }  \
  fi

byte versions[5];
byte ready_nodes = ALL_NODES;
byte stale_nodes;   /* Ghost: on an empty or old disk, and not caught up yet. */
byte restart_count;

/* The catch-up attempt of each node. A stale source counts as absent; Writes covers its effect. */
byte merged_nodes[5];
bool has_unready_source[5];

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
  replies = replies | BIT(node);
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
  acknowledgements = acknowledgements | BIT(node);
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
  replies = replies | BIT(node);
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

inline reset_catch_up(node) {
  merged_nodes[node] = 0;
  has_unready_source[node] = false
}

inline restart_node(node) {
  ready_nodes = ready_nodes & ~BIT(node);
  restarted_nodes = restarted_nodes | (acknowledgements & BIT(node));
  reset_catch_up(node)
}

#define CAN_MERGE(peer) \
  (peer != self && !HAS(ready_nodes, self) && !HAS(merged_nodes[self] | stale_nodes, peer))
inline merge_replica(peer) {
  versions[self] = MAX(versions[self], versions[peer]);
  merged_nodes[self] = merged_nodes[self] | BIT(peer);
  has_unready_source[self] = has_unready_source[self] || !HAS(ready_nodes, peer)
}

#ifdef OMIT_CATCH_UP
#define HAS_CAUGHT_UP true
#else
/*
 * The first case needs no assumption. The second is the timeout, and states its assumption: the
 * absent and the stale nodes together are a minority.
 */
#define HAS_CAUGHT_UP                                                                   \
  ((!has_unready_source[self] && SIZE(merged_nodes[self]) >= (REPLICA_COUNT + 1) / 2) ||   \
   SIZE(ALL_NODES & ~merged_nodes[self] & ~(BIT(self) & ~stale_nodes)) <= MAX_FAULTY_COUNT)
#endif

/* Nodes are symmetric, so they may be numbered in the order of their first restart. */
#define CAN_RESTART (restart_count < MAX_RESTART_COUNT && self <= restart_count)

active [REPLICA_COUNT] proctype Node() {
  byte self = _pid - 2;
end:
  do
  :: d_step { CAN_RESTART -> restart_count++; restart_node(self) }
  :: d_step {
      CAN_RESTART && SIZE(stale_nodes | BIT(self)) <= MAX_FAULTY_COUNT ->
      restart_count++;
      restart_node(self);
      stale_nodes = stale_nodes | BIT(self);
      versions[self] = 0 /* Followed by Writes, this is also every old disk. */
    }
  :: FOR_ANY_NODE(CAN_MERGE, merge_replica)
  :: d_step {
      !HAS(ready_nodes, self) && HAS_CAUGHT_UP ->
      ready_nodes = ready_nodes | BIT(self);
      stale_nodes = stale_nodes & ~BIT(self);
      reset_catch_up(self)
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
