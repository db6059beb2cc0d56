# Adjacent machines held both copies of a checkpoint's part

**Found by** a tester (a model), on 499 machines.

**Symptom.** A pause of ten adjacent machines stopped `stairwell-piece`. The driver alone repeated 22 depths and the conversion.

**Cause.** Each copy went to the next ID, so the pause hid both copies of nine parts. The replay then needed the output entries before the checkpoint.
A node removed those once all its output entries took 512 MiB, even if the old ones were a small part of that.

**Fix.** A copy goes [half a grid column away](../logging-and-leaving.md#placement). The limit counts only the entries before the checkpoint, and a
wide search of minutes has no checkpoint after its conversion, so it keeps them all.

**Still open.** If both holders of a part are lost after the old output entries are gone, the steps without sources still run on the driver alone
(`distribute_pieces` has no samples for them). Any placement of two copies has such pairs; the replay's planner must end that.
Prefixes are not uniform, so equal pieces would not help. `CopyPlacementFaultTest.LossOfBothCopiesCostsNoMoreThanANewSearch` is the expected failure.

**Cost.** A node's disk holds up to 512 MiB of old output entries beside the newer ones.

**Tests.** `CopyPlacementFaultTest.LossOfAdjacentMachinesNeedsNoOutputEntryBeforeTheCheckpoint`, `CopyPlacementTest.ReceiverIsAGridNeighborWithADistantId`,
`SearchLogTest.LargeLogKeepsOnlyTheOutputEntriesThatTheSeedOfItsCheckpointNeeds`.
