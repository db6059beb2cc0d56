/*
 * Run checksums (src/engine/protocol/run_checksum.h, docs/recovery.md).
 *
 * Two members each write one run for each member. Any runs vanish: before the sender logs them, on
 * their way, or from the list of their owner. Each member can end the round, and then keeps a
 * snapshot and logs an output entry. Any entries lose a run later. A new driver, which knows of no
 * mismatch, restores each member's input from its snapshot, or else from the other's output entry and
 * a replay. A set of runs is a bit mask by writer, and stands for its checksum.
 *
 * Property: a restored input that passes the checks has all runs.
 */

#define ALL 3
#define OWN(member) (1 << (member))
#define OTHER(member) (1 << (1 - (member)))

byte snapshots[2], snapshot_checksums[2], outputs[2];
bool has_ended[2];

inline lose_any_runs(runs) {
  select (lost : 0 .. ALL);
  runs = runs & ~lost;
  lost = 0
}

active proctype Round() {
  byte member, lost, received, held, restored;
  bool is_verified;

  for (member : 0 .. 1) {
    outputs[member] = OWN(member);
    lose_any_runs(outputs[member])
  }
  for (member : 0 .. 1) {
    received = outputs[1 - member];
    lose_any_runs(received);
    held = OWN(member) | received;
    lose_any_runs(held);
    is_verified = true;
#ifndef OMIT_DELIVERY_CHECK
    is_verified = received == OTHER(member);
#endif
#ifndef OMIT_HELD_CHECK
    is_verified = is_verified && held == (OWN(member) | received);
#endif
    /* A member that is lost or behind has no entry. */
    if
    :: is_verified -> has_ended[member] = true; snapshots[member] = held; snapshot_checksums[member] = held
    :: skip
    fi;
    lose_any_runs(snapshots[member])
  }
  for (member : 0 .. 1) {
    if
    :: has_ended[member] ->
      restored = snapshots[member];
      is_verified = restored == snapshot_checksums[member]
    :: !has_ended[member] && has_ended[1 - member] ->
      restored = OWN(member) | outputs[1 - member];
      is_verified = outputs[1 - member] == OTHER(member)
    :: else -> restored = ALL
    fi;
#ifdef OMIT_SOURCE_CHECK
    is_verified = true;
#endif
    assert(restored == ALL || !is_verified)
  }
}
