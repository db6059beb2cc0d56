/*
 * The catch-up and bootstrap rules of docs/job-records.md, for one job record.
 *
 * Safety: the record is reported once a ready majority holds it, and every catch-up that starts
 * later gets it. Those nodes then hold it whenever they are ready, so no read misses it.
 * Liveness, with CHECK_RECOVERY: all nodes become ready by themselves, unless a job exists and a
 * majority has lost its stores or never had one. So does any undamaged majority that has not
 * rebooted. After `cluster recover` or
 * `cluster bootstrap`, any majority does.
 *
 * A mark is in the memory of a process. The next process inherits it only if the host has a note
 * that matches the store's content. A store is established from its first mark until it is lost.
 * Each node has its own copy of the new cluster's files, which permit a bootstrap until that node
 * stores a job.
 *
 * Faults repeat without limit, but only a minority is faulty at a time. Any timeout may expire at
 * any time, so a node that is down, late or cut off is one that takes no step. One catch-up at a
 * time interleaves with other steps, and any number of atomic ones run meanwhile.
 *
 * Faults and assumptions:
 *   FIRST_START   All stores start empty. Otherwise all nodes start ready.
 *   RESTARTS      Any processes restart, even all, or their stores hang.
 *   REBOOTS       Any hosts reboot, even all, and lose their notes. So does an upgrade.
 *   WIPES         A node restarts with an empty store, and with the files of the new cluster.
 *   SALVAGES      A node sets its store aside, and salvages the record or not.
 *   TOTAL_DAMAGE  All nodes do so at once. If none salvages the record, none may become ready.
 *   ANY_WIPES     Any nodes restart with empty stores, even all.
 *   RESTORED_STORE  Only the unmarked store of node 0 has the reported record. That node can miss
 *                 any replica query, but then answers that it has unloaded jobs.
 *   DROPS         A running node drops its corrupt record.
 *   OLD_DISKS     A node restarts on a volume that was rolled back.
 *   OLD_MAJORITY  Any nodes do, while one keeps the record.
 *   STALE_NOTE    Node 0 continues without its note, on another host or under an earlier release,
 *                 and later returns to the store that the note describes. It must have been ready:
 *                 a note that is left during the bootstrap is not always outranked.
 *   OPERATOR      The operator names any minority, or no node. That may lose the record only if no
 *                 other node holds it. The named nodes count as faulty until they catch up after
 *                 the command has expired.
 *   GOSSIP        Records arrive by anti-entropy and in late offers.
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
byte boot_record_holders = INITIAL_NODES;
byte established_nodes = INITIAL_NODES | RESTORED_NODES;
byte successor_record_holders; /* They know the store number that node 0 took without its note. */

/* The hosts. A marked node has a note. */
byte marked_nodes = INITIAL_NODES & ~RESTORED_NODES;
byte permitted_nodes = ALL_NODES; /* Their files permit a bootstrap. */
byte noted_job_holders; /* Their notes match only a store with the job. */
mtype = { NO_STALE_NOTE, LEFT_NOTE, RETURNED_TO_NOTE };
mtype stale_note_phase = NO_STALE_NOTE;
bool has_stale_store_job;

/* The processes. */
byte ready_nodes = (RESTORED_NODES -> 0 : INITIAL_NODES);
byte recovering_nodes; /* They do not wait for named_nodes. */
byte named_nodes;

/* Ghost variables. */
byte damaged_nodes; /* They have lost data, and have not caught up since. */
byte rebooted_nodes; /* They have lost their note, and have not caught up since. */
bool is_recovery_pending;
byte once_marked_nodes = INITIAL_NODES;
byte joined_nodes = INITIAL_NODES; /* They have been ready with their current store. */
bool is_offered;
bool is_reported = RESTORED_NODES != 0;

typedef CatchUp {
  byte owner; /* A set of one node; empty if no catch-up is in progress. */
  bool offers_boot_record;
  byte pending_sources; /* They have answered only the first replica query, under their current boot ID. */
  byte source_count;
  bool has_unnamed_nodes; /* No node that it requires has failed to answer. */
  byte marked_count;
  byte ready_count;
  byte established_count;
  bool has_job;
  bool has_boot_record;
  bool has_successor_record;
  bool has_stale_source;
  bool must_get_job /* Ghost. */
}
CatchUp catch_ups[2];
#define INTERLEAVED catch_ups[0]
#define ATOMIC catch_ups[1]

/* The operands of the current step; 0 between steps. */
byte node;
byte node_set;
hidden byte peer, round;

#define IS_EMPTY(nodes) (((job_holders | boot_record_holders) & (nodes)) == 0)

inline end_catch_up(catch_up) {
  catch_up.owner = 0;
  catch_up.offers_boot_record = false;
  catch_up.has_unnamed_nodes = false;
  catch_up.has_successor_record = false;
  catch_up.has_stale_source = false;
  catch_up.pending_sources = 0;
  catch_up.source_count = 0;
  catch_up.marked_count = 0;
  catch_up.ready_count = 0;
  catch_up.established_count = 0;
  catch_up.has_job = false;
  catch_up.has_boot_record = false;
  catch_up.must_get_job = false
}

/* The first replica query is one step: late replies leave the least time to notice a new boot ID. */
inline run_first_replica_query(catch_up) {
  catch_up.owner = BIT(node);
#ifndef OMIT_RECOVER_COMMAND
  catch_up.has_unnamed_nodes = HAS(recovering_nodes, node) && (node_set | named_nodes) == ALL_NODES;
#endif
  catch_up.pending_sources = node_set & ~BIT(node);
  catch_up.must_get_job = is_reported;
#ifndef OMIT_STORE_NUMBERS
  catch_up.has_successor_record = HAS(successor_record_holders, node);
#endif
#ifdef OMIT_BOOT_RECORDS
  catch_up.offers_boot_record = true
#else
#ifdef OMIT_BOOTSTRAP_HISTORY_FLAG
  ADD(boot_record_holders, marked_nodes & BIT(node));
#endif
  catch_up.offers_boot_record = !IS_EMPTY(BIT(node));
  WHEN(catch_up.offers_boot_record, ADD(boot_record_holders, node_set | BIT(node)));
  WHEN(catch_up.offers_boot_record && node == 0 && stale_note_phase == LEFT_NOTE,
       ADD(successor_record_holders, node_set))
#endif
}

#define IS_STALE(nodes) (stale_note_phase == RETURNED_TO_NOTE && (marked_nodes & (nodes) & 1))

inline answer_second_replica_query(catch_up, source) {
  catch_up.has_job = catch_up.has_job || HAS(job_holders, source);
  catch_up.has_boot_record = catch_up.has_boot_record || HAS(boot_record_holders, source);
#ifndef OMIT_STORE_NUMBERS
  catch_up.has_successor_record =
      catch_up.has_successor_record || HAS(successor_record_holders, source);
#endif
  catch_up.has_stale_source = catch_up.has_stale_source || IS_STALE(BIT(source));
  REMOVE(catch_up.pending_sources, BIT(source));
  catch_up.source_count++;
  catch_up.marked_count = catch_up.marked_count + HAS(marked_nodes, source);
  catch_up.established_count =
      MIN(catch_up.established_count + HAS(established_nodes, source), HALF);
  catch_up.ready_count = MIN(catch_up.ready_count + HAS(ready_nodes, source), HALF)
}

/* A source that the owner knows to be superseded does not count. */
#define MARKED_COUNT(catch_up) \
  (catch_up.marked_count + ((marked_nodes & catch_up.owner) != 0) - \
   (catch_up.has_stale_source && catch_up.has_successor_record))

#ifdef OMIT_ONE_READY_SOURCE
#define HAS_READY_QUORUM(catch_up) (catch_up.ready_count >= HALF - 1)
#else
#define HAS_READY_QUORUM(catch_up) (catch_up.ready_count >= HALF)
#endif

#if defined(OMIT_ESTABLISHED_STORES)
#define MIN_ESTABLISHED_COUNT 0
#elif defined(OMIT_ONE_ESTABLISHED_STORE)
#define MIN_ESTABLISHED_COUNT (HALF - 1)
#else
#define MIN_ESTABLISHED_COUNT HALF
#endif

#define IS_RECOVERING(catch_up) \
  (catch_up.has_unnamed_nodes && (catch_up.pending_sources & ~named_nodes) == 0)

#ifdef OMIT_ALL_NODES_QUORUM
#define HAS_ALL_NODES(catch_up) false
#else
#define HAS_ALL_NODES(catch_up) \
  (catch_up.source_count + 1 == REPLICA_COUNT && \
   catch_up.established_count + ((established_nodes & catch_up.owner) != 0) >= MIN_ESTABLISHED_COUNT)
#endif

#if defined(OMIT_MARKS) /* Any majority counts after the timeout. */
#define HAS_MARKED_QUORUM(catch_up) (catch_up.source_count + 1 >= MAJORITY)
#elif defined(OMIT_ONE_MARKED_STORE)
#define HAS_MARKED_QUORUM(catch_up) (MARKED_COUNT(catch_up) >= MAJORITY - 1)
#elif defined(OMIT_MARKED_QUORUM)
#define HAS_MARKED_QUORUM(catch_up) false
#else
#define HAS_MARKED_QUORUM(catch_up) (MARKED_COUNT(catch_up) >= MAJORITY)
#endif

#ifdef OMIT_BOOTSTRAP_MAJORITY
#define BOOTSTRAP_COUNT 1
#else
#define BOOTSTRAP_COUNT MAJORITY
#endif

#ifdef OMIT_WAIT_FOR_LOAD
#define AWAITS_LOAD(catch_up) false
#else
#define AWAITS_LOAD(catch_up) (RESTORED_NODES && !(job_holders & catch_up.owner))
#endif

#define MAY_BOOTSTRAP(catch_up) ((permitted_nodes & catch_up.owner) || IS_RECOVERING(catch_up))

/* A node that takes a new boot ID between the two rounds is no source. */
inline drop_source(source) {
  WHEN(INTERLEAVED.pending_sources & ~named_nodes & source, INTERLEAVED.has_unnamed_nodes = false);
  REMOVE(INTERLEAVED.pending_sources, source)
}

/* Node 0 has caught up or lost its mark, so its note is current or gone. */
inline forget_stale_note() {
  stale_note_phase = NO_STALE_NOTE;
  has_stale_store_job = false;
  successor_record_holders = 0
}

inline finish_catch_up(catch_up) {
  WHEN(catch_up.has_successor_record && stale_note_phase != NO_STALE_NOTE,
       ADD(successor_record_holders, catch_up.owner));
  /* An owner that finds its boot record outranked clears its mark and takes a new boot ID. */
  WHEN(catch_up.has_successor_record && IS_STALE(catch_up.owner),
       REMOVE(marked_nodes, 1); forget_stale_note();
       drop_source(1); catch_up.offers_boot_record = false);
  WHEN(catch_up.has_job, ADD(job_holders, catch_up.owner));
  WHEN(catch_up.has_boot_record, ADD(boot_record_holders, catch_up.owner));
  if
  :: catch_up.offers_boot_record &&
     (HAS_READY_QUORUM(catch_up) || HAS_ALL_NODES(catch_up) || IS_RECOVERING(catch_up) ||
      (HAS_MARKED_QUORUM(catch_up) && !AWAITS_LOAD(catch_up))) ->
     assert(!catch_up.must_get_job || (job_holders & catch_up.owner));
     WHEN(IS_STALE(catch_up.owner), forget_stale_note());
     ADD(marked_nodes, catch_up.owner);
     ADD(ready_nodes, catch_up.owner)
  :: else ->
     if /* Bootstrap. */
     :: catch_up.source_count + 1 >= BOOTSTRAP_COUNT && !AWAITS_LOAD(catch_up) &&
        IS_EMPTY(catch_up.owner) && MAY_BOOTSTRAP(catch_up) ->
#ifndef OMIT_BOOT_RECORDS
        WHEN((marked_nodes & catch_up.owner) && MARKED_COUNT(catch_up) >= MAJORITY,
             ADD(boot_record_holders, catch_up.owner));
#endif
#ifndef OMIT_BOOTSTRAP
        ADD(marked_nodes, catch_up.owner)
#endif
#ifndef OMIT_RESUMED_BOOTSTRAP /* A marked node was lost after the first boot record. */
     :: catch_up.source_count + 1 == REPLICA_COUNT && catch_up.offers_boot_record &&
        (permitted_nodes & ~job_holders & catch_up.owner) -> ADD(marked_nodes, catch_up.owner)
#endif
     :: else
     fi
  fi;
  ADD(established_nodes, marked_nodes);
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
  drop_source(BIT(node))
#endif
}

inline restart_node() {
#ifndef OMIT_RECOVERY_EXPIRY
  REMOVE(recovering_nodes, BIT(node));
#endif
  renew_boot_id();
  WHEN(INTERLEAVED.owner == BIT(node), end_catch_up(INTERLEAVED))
}

inline erase_store() {
  REMOVE(job_holders, BIT(node));
  REMOVE(boot_record_holders, BIT(node));
  REMOVE(successor_record_holders, BIT(node));
  REMOVE(established_nodes, BIT(node));
  REMOVE(marked_nodes, BIT(node))
}

/* A store that was never marked has nothing to lose. */
inline lose_job() {
  REMOVE(job_holders, BIT(node));
  REMOVE(joined_nodes, BIT(node));
  ADD(damaged_nodes, once_marked_nodes & BIT(node))
}

inline lose_note() {
  restart_node();
#ifdef CHECK_RECOVERY
  ADD(rebooted_nodes, once_marked_nodes & BIT(node));
#endif
  REMOVE(marked_nodes, BIT(node))
}

/* The earlier content lacks the job and the successor's boot record. */
inline roll_back_volume() {
  restart_node();
#ifndef OMIT_NOTE /* The mark is in the store. */
  WHEN(HAS(noted_job_holders | successor_record_holders, node), REMOVE(marked_nodes, BIT(node)));
#endif
  REMOVE(successor_record_holders, BIT(node));
  lose_job()
}

inline set_store_aside() {
  restart_node();
  lose_job();
  erase_store();
  ADD(damaged_nodes, BIT(node))
}

/* A salvage loses the flag, so a store with records counts as established. */
inline salvage_job(nodes) {
  ADD(job_holders, nodes);
  ADD(established_nodes, nodes)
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
#define FAULTY_NODES \
  (damaged_nodes | (is_recovery_pending -> named_nodes : 0) | \
   (is_offered -> ALL_NODES & ~joined_nodes : 0))
#define MAY_FAIL (SIZE(FAULTY_NODES | BIT(node)) <= MAX_FAULTY_COUNT)

/* Once a majority has bootstrapped the cluster, the other nodes count as lost disks. */
#define UNDAMAGED_NODES \
  (~damaged_nodes & (SIZE(once_marked_nodes) < MAJORITY -> ALL_NODES : once_marked_nodes))
#ifdef ANY_WIPES
#define MIN_UNDAMAGED_COUNT HALF
#else
#define MIN_UNDAMAGED_COUNT (is_offered -> HALF : 0)
#endif
#define MUST_RECOVER \
  ((node_set == ALL_NODES && SIZE(UNDAMAGED_NODES) >= MIN_UNDAMAGED_COUNT) || \
   (is_recovery_pending && node_set == (ALL_NODES & ~named_nodes) && \
    (node_set & ~ready_nodes & ~recovering_nodes) == 0) || \
   SIZE(node_set & UNDAMAGED_NODES & ~rebooted_nodes) >= MAJORITY)

/* The faults end, and the nodes outside node_set never return. Bootstrap takes the most rounds. */
inline check_recovery() {
  for (round : 1 .. 5) {
    for (node : 0 .. REPLICA_COUNT - 1) {
      WHEN(HAS(node_set & ~ready_nodes, node), run_atomic_catch_up())
    }
  }
  assert((node_set & ~ready_nodes) == 0)
}

/* node_set is the majority that remains. */
inline run_recover_command() {
  named_nodes = ALL_NODES & ~node_set;
  is_recovery_pending = true;
  is_reported = is_reported && (job_holders & node_set);
  REMOVE(ready_nodes, named_nodes);
  ADD(damaged_nodes, named_nodes);
  recovering_nodes = node_set & ~ready_nodes
}

inline expire_recover_command() {
  is_recovery_pending = false;
#ifndef OMIT_RECOVERY_EXPIRY
  REMOVE(ready_nodes, named_nodes);
  ADD(damaged_nodes, named_nodes);
  recovering_nodes = 0;
  named_nodes = 0
#endif
}

active proctype Cluster() {
  do
  :: atomic {
      select(node : 0 .. REPLICA_COUNT - 1);
      if
      :: !HAS(ready_nodes | INTERLEAVED.owner, node) ->
         select(node_set : 0 .. ALL_NODES);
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
#ifdef REBOOTS
      :: d_step { lose_note() }
#endif
#ifdef OMIT_NOTE_BEFORE_WRITE /* A process crashes between its sync and its note. */
      :: d_step { HAS(ready_nodes & ~job_holders, node) -> restart_node(); REMOVE(marked_nodes, BIT(node)) }
#endif
#ifdef OMIT_NOTE_BEFORE_ACKNOWLEDGEMENT
      :: ADD(noted_job_holders, job_holders & BIT(node))
#endif
#ifdef OMIT_CATCH_UP_BEFORE_NOTE /* A node notes whatever it finds at its start. */
      :: ADD(marked_nodes, BIT(node))
#endif
#ifdef OMIT_KEEPING_HUNG_STORES
      :: d_step { restart_node(); erase_store() }
#endif
#ifdef WIPES
      :: d_step { MAY_FAIL -> restart_node(); lose_job(); erase_store(); ADD(permitted_nodes, BIT(node)) }
#endif
#ifdef ANY_WIPES
      :: d_step { !is_recovery_pending -> restart_node(); lose_job(); erase_store() }
#endif
#ifdef SALVAGES
      :: d_step { MAY_FAIL -> set_store_aside() }
      :: d_step { MAY_FAIL && HAS(job_holders, node) -> set_store_aside(); salvage_job(BIT(node)) }
#endif
#ifdef TOTAL_DAMAGE
      :: node == 0 && is_reported ->
         select(node_set : 0 .. ALL_NODES);
         node_set = node_set & job_holders;
         d_step { for (node : 0 .. REPLICA_COUNT - 1) { set_store_aside() }; salvage_job(node_set) };
         /* A running node keeps its boot records in memory. */
         select(boot_record_holders : 0 .. ALL_NODES)
#endif
#ifdef DROPS
      :: d_step { MAY_FAIL && is_offered -> drop_corrupt_record() }
#endif
#ifdef OLD_DISKS
      :: d_step { MAY_FAIL -> roll_back_volume() }
#endif
#ifdef OLD_MAJORITY
      :: d_step { is_reported && !INTERLEAVED.owner && (job_holders & ~BIT(node)) -> roll_back_volume() }
#endif
#ifdef STALE_NOTE
      :: d_step {
           node == 0 && HAS(marked_nodes & joined_nodes, 0) && stale_note_phase == NO_STALE_NOTE ->
           lose_note(); stale_note_phase = LEFT_NOTE; has_stale_store_job = HAS(job_holders, 0)
         }
      :: d_step {
           node == 0 && stale_note_phase == LEFT_NOTE && MAY_FAIL ->
           restart_node(); lose_job(); REMOVE(successor_record_holders, 1);
           ADD(job_holders, has_stale_store_job); ADD(marked_nodes, 1);
           stale_note_phase = RETURNED_TO_NOTE
         }
#endif
#ifdef OPERATOR
      :: node == 0 && !INTERLEAVED.owner && !is_recovery_pending ->
         select(node_set : 1 .. ALL_NODES);
         WHEN(SIZE(node_set) >= MAJORITY, d_step { run_recover_command() })
      :: d_step { node == 0 && !INTERLEAVED.owner -> expire_recover_command() }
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
#ifndef OMIT_END_OF_PERMISSION
        REMOVE(permitted_nodes, job_holders);
#endif
        REMOVE(damaged_nodes, ready_nodes);
        REMOVE(rebooted_nodes, ready_nodes);
        REMOVE(recovering_nodes, ready_nodes);
        WHEN(stale_note_phase == RETURNED_TO_NOTE && !HAS(marked_nodes, 0), forget_stale_note());
#ifdef OMIT_NOTE_BEFORE_ACKNOWLEDGEMENT
        noted_job_holders = noted_job_holders & job_holders & marked_nodes;
#else
        noted_job_holders = job_holders & marked_nodes;
#endif
        is_reported = is_reported || SIZE(job_holders & ready_nodes) >= MAJORITY;
#if !defined(TOTAL_DAMAGE) && !defined(ANY_WIPES)
        assert(!is_reported || job_holders);
#endif
        node = 0;
        node_set = 0
      }
    }
  od
}
