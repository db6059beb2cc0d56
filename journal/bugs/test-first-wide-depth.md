# Two simulated tests depended on the first wide depth

**Found by** CI. A model replaced both tests, so they need a second reader.

**Symptom.** From 5ced0f0a on (bisected), `WorkerTest.SearchesAsFastAsTheSameNumberOfNodes` measured a ratio of 1.11 against its limit of 1.1, and
`CheapestResumptionTest.SearchWithoutACheckpointStartsAgainIfMostMembersAreLost` saw a replay instead of a new start.

**Cause.** That commit records which workers have had a job. Its messages redraw the latencies of each seed with workers. A driver searches alone until the others have joined, and a depth
takes it a fraction of a simulated millisecond, while 1% of the messages and tasks take up to 10 ms. The first depth with several members therefore varies from 3 to 67.

- A round of 100 members takes 9 ms, so the job that widens *later* is faster. With seed 1, the workers' first depth moved from 52 to 41, and the nodes' stayed at 50.
- The depths that the driver has searched alone need no replay. Of seeds 1 to 40, exactly those with a first depth of 29 or more replay. They lose 42 to 63% of the work,
  and [a new start is cheaper](../streamed-replay.md) only above two thirds. Seed 1 now widens at depth 33.

| seeds that fail the old test | 0.5.0 | 0b37c8cf | seeds that fail the new test, at 0b37c8cf |
| --- | --- | --- | --- |
| The job's time | 9 of 20, ratios of 0.84 to 2.02 | 9 of 20, 0.74 to 1.40 | 0 of 20, 0.93 to 1.08 |
| The time per round | 0 of 20, 0.96 to 1.05 | 0 of 20, 0.94 to 1.04 | The check is unchanged. |
| The new start | 15 of 300 | 21 of 300 | 0 of 200 |

**Fix.** The product is unchanged, and so are the tests' limits and seeds. The job's time is compared without outliers. The time per round keeps them, as `RunsRoundsAsFastAsTheSameNumberOfNodes`.
The test of the new start has tasks of 5 to 10 ms, and asserts that the first depth is below 10; it was 3 to 5.

**Cost.** Two more simulations of 100 machines in CI.
