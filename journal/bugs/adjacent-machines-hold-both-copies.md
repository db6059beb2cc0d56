# Adjacent machines held both copies of a checkpoint's part

**Found by** a tester (a model), on 499 machines.

**Symptom.** A pause of ten adjacent machines stopped `stairwell-piece`. The driver alone repeated 22 depths and the conversion.

**Cause.** Each copy went to the next ID, so the pause hid both copies of nine parts. The replay then needed the output entries before the checkpoint.
A node removed those once all its output entries took 512 MiB, even if the old ones were a small part of that.

**Fix.** A copy goes [half a grid column away](../logging-and-leaving.md#placement). The limit counts only the entries before the checkpoint, and a
wide search of minutes has no checkpoint after its conversion, so it keeps them all.

That alone only moved the bug to other pairs: the tester's control, which stops nodes 1 and 3 of five, now showed it. The steps without sources had no samples, so
`distribute_pieces` gave them all to slot 0, and prefixes are too uneven for equal pieces. Each member now keeps samples of the conversion's input in memory, and adds
them to a replay that crosses it. In the simulator, the loss of both copies then costs 1.3 times the search so far on seven of nine machines, instead of over 10 minutes.

**What remained,** until [a later fix](replay-on-one-member.md) replaced those samples: such a replay takes no returning node. Without those samples after a restart, or without the units' history on a new driver, one member can still get the early steps.

**Cost.** A node's disk holds up to 512 MiB of old output entries beside the newer ones.

**Tests.** `CopyPlacementFaultTest.LossOfAdjacentMachinesNeedsNoOutputEntryBeforeTheCheckpoint`, `CopyPlacementFaultTest.ReplayWithoutSourcesUsesAllMembers`, `CopyPlacementTest.ReceiverIsAGridNeighborWithADistantId`,
`SearchLogTest.LargeLogKeepsOnlyTheOutputEntriesThatTheSeedOfItsCheckpointNeeds`.
