# A stop shortly after a narrowing counted a recovery

**Found by** a model that replaced a pinned seed of `--stops` by an aimed test.

**Symptom.** A search narrowed to its driver while the last markers to another member were 300 ms late. A SIGTERM in that time replayed one depth, and counted a recovery.

**Cause.** The driver's next invitation aborts a member's unfinished round, which loses that step's trace entry. The driver waited for such members only during the two rounds
after a narrowing. Its own rounds do not wait for them, and thin ones take milliseconds.

**Fix.** It also waits if the narrowing is less than `silence_timeout` old.

**Cost.** Such a handover takes one more round trip, or up to `silence_timeout` if a member that was left out has just fallen silent.

**Test.** `PlannedStopTest.HandoverWaitsForTheLastRoundOfMembersThatANarrowingLeavesOut`.
