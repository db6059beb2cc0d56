# A tiny job with forced matrices exceeded `--memory`

**Found by** a model that tested 0.4.1 before its release.

**Symptom.** An open board of 628,614 positions took 72 to 79 of 64 MiB.

**Cause.** A heap profile showed two parts. The list of picked lines had room for 16 lines per window, although the windows
of an open board have about one. And a builder was charged only after its block, and without its edges.

**Fix.** A large list gets its exact size. A builder is charged as a large block grows, so the cached tables give way. That
job now takes 57 to 63 MiB, and another 116 instead of 168 of 128.

**Cost.** One more pass over the windows of large blocks.

**Still open.** A block near the builder's limit, which bounds each part but not their sum, takes 75 of 64 MiB before its
job fails with the reason: `known_bug_matrix_block_memory`.

**Test.** `TableLimitTest.ChargesALargeBlockWhileItIsBuilt`. The list's size has only that script.
