/*
 * The catch-up and bootstrap rules of docs/job-records.md, for one job record.
 *
 * Safety: the record is reported once a ready majority holds it, and every catch-up that starts
 * later gets it. Those nodes then hold it whenever they are ready, so no read misses it.
 * Liveness, with CHECK_RECOVERY: from every state, any undamaged majority becomes ready by itself.
 *
 * CHECK_DISTINGUISHABLE asserts that, once the record is reported, no majority has the stores of
 * the initial state. From that state the majority must become ready by itself, and it can act only
 * on its stores. A fault that violates this assertion therefore defeats every catch-up rule.
 *
 * Faults repeat without limit, but only a minority is faulty at a time. Any timeout may expire at
 * any time, so a node that is down, late or cut off is one that takes no step. One catch-up at a
 * time interleaves with other steps, and any number of atomic ones run meanwhile.
 *
 * Faults and assumptions:
 *   FIRST_START   All stores start empty. Otherwise all nodes start ready.
 *   RESTARTS      Any nodes restart, even all, or their stores hang.
 *   WIPES         A node restarts with an empty store.
 *   SALVAGES      A node sets its store aside, and salvages the record or not.
 *   TOTAL_DAMAGE  All nodes do so at once. If none salvages the record, none may become ready.
 *   RESTORED_STORE  Only the unmarked store of node 0 has the reported record. That node is live,
 *                 but it can miss any replica query, as it does while it loads its store.
 *   RESTORED_NODE_CRASHES  That node also crashes, and returns within the restart timeout.
 *   COPIED_DISKS  A node restarts with an earlier copy of its files, and clears its mark.
 *   OUTRANKED_DISKS  A node restarts with an earlier, marked store, and the others know a later
 *                 boot record of it.
 *   DROPS         A running node drops its corrupt record.
 *   OLD_DISKS     A node restarts with an earlier, marked store. Requires TIMELY_LINKS.
 *   GOSSIP        Records arrive by anti-entropy and in late offers.
 *   TIMELY_LINKS  Nodes answer before the timeout unless they are absent, which counts as faulty.
 */

#include "node_sets.pml"

#ifdef FIRST_START
#define INITIAL_NODES 0
#else
#define INITIAL_NODES ALL_NODES
#endif

#ifdef RESTORED_STORE
#define RESTORED_NODES 1
#else
#define RESTORED_NODES 0
#endif

/* The stores. */
byte job_holders = RESTORED_NODES;
byte boot_record_holders = INITIAL_NODES & ~RESTORED_NODES;
byte marked_nodes = INITIAL_NODES & ~RESTORED_NODES;
byte outranked_nodes;
byte corrupt_store_nodes; /* They keep a damaged store beside the current one. */

byte ready_nodes = (RESTORED_NODES -> 0 : INITIAL_NODES);
byte absent_nodes;
bool is_restored_node_down;
byte unaware_nodes; /* Their processes have started since the restored node crashed. */

/* Ghost variables. */
byte damaged_nodes; /* They have lost data, and have not caught up since. */
byte once_marked_nodes = INITIAL_NODES;
byte joined_nodes = INITIAL_NODES; /* They have been ready with their current store. */
bool is_offered;
bool is_reported = RESTORED_NODES != 0;

typedef CatchUp {
  byte owner; /* A set of one node; empty if no catch-up is in progress. */
  bool offers_boot_record;
  bool waits_for_silent_nodes;
  byte pending_sources; /* They have answered only the first replica query, under their current boot ID. */
  byte source_count;
  byte marked_count;
  byte ready_count;
  bool has_job;
  bool has_boot_record;
  bool must_get_job /* Ghost. */
}
CatchUp catch_ups[2];
#define INTERLEAVED catch_ups[0]
#define ATOMIC catch_ups[1]

/* The operands of the current step; 0 between steps. */
byte node;
byte node_set;
bool waits;
hidden byte peer, reached_nodes, round;

#define IS_EMPTY(nodes) (((job_holders | boot_record_holders) & (nodes)) == 0)

inline end_catch_up(catch_up) {
  catch_up.owner = 0;
  catch_up.offers_boot_record = false;
  catch_up.waits_for_silent_nodes = false;
  catch_up.pending_sources = 0;
  catch_up.source_count = 0;
  catch_up.marked_count = 0;
  catch_up.ready_count = 0;
  catch_up.has_job = false;
  catch_up.has_boot_record = false;
  catch_up.must_get_job = false
}

/* The first replica query is one step: late replies leave the least time to notice a new boot ID. */
inline run_first_replica_query(catch_up) {
#ifdef OUTRANKED_DISKS
#ifdef OMIT_BOOT_RECORD_COMPARISON /* The owner's new boot record hides that it was outranked. */
  REMOVE(outranked_nodes, BIT(node));
#endif
#ifdef OMIT_COMPARISON_WITH_ALL_NODES
  WHEN(node_set == ALL_NODES, REMOVE(outranked_nodes, BIT(node)));
#endif
#ifdef OMIT_COMPARISON_WITH_READY_NODES
  WHEN(SIZE(node_set & ready_nodes) >= HALF, REMOVE(outranked_nodes, BIT(node)));
#endif
  WHEN(SIZE(node_set) >= MAJORITY,
       REMOVE(marked_nodes, outranked_nodes & node_set); REMOVE(outranked_nodes, node_set));
#endif
  catch_up.owner = BIT(node);
  catch_up.waits_for_silent_nodes = waits;
  catch_up.pending_sources = node_set & ~BIT(node);
  catch_up.must_get_job = is_reported;
#ifdef OMIT_BOOT_RECORDS
  catch_up.offers_boot_record = true
#else
#ifdef OMIT_BOOTSTRAP_HISTORY_FLAG
  ADD(boot_record_holders, marked_nodes & BIT(node));
#endif
  catch_up.offers_boot_record = !IS_EMPTY(BIT(node));
  WHEN(catch_up.offers_boot_record, ADD(boot_record_holders, node_set | BIT(node)))
#endif
}

inline merge_stores(catch_up, nodes) {
  catch_up.has_job = catch_up.has_job || (job_holders & (nodes));
  catch_up.has_boot_record = catch_up.has_boot_record || (boot_record_holders & (nodes))
}

/* `caller` is the owner or a source, as a set. */
inline wait_for_silent_nodes(catch_up, caller) {
#ifdef TIMELY_LINKS
  if
  :: catch_up.waits_for_silent_nodes && !(absent_nodes & caller) ->
     reached_nodes = ALL_NODES & ~absent_nodes;
     WHEN(boot_record_holders & caller, ADD(boot_record_holders, reached_nodes));
     merge_stores(catch_up, reached_nodes)
  :: else
  fi
#else
  skip
#endif
}

inline answer_second_replica_query(catch_up, source) {
#ifndef OMIT_WAIT_OF_SOURCES
  wait_for_silent_nodes(catch_up, BIT(source));
#endif
  merge_stores(catch_up, BIT(source));
  REMOVE(catch_up.pending_sources, BIT(source));
  catch_up.source_count++;
  catch_up.marked_count = MIN(catch_up.marked_count + HAS(marked_nodes, source), MAJORITY);
  catch_up.ready_count = MIN(catch_up.ready_count + HAS(ready_nodes, source), HALF)
}

#define MARKED_COUNT(catch_up) (catch_up.marked_count + ((marked_nodes & catch_up.owner) != 0))

#ifdef OMIT_ONE_READY_SOURCE
#define HAS_READY_QUORUM(catch_up) (catch_up.ready_count >= HALF - 1)
#else
#define HAS_READY_QUORUM(catch_up) (catch_up.ready_count >= HALF)
#endif

#ifdef OMIT_ALL_NODES_QUORUM
#define HAS_ALL_NODES(catch_up) false
#else
#define HAS_ALL_NODES(catch_up) (catch_up.source_count + 1 == REPLICA_COUNT)
#endif

#if defined(OMIT_MARKS) /* Any majority counts after the timeout. */
#define HAS_MARKED_QUORUM(catch_up) (catch_up.source_count + 1 >= MAJORITY)
#elif defined(OMIT_ONE_MARKED_STORE)
#define HAS_MARKED_QUORUM(catch_up) (MARKED_COUNT(catch_up) >= HALF - 1)
#elif defined(OMIT_MARKED_QUORUM)
#define HAS_MARKED_QUORUM(catch_up) false
#else
#define HAS_MARKED_QUORUM(catch_up) (MARKED_COUNT(catch_up) >= HALF)
#endif

#ifdef OMIT_BOOTSTRAP_MAJORITY
#define BOOTSTRAP_COUNT 1
#else
#define BOOTSTRAP_COUNT MAJORITY
#endif

#ifdef OMIT_CORRUPT_STORE_IN_BOOTSTRAP
#define MAY_BOOTSTRAP(catch_up) true
#else
#define MAY_BOOTSTRAP(catch_up) !(corrupt_store_nodes & catch_up.owner)
#endif

#ifdef OMIT_CORRUPT_STORE_IN_ALL_NODES
#define HAS_LOST_ALL_STORES(catch_up) false
#else
#define HAS_LOST_ALL_STORES(catch_up) \
  ((corrupt_store_nodes & ~job_holders & catch_up.owner) && MARKED_COUNT(catch_up) == 0)
#endif

/* Any node can be the querier. An unaware one awaits every node in a replica query with boot records. */
#ifdef OMIT_INITIAL_DEADLINE
#define HAS_INITIAL_DEADLINE(catch_up) false
#else
#define HAS_INITIAL_DEADLINE(catch_up) catch_up.offers_boot_record
#endif

inline finish_catch_up(catch_up) {
#ifndef OMIT_WAIT_OF_OWNER
  wait_for_silent_nodes(catch_up, catch_up.owner);
#endif
  WHEN(catch_up.has_job, ADD(job_holders, catch_up.owner));
  WHEN(catch_up.has_boot_record, ADD(boot_record_holders, catch_up.owner));
#if defined(RESTORED_STORE) && !defined(OMIT_WAIT_FOR_LIVE_NODES)
  /* To stores without a job, a live node that has not shown a store without one is not absent. */
  WHEN(!(job_holders & catch_up.owner) && (!unaware_nodes || HAS_INITIAL_DEADLINE(catch_up)),
       catch_up.waits_for_silent_nodes = false);
#endif
  if
  :: catch_up.offers_boot_record &&
     (HAS_READY_QUORUM(catch_up) || (HAS_ALL_NODES(catch_up) && !HAS_LOST_ALL_STORES(catch_up)) ||
      (catch_up.waits_for_silent_nodes && HAS_MARKED_QUORUM(catch_up))) ->
#ifndef CHECK_ONLY_PERMANENT_LOSS
     assert(!catch_up.must_get_job || (job_holders & catch_up.owner));
#endif
     ADD(marked_nodes, catch_up.owner);
     ADD(ready_nodes, catch_up.owner)
  :: else ->
     if /* Bootstrap. */
     :: catch_up.waits_for_silent_nodes && catch_up.source_count + 1 >= BOOTSTRAP_COUNT &&
        IS_EMPTY(catch_up.owner) && MAY_BOOTSTRAP(catch_up) ->
#ifndef OMIT_BOOT_RECORDS
        WHEN((marked_nodes & catch_up.owner) && MARKED_COUNT(catch_up) >= MAJORITY,
             ADD(boot_record_holders, catch_up.owner));
#endif
#ifndef OMIT_BOOTSTRAP
        ADD(marked_nodes, catch_up.owner)
#endif
     :: else
     fi
  fi;
  end_catch_up(catch_up)
}

inline run_atomic_catch_up() {
  run_first_replica_query(ATOMIC);
  for (peer : 0 .. REPLICA_COUNT - 1) {
    WHEN(HAS(ATOMIC.pending_sources, peer), answer_second_replica_query(ATOMIC, peer))
  }
  finish_catch_up(ATOMIC)
}

inline renew_boot_id() {
  REMOVE(ready_nodes, BIT(node));
#ifndef OMIT_FIRST_REPLICA_QUERY
  REMOVE(INTERLEAVED.pending_sources, BIT(node))
#endif
}

inline restart_node() {
  WHEN(is_restored_node_down, ADD(unaware_nodes, BIT(node) & ~RESTORED_NODES));
  renew_boot_id();
  WHEN(INTERLEAVED.owner == BIT(node), end_catch_up(INTERLEAVED))
}

inline erase_store() {
  REMOVE(job_holders, BIT(node));
  REMOVE(boot_record_holders, BIT(node));
  REMOVE(marked_nodes, BIT(node))
}

/* A store that was never marked has nothing to lose. */
inline lose_job() {
  REMOVE(job_holders, BIT(node));
  REMOVE(joined_nodes, BIT(node));
  ADD(damaged_nodes, once_marked_nodes & BIT(node))
}

inline set_store_aside() {
  restart_node();
  lose_job();
  erase_store();
  ADD(corrupt_store_nodes, BIT(node));
  ADD(damaged_nodes, BIT(node))
}

inline drop_corrupt_record() {
#ifndef OMIT_UNMARKING
  REMOVE(marked_nodes, BIT(node));
#endif
#ifdef OMIT_ABORT
  renew_boot_id();
  WHEN(INTERLEAVED.owner == BIT(node), INTERLEAVED.has_job = false);
#else
  restart_node();
#endif
  lose_job()
}

/* Once a job exists, a node that has never been ready counts as faulty. */
#define FAULTY_NODES (damaged_nodes | absent_nodes | (is_offered -> ALL_NODES & ~joined_nodes : 0))
#define MAY_FAIL (SIZE(FAULTY_NODES | BIT(node)) <= MAX_FAULTY_COUNT)

/* Once a majority has bootstrapped the cluster, the other nodes count as lost disks. */
#define UNDAMAGED_NODES \
  (~damaged_nodes & (SIZE(once_marked_nodes) < MAJORITY -> ALL_NODES : once_marked_nodes))
#define MUST_RECOVER \
  (node_set == ALL_NODES || (!RESTORED_NODES && SIZE(node_set & UNDAMAGED_NODES) >= MAJORITY))

/* The faults end, and the nodes outside node_set never return. Bootstrap takes the most rounds. */
inline check_recovery() {
  waits = true;
  for (round : 1 .. 5) {
    for (node : 0 .. REPLICA_COUNT - 1) {
      WHEN(HAS(node_set & ~ready_nodes, node), run_atomic_catch_up())
    }
  }
  assert((node_set & ~ready_nodes) == 0)
}

inline select_sources() {
  select(node_set : 0 .. ALL_NODES);
#ifdef TIMELY_LINKS
  if :: waits = true :: waits = false fi
#else
  waits = true
#endif
}

active proctype Cluster() {
  do
  :: atomic {
      select(node : 0 .. REPLICA_COUNT - 1);
      if
      :: !HAS(ready_nodes | INTERLEAVED.owner, node) ->
         select_sources();
         if
         :: d_step { HAS(node_set, node) -> run_atomic_catch_up() }
         :: d_step { HAS(node_set, node) && !INTERLEAVED.owner -> run_first_replica_query(INTERLEAVED) }
         :: else
         fi
      :: d_step { HAS(INTERLEAVED.pending_sources, node) -> answer_second_replica_query(INTERLEAVED, node) }
      :: d_step { INTERLEAVED.owner == BIT(node) -> finish_catch_up(INTERLEAVED) }
      :: d_step { INTERLEAVED.owner == BIT(node) -> end_catch_up(INTERLEAVED) } /* A timeout. */
      :: d_step { HAS(ready_nodes, node) -> ADD(job_holders, BIT(node)); is_offered = true }
#ifdef GOSSIP
      :: is_offered -> ADD(job_holders, BIT(node))
      :: boot_record_holders -> ADD(boot_record_holders, BIT(node))
#endif
#ifdef RESTARTS
      :: d_step { restart_node() }
#endif
#ifdef RESTORED_NODE_CRASHES
      :: d_step { node == 0 -> restart_node(); is_restored_node_down = true }
      :: d_step { node == 0 -> is_restored_node_down = false; unaware_nodes = 0 }
#endif
#ifdef OMIT_KEEPING_HUNG_STORES
      :: d_step { restart_node(); erase_store() }
#endif
#ifdef WIPES
      :: d_step {
           MAY_FAIL -> restart_node(); lose_job(); erase_store(); REMOVE(corrupt_store_nodes, BIT(node))
         }
#endif
#ifdef SALVAGES
      :: d_step { MAY_FAIL -> set_store_aside() }
      :: d_step { MAY_FAIL && HAS(job_holders, node) -> set_store_aside(); ADD(job_holders, BIT(node)) }
#endif
#ifdef TOTAL_DAMAGE
      :: node == 0 && is_reported ->
         select(node_set : 0 .. ALL_NODES);
         node_set = node_set & job_holders;
         d_step { for (node : 0 .. REPLICA_COUNT - 1) { set_store_aside() }; job_holders = node_set };
         /* A running node keeps its boot records in memory. */
         select(boot_record_holders : 0 .. ALL_NODES)
#endif
#ifdef OUTRANKED_DISKS
      :: d_step {
           MAY_FAIL -> restart_node(); lose_job(); ADD(marked_nodes, BIT(node));
           ADD(outranked_nodes, BIT(node))
         }
#endif
#ifdef COPIED_DISKS
      :: d_step {
           MAY_FAIL && HAS(once_marked_nodes, node) ->
           restart_node();
           lose_job();
#ifdef OMIT_COPY_DETECTION
           ADD(marked_nodes, BIT(node))
#else
           erase_store()
#endif
         }
#endif
#ifdef DROPS
      :: d_step { MAY_FAIL && is_offered -> drop_corrupt_record() }
#endif
#ifdef OLD_DISKS
      :: d_step {
           MAY_FAIL && HAS(once_marked_nodes, node) ->
           restart_node();
           lose_job();
           ADD(marked_nodes, BIT(node))
         }
#endif
#ifdef TIMELY_LINKS
      :: MAY_FAIL -> ADD(absent_nodes, BIT(node))
      :: !INTERLEAVED.owner -> REMOVE(absent_nodes, BIT(node))
#endif
#ifdef CHECK_RECOVERY
      :: node == 0 && !INTERLEAVED.owner ->
         select(node_set : 1 .. ALL_NODES);
         WHEN(MUST_RECOVER, d_step { check_recovery() })
#endif
      fi;
      d_step {
        ADD(once_marked_nodes, marked_nodes);
        ADD(joined_nodes, ready_nodes);
        REMOVE(damaged_nodes, ready_nodes);
        is_reported = is_reported || SIZE(job_holders & ready_nodes) >= MAJORITY;
#ifndef TOTAL_DAMAGE
        assert(!is_reported || job_holders);
#endif
#ifdef CHECK_DISTINGUISHABLE
        assert(!is_reported || SIZE(marked_nodes & boot_record_holders & ~job_holders) < MAJORITY);
#endif
        node = 0;
        node_set = 0;
        waits = false
      }
    }
  od
}
