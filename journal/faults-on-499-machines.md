# Faults on 499 machines

**Question.** No kill, pause or partition has run on separate machines since the rounds, the copies and the checkpoints changed. Hundreds of processes on one machine share their cores and have
no cold links, so they cannot show what a recovery costs there. On 499 one-core machines, with `stairwell-piece`:

1. Does a pause of ten adjacent machines for 45 s, at the widest depth, cost at most 60 s?
2. Does their loss take at most 1.5 times the undisturbed time?
3. Do two jobs that start a minute after a partition has healed have no recovery?

A first run asks only 1 and 2, early enough to fix what it shows.

## The first run

Commit dc078bfe, with nodes 201 to 209 paused at 56 s for 45 s. The job took **147 s**, against about 100 s undisturbed. Before the fault, a depth took 3.3 s, with a median busy time of 1.3 s.

| phase | seconds | cause |
| --- | --: | --- |
| Detection | 3 | |
| Invitation | 5 | It awaited dead nodes, which is [since fixed](replay-at-width.md). |
| Replay of 30 depths | 16.6 | Its first round took 4.3 s, and its last two 1.9 and 2.5 s. |
| Depth 52 | 7.1 | The median busy time was 4.7 s. No lookahead precedes it, which explains 1.3 s. The rest is unexplained. |
| Depth 53 | 10.4 | A checkpoint of about 50 GB. The median busy time was 5.6 s. |
| Depths 56 to 59 | 4.8, 8.2, 8.5, 3.5 | The balancer's first moves, after which the driver had 2.2 times the mean of expansions. |
| Depths 64 and 65 | 2.7, 1.8 | A second checkpoint, of about 20 GB, 10 s before the end. |

### The checkpoints

A replay ends with an empty summary, so the schedule took the size of a snapshot for 0, and requested a checkpoint in the first round. The second one was due by Young's interval,
which expected another failure because there had been one. Together they cost about 10 s, nearly all that they could have saved a second replay.

Among over 40 nodes, the schedule now waits for one measured step. A single failure shortens its intervals only if a copy costs at most 1% of the search's time so far.
**The cost:** a second failure replays from the older checkpoint. A checkpoint then follows as before, also if one burst of losses counts as two recoveries.

### The driver's share

**Wrong guess: the rejoining machines, or a rule about the driver.** Many members had over twice the mean at depth 57. The driver was the slowest of them, and lost its excess last.

A member computes its table loads in the first round after a replay, and divided them into units only in the second. The lookahead between them, 1.1 s of a member's 2.5 s on average,
therefore reported no units, and the balancer's first report (depth 53) lacked that work. Against the second report, all those units seemed to grow quickly. Members without a lookahead
seemed to fall behind, and received units. The driver had been the last to finish depth 52. The moves were planned in depth 55, transferred in 56, and frozen for two reports.

That order of events fits the data, but the run did not record the units' reports, so only another run can confirm the cause. The checkpoint also disturbed the speeds of depth 53.

Among over 40 members, the units now exist before that lookahead. Narrower searches have the same gap, and the same empty summary. They are unchanged, because no run has measured either there.

### Tests

Each fails without its change: `WideCheckpointTest.FirstFailureCausesNoExpensiveCheckpoint`, `MemberTableTest.FirstLookaheadOfAWideSearchReportsItsUnits`, and the `SnapshotScheduleTest` cases
`WideSearchDoesNotTakeTheSizeOfItsSnapshotsFromAReplay` and `ExpensiveCheckpointOfAWideSearchNeedsASecondFailure`. The simulator charges nothing for bytes, so it cannot show the gain.
By calculation, the checkpoints' removal saves 9 s, and the complete report up to 14 s.

## The second run

Commit d1a0da19, one run of each job. Every finished result was exact.

| job | fault | seconds | recoveries |
| --- | --- | --: | --: |
| The deep tray | 49 machines were cut off for about 25 s, from just before its start. | 28 | 0 |
| The deep tray, 84 s after the partition had healed | none | 24 | **0** |
| `stairwell-piece`, directly after it | none | 113 | **0** |
| `stairwell-piece` | Nine adjacent machines stopped for good at depth 52, and the tenth 33 s later. | **205** | 2 |
| `stairwell-piece` | Eight paused for 45 s at depth 52, the ninth 32 s later, and the tenth after 56 s. | **cancelled after 202, at depth 56** | 3 |

Question 3 is answered, although the partition ended no attempt. **Questions 1 and 2 are not: the script staggered the faults by mistake.** Each machine stopped itself once its own log showed depth 51,
and one that the search had omitted for its steal time saw that only after a recovery had taken it in. In the first run, only nine machines paused.

The first burst alone cost about 30 s in both jobs: 3 to 4 s of detection, 1 to 3 s of invitation, a replay of 17 to 19 s, and a depth of 8 to 9 s instead of 4.
With the first run's 34 s over this undisturbed time, that suggests about 1.3 times. It is an estimate.

The mistake showed a harder case, which is **open**: a second failure soon after the first.

| after the second failure | cost |
| --- | --- |
| The next depth, and depth 55, took 13 to 22 s instead of 4, with median busy times of 7 s. A second failure makes checkpoints due, so we infer that each carried one. | about 30 s |
| The recovery omitted 4 or 5 machines for their steal time instead of 44 to 48, probably because an idle machine shows none. The search later retired 46. | Depths of 6 to 8 s instead of 2 to 3 |
| Detection, the lost part of the depth, and a replay of 3 to 7 s | about 15 s |
