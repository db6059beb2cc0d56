# Small jobs on hundreds of nodes

**Problem.** Beside a large search on 499 one-core machines, Huarong Dao took 0.5 s at the median and 2.1 s at the 99th percentile. Its search takes milliseconds.

## What a keyed job paid

A round is a gather: four hops to the farthest of 500 nodes, and four back. Each one waits for a majority.

| step | rounds before | now | syncs per node |
| --- | --- | --- | --- |
| The term record, at each node's first ballot. Clients spread over the nodes, so most jobs paid it. | 2 | only in the cluster's first ballot | 0 |
| The promises, and the read | 2 | 1 | 0 |
| The claim record, its confirmation, and that of the promises | 3 | 2 | 1 |
| The submitted record, if the search took over 25 ms, as it can on a busy core | 2 | only after 250 ms | 2 |
| The solution record, if the search went on for 50 ms | 2, beside it | only after 250 ms | 2 |
| The result | 2 | 2 | 2 |

The rounds were slow because **a majority waited for the slowest nodes**. A relay held its replies until its whole subtree had answered, or for 40 ms. Of 100 nodes, one is always late.
A child's 40 ms ended just after its parent's, which then waited another 40 ms.

## Changes

The figures are from the simulator with 500 job services and 100 or 200 jobs: a hop takes 0.3 to 2 ms and a sync 0.3 to 3 ms (one in 20 up to 20 or 30 ms), each node is paused for 5% of the
time in pauses of 80 ms on average, and the search takes 40 ms. These parameters are guesses that give about the measured median. The term record is not included.

| each row adds to the last | median, ms | 99%, ms | messages sent per node and job |
| --- | --: | --: | --: |
| Before | 706 | 1,081 | 14.7 |
| An awaited job's record waits 250 ms for its result. | 520 | 846 | 11.7 |
| A relay that has half of its outstanding replies waits only half as long again. | 243 | 569 | 13.4 |
| An offer waits half as long again after its majority. Its confirmation asks only those nodes, and needed nearly all. | 242 | 381 | 14.1 |
| A relay waits a quarter as long again. | 219 | 442 | 14.3 |
| The promises replace the read, and the claim's confirmation round confirms them. | **177** | **333** | **9.7** |

Without the pauses the median is 150 ms, and with pauses for 15% of the time 346 ms. Half of the replies was the best threshold: two thirds gave 339 ms instead of 242, and three quarters 381.

144 node processes on four shared cores, each job at another node, two runs of 20 jobs:

| per node and job | before | now |
| --- | --- | --- |
| messages sent | 15.3, 15.4 | 10.3, 10.2 |
| CPU time of the event thread and the store, ms | 1.55, 1.75 | 1.54, 1.29 |
| median latency, ms, which those four cores limit | 59, 72 | 65, 54 |

## Why the read can be omitted

A node confirms a promise only if it stores a record of the job, and each promise says whether it does. The majority that promises a higher ballot has a node of the one that confirmed a lower ballot.
So if none reports a record, no lower ballot was or will be chosen. Otherwise the read follows as before. `spec/claims.pml` has a counterexample without the first rule (`OMIT_HOLDER_CHECK`).
The model first failed for a superseded process too, because its new process did not fetch the claim in its catch-up.

A write counts as committed from the start of its confirmation round, if that succeeds, so the promises can be confirmed in it. If they are not, they get a round of their own as before.

## What a large job pays outside its rounds

Its search starts after the claim, now three rounds instead of five or seven, and its result takes two. While it runs, no progress is stored: a poll of its client is one round, and one request to the driver.
An idle node of 144 sends 5.2 messages a second, for heartbeats and anti-entropy, and uses 0.2% of a core. None of that was worth changing.

## Not done

- **A run on separate machines.** Neither the latency nor the slowdown of a large search beside small jobs was measured there after these changes.
- **A cheaper scrub.** After a write, each node verifies its store's whole log, of up to 4 MB, within 250 ms. At two jobs a second that is an estimated 0.3% of a core. Verifying only the new frames would detect damage later.
- **No confirmation round**, which would leave three rounds. Boot records probably make it redundant: the sources of a wiped node's catch-up include another node of the acknowledging majority, which either had the record,
  or acknowledges later with the new boot record. But a job could then be accepted while a wiped node, not yet caught up, is one of its majority. `DoesNotCountAnAcknowledgementOfAnEarlierBoot` forbids that, and four models assume it.
- **Fewer hops.** With two, the origin would handle 88 messages per round, which is 18 ms of its core.
- **A search that starts before its claim is chosen** would hide the 40 ms, but two requests with one key could then both search.
