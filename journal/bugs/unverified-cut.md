# A cut turned a wrong input into wrong counts

**Problem.** The digests of a step's input are compared when its round ends. A member cuts the step before that, and a cut
replaces the candidates and the older depth by what the tasks have made of them. A recovery from a cut compared only depth d-1 and
the goals. So if an input was wrong, and the attempt failed in that step, the search went on with a wrong depth and no error.

It takes two faults, and the first must pass the frames' checksums and byte counts: a bit error in memory, or a bug such as a lookahead that runs a
band too early. The older tests of this promise used single positions, which have no cut.

**How I knew.** By reading, and then by a test that gives one round's candidates a wrong role. At three depths, each of three second
faults gave a wrong histogram. All nine cases were exact with cuts disabled.

| second fault | fix |
| --- | --- |
| Any, with a wrong role | The cut keeps the role that its tasks do not read. |
| An attempt ends, and all members stay. | The cut carries the digests that its tasks read, less those of their seeds. The recovery adds them, and compares every role. |
| The driver fails after the mismatch, so its successor does not know of it. | Each member removes its kept snapshot at a mismatch. |

The digests stay in memory, so neither the wire protocol nor the files change.

**What remains.** Recomputed candidates have other digests, so missing ones still go unnoticed if a member is lost in the same step.
That was so before cuts. A lookahead that ran too early is now one more way to miss them. A second recovery of one step still compares only depth d-1 and the goals.
[A later check](../streamed-replay.md#what-a-cut-has-read) covers all of this but runs that never reach the input.
