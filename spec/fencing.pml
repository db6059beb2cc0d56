/*
 * Boot records, which fence off one of two processes with the same node ID (docs/job-records.md).
 *
 * Property: once a write is reported, no read finds a majority without its record.
 *
 * Processes 0 to 2 are three ready nodes. Process 3 is a second process of node 0 with an empty
 * store, and each message for that node may reach either. Only the boot record of node 0 is
 * modelled. No clock is trusted: a new store number is any unused one above the known one.
 */

#include "node_sets.pml"

#ifndef MAX_RESTART_COUNT
#define MAX_RESTART_COUNT 1
#endif
#define MAX_STORE_NUMBER 4

#define DUPLICATES (BIT(0) | BIT(3))
#define IS_DUPLICATE HAS(DUPLICATES, process)
#define NODE_BIT BIT(process % 3)
#define BOOT_RECORD(store_number) ((store_number) * 16) /* Plus the boot number. */

/* By process. */
byte boot_records[4] = { 32, 32, 32, 0 };
byte job_holders;
byte marked_processes = ALL_NODES;
byte ready_processes = ALL_NODES;
byte registered_processes = BIT(0); /* They have written a boot record under their boot ID. */

byte used_store_numbers = BIT(2);
byte restart_count;

/* One catch-up at a time. */
byte owner; /* A set of one process. */
byte offered_boot_record;
byte pending_sources; /* They have answered only the first replica query, under their current boot ID. */

/* The replies to a replica query, an offer or a read. */
typedef Tally {
  byte nodes;
  byte sender_boot_record; /* In the reply of node 0. */
  byte highest_boot_record;
  bool has_job
}
Tally tallies[2];
#define REPLICA_QUERY tallies[0]
#define OPERATION tallies[1]

/* The client writes the record until that is reported, and then reads it. */
bool is_reported;
byte acknowledgements; /* Processes. */

/* The operands of the current step; 0 between steps. */
byte process;
byte operand;

inline reset_tally(tally) {
  tally.nodes = 0;
  tally.sender_boot_record = 0;
  tally.highest_boot_record = 0;
  tally.has_job = false
}

inline discard_outranked_reply(tally) {
  tally.highest_boot_record = MAX(tally.highest_boot_record, boot_records[process]);
#ifndef OMIT_OUTRANKED_REPLY_CHECK
  WHEN(tally.sender_boot_record < tally.highest_boot_record, REMOVE(tally.nodes, BIT(0)))
#endif
}

inline count_reply(tally) {
  WHEN(HAS(marked_processes, process), ADD(tally.nodes, NODE_BIT));
  WHEN(IS_DUPLICATE, tally.sender_boot_record = boot_records[process]);
  tally.has_job = tally.has_job || HAS(job_holders, process);
  discard_outranked_reply(tally)
}

inline end_catch_up() {
  owner = 0;
  offered_boot_record = 0;
  pending_sources = 0;
  reset_tally(REPLICA_QUERY)
}

inline end_operation() {
  acknowledgements = 0;
  reset_tally(OPERATION)
}

inline renew_boot_id() {
  REMOVE(ready_processes, BIT(process));
  REMOVE(registered_processes, BIT(process));
  REMOVE(pending_sources, BIT(process));
  WHEN(HAS(acknowledgements, process), end_operation()); /* The confirmation fails. */
  WHEN(owner == BIT(process), end_catch_up())
}

inline store_boot_record() {
  if
  :: operand > boot_records[process] ->
     boot_records[process] = operand;
#ifndef OMIT_UNMARKING
     REMOVE(marked_processes, DUPLICATES & BIT(process));
#endif
     WHEN(IS_DUPLICATE, renew_boot_id())
  :: else
  fi
}

#ifdef OMIT_STORE_NUMBERS /* A restart then outranks a replacement. */
#define KEEPS_STORE_NUMBER false
#else
#define KEEPS_STORE_NUMBER HAS(marked_processes, process)
#endif

inline write_boot_record() {
  if
  :: KEEPS_STORE_NUMBER ->
     WHEN(boot_records[process] % 16 < MAX_RESTART_COUNT,
          boot_records[process]++; ADD(registered_processes, BIT(process)))
  :: else ->
     select(operand : 1 .. MAX_STORE_NUMBER);
     if
     :: !HAS(used_store_numbers, operand) && BOOT_RECORD(operand) > boot_records[process] ->
        ADD(used_store_numbers, BIT(operand));
        boot_records[process] = BOOT_RECORD(operand);
        ADD(registered_processes, BIT(process))
     :: else
     fi
  fi
}

inline answer_first_replica_query() {
  operand = offered_boot_record;
  store_boot_record();
  WHEN(IS_DUPLICATE, REMOVE(pending_sources, DUPLICATES));
  ADD(pending_sources, BIT(process))
}

/* Nodes 1 and 2 stay marked, so the other two quorums imply that of the marked stores. */
inline finish_catch_up() {
  WHEN(REPLICA_QUERY.has_job, ADD(job_holders, owner));
  operand = REPLICA_QUERY.highest_boot_record;
  store_boot_record();
  count_reply(REPLICA_QUERY);
  WHEN(SIZE(REPLICA_QUERY.nodes) >= HALF, ADD(marked_processes, owner); ADD(ready_processes, owner));
  end_catch_up()
}

inline answer_client() {
  WHEN(!is_reported, ADD(job_holders, BIT(process)); ADD(acknowledgements, BIT(process)));
  count_reply(OPERATION);
  if
  :: SIZE(OPERATION.nodes) >= MAJORITY ->
     assert(OPERATION.has_job);
     is_reported = true;
     end_operation()
  :: else
  fi
}

#define NEEDS_BOOT_RECORD HAS(DUPLICATES & ~registered_processes, process)
#define IS_SOURCE (owner && owner != BIT(process) && !(IS_DUPLICATE && (owner & DUPLICATES)))

active proctype Cluster() {
  do
  :: atomic {
      select(process : 0 .. 3);
      if
      :: NEEDS_BOOT_RECORD -> write_boot_record()
      :: d_step {
           !NEEDS_BOOT_RECORD && !HAS(ready_processes, process) && !owner ->
           owner = BIT(process);
           offered_boot_record = (IS_DUPLICATE -> boot_records[process] : 0)
         }
      :: d_step { IS_SOURCE && !REPLICA_QUERY.highest_boot_record -> answer_first_replica_query() }
      :: d_step {
           HAS(pending_sources, process) ->
           REMOVE(pending_sources, BIT(process));
           count_reply(REPLICA_QUERY)
         }
      :: d_step { owner == BIT(process) -> finish_catch_up() }
      :: d_step { HAS(ready_processes, process) && !(OPERATION.nodes & NODE_BIT) -> answer_client() }
      :: d_step { end_operation() } /* A timeout: 503. */
      :: d_step { restart_count < MAX_RESTART_COUNT -> restart_count++; renew_boot_id() }
      :: select(operand : 0 .. 3); /* Anti-entropy. */
         d_step { operand = boot_records[operand]; store_boot_record() }
      fi;
      process = 0;
      operand = 0
    }
  od
}
