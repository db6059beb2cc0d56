# A tiny job with forced matrices exceeded `--memory`

**Found by** a model that tested 0.4.1 before its release.

**Symptom.** An open board of 628,614 positions took 72 to 79 of 64 MiB.

**Cause.** A heap profile showed two parts. The list of picked lines had room for 16 lines per window, although the windows
of an open board have about one. And a builder was charged only after its block, and without its edges.

**Fix.** A large list gets its exact size. A builder is charged as a large block grows, so the cached tables give way. That
job now takes 57 to 63 MiB, and another 116 instead of 168 of 128.

**Cost.** One more pass over the windows of large blocks.

**Blocks near the limit.** They still took 75 to 106 of 64 MiB, and 138 of 128.

| cause | fix |
| --- | --- |
| The builder kept its edges, crossings and tables after the block, and the cache copied the tables. | A large block releases each array after its last use, and hands over its tables. The kernel's scratch memory is released before. |
| The limit bounded each part, but neither the crossings, the current product set nor their sum. | Their sum is charged, and limited to the accountant's capacity and the stepper's scratch memory. |
| The successors of one band took 17 MB, and were copied twice before the step could drain them. | The buffer is written and drained between two products once it exceeds a quarter of the scratch memory. |
| The pages of evicted tables stayed resident until the memory monitor's next check: 53 to 60 MiB. | A stepper that has to evict returns them at once: 49 to 52 MiB. |

One board that took 106 of 64 MiB to complete now fails there with the reason. It completes with 72 of 96 MiB.

**Test.** `TableLimitTest.ChargesALargeBlockWhileItIsBuilt`. `BoundsTheSumOfThePartsAndReleasesThoseOfALargeBlock`; `peak_memory_test`: the two `test_matrix_*`.
