# A job counted the expansions of an earlier search, without a recovery

**Found by** simulator seed 16430, on release 0.5.0: `positions_expanded=2144` for 1,904 positions, and `recoveries=0`.

**Cause.** The driver lost its power before its record was stored, so the repeated submission began a new search on the same node. The other members still held the late
expansions and the cached tasks of the first search. They kept the former by the driver's node ID, and charged the latter to whichever driver came next.

**Fix.** Both belong to the driver's process, and count for another one only after a recovery. With the first change alone, the seed still had 2,109. It costs nothing.

**Test.** `DriverLossTest.ResubmissionOfALostRecordCountsOnlyItsOwnExpansions`. Since a claim stores the first record, the loss of the driver alone makes the second submission a recovery,
so the test also erases every job store. It fails without either change, and passes with 100 of 100 seeds. Seed 16430 passed with this fix alone.
