# Forced matrices exceeded `--memory`

**Found by** a model that tested 0.4.0.

**Symptom.** Two puzzles took 268 and 217 of 128 MiB.

**Cause.** Only the word graph had a limit. A heap profile showed 120 MB of tables for a single block in one puzzle,
and arrays for 8 million bands in the other. The goal masks of a block had no bound either.

**Fix.** The number of bands, and the lines, edges, products and goal masks of each block, are limited by the node's
memory. The arrays by band and by line count as scratch memory.

**Cost.** Such a job fails with the reason if it forces matrices, and otherwise uses positions.

**Tests.** `RepresentationCatalogTest.RefusesMatricesWhoseBandsExceedTheMemory` and
`RefusesABlockWhoseTablesExceedTheMemory`.

An independent model then showed that concurrent jobs each used the whole limit. A node now builds only one large block
at a time.

`TableLimitTest` covers the bound on goal masks, and concurrent builders.
