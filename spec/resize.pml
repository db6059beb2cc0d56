/*
 * A change of the voters (src/cluster/resizing/resizer.cc), beside one job record.
 *
 * Property: once the write of the record is reported, every later read finds it, while fewer than
 * half of the old nodes and fewer than half of the new ones have lost their disks.
 *
 * The phases "joining" and "leaving" have the quorums of the stable epochs beside them, and are
 * omitted. A wiped node starts with the oldest configuration, as from a stale cluster.toml. Every
 * message raises its receiver's epoch to that of its sender. resize_ballots.pml has the choice of
 * each configuration, and catch_up.pml the catch-up without ready sources.
 */

#define REPLICA_COUNT 5
#include "node_sets.pml"

#ifndef OLD_NODES
#define OLD_NODES 7 /* Nodes 0, 1 and 2. */
#endif
#ifndef NEW_NODES
#define NEW_NODES 14 /* Nodes 1, 2 and 3. */
#endif
#ifndef MAX_WIPE_COUNT
#define MAX_WIPE_COUNT 1
#endif

#define OLD 0
#define JOINT 1
#define NEW 2

#define IS_MAJORITY(set, voters) (2 * SIZE((set) & voters) > SIZE(voters))
#define IS_HALF(set, voters) (2 * SIZE((set) & voters) >= SIZE(voters))
#define HOLDS_IN_SETS(test, set, epoch) \
  ((epoch == NEW || test(set, OLD_NODES)) && (epoch == OLD || test(set, NEW_NODES)))

#if defined(OMIT_NEW_MAJORITY)
#define IS_QUORUM(set, epoch) IS_MAJORITY(set, (epoch == NEW -> NEW_NODES : OLD_NODES))
#elif defined(OMIT_OLD_MAJORITY)
#define IS_QUORUM(set, epoch) IS_MAJORITY(set, (epoch == OLD -> OLD_NODES : NEW_NODES))
#else
#define IS_QUORUM(set, epoch) HOLDS_IN_SETS(IS_MAJORITY, set, epoch)
#endif
#ifdef OMIT_NEW_SOURCES
#define HAS_SOURCES(set, epoch) IS_HALF(set, (epoch == NEW -> NEW_NODES : OLD_NODES))
#else
#define HAS_SOURCES(set, epoch) HOLDS_IN_SETS(IS_HALF, set, epoch)
#endif

byte chosen_epoch;
byte epochs[5];
byte holders; /* Of the record. */
byte ready_nodes = OLD_NODES | NEW_NODES;
byte wipe_count;
byte sources[5]; /* Of each node's catch-up. */

/* The client writes the record, and then reads it. */
mtype = { writing, confirming, reading };
mtype phase = writing;
byte client_epoch;
byte replies;
byte acknowledgements; /* Without the nodes that have restarted since. */
bit has_found;

inline restart_operation() {
  replies = 0;
  acknowledgements = 0;
  has_found = 0;
  WHEN(phase == confirming, phase = writing)
}

inline raise_client_epoch(epoch) {
  client_epoch = epoch;
#if defined(OMIT_RESTART_OF_READ)
  WHEN(phase != reading, restart_operation())
#else
  restart_operation()
#endif
}

inline raise_epoch(node, epoch) {
  if
  :: epoch > epochs[node] ->
    epochs[node] = epoch;
#ifndef OMIT_RESTART_OF_CATCH_UP
    sources[node] = 0
#endif
  :: else
  fi
}

#ifdef OMIT_EPOCH_OF_REPLIES
#define IS_NEWER(node) false
#else
#define IS_NEWER(node) (epochs[node] > client_epoch)
#endif

#define CAN_REPLY(node) \
  (HAS(ready_nodes & ~replies, node) && (phase != confirming || HAS(acknowledgements, node)))
inline answer_client(node) {
  raise_epoch(node, client_epoch);
  if
  :: IS_NEWER(node) -> raise_client_epoch(epochs[node])
  :: else ->
    ADD(replies, BIT(node));
    WHEN(phase == writing, ADD(holders, BIT(node)); ADD(acknowledgements, BIT(node)));
    WHEN(phase == reading && HAS(holders, node), has_found = 1)
  fi
}

active proctype Client() {
end:
  do
  :: FOR_ANY_NODE(CAN_REPLY, answer_client)
  :: d_step { phase == writing && IS_QUORUM(replies, client_epoch) -> phase = confirming; replies = 0 }
  :: d_step {
       phase != writing && IS_QUORUM(replies, client_epoch) ->
       assert(phase == confirming || has_found);
       phase = reading;
       restart_operation()
     }
  :: d_step { client_epoch < chosen_epoch -> raise_client_epoch(client_epoch + 1) }
  /* The next read can be that of a node which has missed the change. */
  :: d_step { phase == reading -> client_epoch = OLD; restart_operation() }
  od
}

/* The node that drives the change. */
mtype = { choosing, committing, collecting, transferring, finished };
mtype step = choosing;
byte visited_nodes;
bit has_collected;

#define KNOWS_JOINT(node) ((epochs[node] >= JOINT) << node)
#define JOINT_NODES \
  (KNOWS_JOINT(0) | KNOWS_JOINT(1) | KNOWS_JOINT(2) | KNOWS_JOINT(3) | KNOWS_JOINT(4))
#ifdef OMIT_JOINT_COMMIT
#define IS_JOINT_COMMITTED true
#else
/* A commit has an instant at which a ready quorum holds the record; see job_records.pml. */
#define IS_JOINT_COMMITTED HOLDS_IN_SETS(IS_MAJORITY, JOINT_NODES & ready_nodes, JOINT)
#endif

#define CAN_COLLECT(node) (step == collecting && HAS(OLD_NODES & ready_nodes & ~visited_nodes, node))
inline collect_records(node) {
  raise_epoch(node, JOINT);
  ADD(visited_nodes, BIT(node));
  has_collected = has_collected || HAS(holders, node);
  WHEN(IS_MAJORITY(visited_nodes, OLD_NODES), step = transferring; visited_nodes = 0)
}

#define CAN_RECEIVE(node) \
  (step == transferring && HAS(NEW_NODES & ready_nodes & ~visited_nodes, node))
inline receive_records(node) {
  raise_epoch(node, JOINT);
  ADD(visited_nodes, BIT(node));
#ifndef OMIT_TRANSFER
  ADD(holders, has_collected << node);
#endif
  if
  :: IS_MAJORITY(visited_nodes, NEW_NODES) ->
    step = finished; visited_nodes = 0; has_collected = 0; chosen_epoch = NEW
  :: else
  fi
}

#define CAN_LEARN(node) (HAS(OLD_NODES | NEW_NODES, node) && epochs[node] < chosen_epoch)
inline learn_epoch(node) { raise_epoch(node, epochs[node] + 1) }

active proctype Resizer() {
end:
  do
  :: d_step { step == choosing -> chosen_epoch = JOINT; step = committing }
  :: d_step { step == committing && IS_JOINT_COMMITTED -> step = collecting }
  :: FOR_ANY_NODE(CAN_COLLECT, collect_records)
  :: FOR_ANY_NODE(CAN_RECEIVE, receive_records)
  :: FOR_ANY_NODE(CAN_LEARN, learn_epoch)
  od
}

#define CAN_WIPE(node)                                       \
  (wipe_count < MAX_WIPE_COUNT && HAS(ready_nodes, node) &&  \
   HOLDS_IN_SETS(IS_MAJORITY, ready_nodes & ~BIT(node), chosen_epoch))
inline wipe_node(node) {
  wipe_count++;
  REMOVE(ready_nodes, BIT(node));
  REMOVE(holders, BIT(node));
  REMOVE(acknowledgements, BIT(node));
  epochs[node] = OLD
}

#define DEFINE_MERGE(node, source)                                             \
  :: d_step {                                                                  \
       !HAS(ready_nodes, node) && HAS(ready_nodes & ~sources[node], source) && \
           HAS(OLD_NODES | NEW_NODES, node) ->                                 \
       ADD(holders, HAS(holders, source) << node);                             \
       ADD(sources[node], BIT(source));                                        \
       raise_epoch(node, epochs[source])                                       \
     }
#define DEFINE_MERGES(node)                                                       \
  DEFINE_MERGE(node, 0) DEFINE_MERGE(node, 1) DEFINE_MERGE(node, 2) DEFINE_MERGE(node, 3) \
  DEFINE_MERGE(node, 4)

#define CAN_FINISH(node) (!HAS(ready_nodes, node) && HAS_SOURCES(sources[node], epochs[node]))
inline finish_catch_up(node) { ADD(ready_nodes, BIT(node)); sources[node] = 0 }

active proctype Faults() {
end:
  do
  :: FOR_ANY_NODE(CAN_WIPE, wipe_node)
  DEFINE_MERGES(0) DEFINE_MERGES(1) DEFINE_MERGES(2) DEFINE_MERGES(3) DEFINE_MERGES(4)
  :: FOR_ANY_NODE(CAN_FINISH, finish_catch_up)
  od
}
