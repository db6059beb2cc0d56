/*
 * The revocation of a client token (src/cluster/token_revocations.cc). The command commits a
 * revocation record, and reloads the token files of the nodes that it reaches. Before a node
 * serves the token, it reads that record from a majority, unless it has a lease from such a read.
 *
 * Property: once the command has ended, no node serves the token, whatever its files say,
 * and whichever messages it has missed while it was down, paused or cut off.
 *
 * The record is a register as job_records.pml verifies it: a read that starts after the commit
 * returns it, and a concurrent one may. A lease counts from the start of its read.
 */

#define NODE_COUNT 2
#define LEASE_TICKS 2
#define MAX_TIME 5

byte now;
bool is_committed;
bool has_command_ended;
bool has_reloaded[NODE_COUNT];
bool is_running[NODE_COUNT] = true;
bool is_healthy[NODE_COUNT];
byte lease_end[NODE_COUNT];

active [NODE_COUNT] proctype Node() {
  byte read_start;
  bool must_see_record;
end:
  do
  :: d_step { is_running[_pid] -> is_healthy[_pid] = !is_healthy[_pid] }
  :: d_step { /* The process ends, and the next one can have older files and any disk. */
      is_running[_pid] = !is_running[_pid];
      is_healthy[_pid] = false;
      has_reloaded[_pid] = false;
      lease_end[_pid] = 0
    }
  :: is_running[_pid] && !has_reloaded[_pid] -> /* A request has the token. */
    if
#ifdef OMIT_READ_ON_UNHEALTHY_NODE
    :: d_step { !is_healthy[_pid] -> assert(!has_command_ended) }
#endif
    :: d_step { now < lease_end[_pid] -> assert(!has_command_ended || has_reloaded[_pid]) }
    :: d_step { now >= lease_end[_pid] -> read_start = now; must_see_record = has_command_ended };
#ifdef OMIT_READ
      assert(!has_command_ended);
#endif
      if
      :: d_step { /* The read finds no record. It has started before the commit. */
          !is_committed -> skip
        };
        d_step {
#ifdef OMIT_LEASE_FROM_START
          lease_end[_pid] = now + LEASE_TICKS;
#else
          lease_end[_pid] = read_start + LEASE_TICKS;
#endif
          assert(!must_see_record)
        }
      :: skip /* It finds the record, and the request is refused. */
      :: d_step { /* It fails. */
#ifdef OMIT_REFUSAL_AFTER_FAILED_READ
          assert(!must_see_record)
#else
          skip /* The node answers 503. */
#endif
        }
      fi;
      d_step { read_start = 0; must_see_record = false }
    fi
  od
}

active proctype Command() {
  byte commit_time, node;
  bool has_unconfirmed_node;
  d_step { is_committed = true; commit_time = now };
  for (node : 0 .. NODE_COUNT - 1) {
    if
    :: d_step { is_running[node] -> has_reloaded[node] = true; lease_end[node] = 0 }
    :: !is_running[node] /* It refuses the connection. */
    :: has_unconfirmed_node = true
    fi
  }
end:
#ifndef OMIT_WAIT_FOR_LEASES
  !has_unconfirmed_node || now >= commit_time + LEASE_TICKS;
#endif
  has_command_ended = true
}

active proctype Clock() {
end:
  do
  :: d_step { now < MAX_TIME -> now++ }
  od
}
