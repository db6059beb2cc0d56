# A restart just after a hung store had resumed lost its mark

**Found by** a simulation seed, whose cluster waited 600 s for a crashed node.

**Symptom.** A node's store hung for 5 s, and its process crashed 70 ms after that. The next process was unmarked without a reboot, so the marked nodes were no majority.

**Cause.** A write that has timed out still runs, but the index did not learn of it until its retry, up to a second later. A write in between computed its note from that index,
so the note did not match the store. That is safe, because a mismatch only removes the mark.

**Fix.** The late result of a write updates the index, before the store accepts another one.

**Cost.** None.

**Test.** `StoreFaultTest.WriteThatOutlastsItsTimeoutKeepsTheMark`.

A second model fixed the same seed at the same time, by adding the unwritten records to the first write after a hang (23a7b301). That is removed: it handled them again in each refused write, and had no test.
