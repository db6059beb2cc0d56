# An entry that was abandoned twice used a null file

**Found by** the undefined-behavior sanitizer in CI, after the [fixes for full disks](../full-disks.md).

**Cause.** Each call of `abandon_entry` queued an empty batch, whose completion releases the entry's file. The second batch then appended to that null file.

**Fix.** Only the first abandonment queues a batch.

**Tests.** `ShortDiskTest.PauseOfTwoNodesDoesNotFailTheJob` and its slow variant, with matrices, under the `asan` preset.
