# Draining

**Problem.** On 499 one-core machines, one SIGTERM at the widest depth of `stairwell-piece` paused the search for 25 s, and one retirement cost 35 s. The step was interrupted, the attempt ended,
and the leaver alone sent all its runs, candidates and retained input included, for 11 s. A continuation and a checkpoint followed. In depths of 0.2 s, a retirement still cost about 1 s, for the invitation and the replay.

## Options

| option | what remains of the cost | verdict |
| --- | --- | --- |
| A handover, as [before](leaving-within-a-step.md) | All of it | Kept for idle members, and rounds that are stalled or too long for the deadline. |
| Drain the leaver, and then hand over | A step without a lookahead, a barrier, 500 listings, a join, three rounds of replay, and the balancer's forecast: about 1 s and part of a round | Only for the driver, which cannot be replaced within an attempt. |
| Keep the leaver's slot as a hole in the grid | Each route needs a detour, and the holes accumulate. | Not built. |
| **Drain it, and renumber the last member into its slot** | The moves, and about 20 new links | Chosen. |

The log needed no change. An entry's slot has only to be unique within its step, and an output entry's destinations are read with the sources of the same step.
A moving range costs less than a handed-over one, because the other members send its candidates straight to the new owner.

`spec/drain.pml` has the rules. Two came from writing it: a member is drained only in a round *after* its last copy of a trace entry, because the driver can start a trace before the receiver has ended that round;
and a member with an uncopied part of the pending checkpoint must replace that checkpoint, because the others would confirm it. The simulator found one mistake: `MemberTable` counted the copies in the checksum of the step's runs.

**The release.** A stopping member exits when no member awaits it, no trace runs, and, if its log is [a significant share](logging-and-leaving.md), a later checkpoint is confirmed. That wait ends after 5 s, because short disks confirm none.

## The pause

Twelve one-thread nodes on four cores, each in a network namespace whose output is limited to 40 Mbit/s, run `sliding-piece-2g`. One gets SIGTERM at depth 95, five depths before the widest.
The programs differ only in the drain, and ran alternately on a machine with a load of over 100. Every result was checked.

| | longest of the next 12 depths, s | those 12 depths, s | the job, s | the stop, s | bytes per position |
| --- | --- | --- | --- | --- | --- |
| No stop, either program | 1.9, 1.2 | 14.3, 10.4 | 56, 55 | | 0.60, 0.58 |
| Handover | 8.5, 9.5, 9.7 | 22.6, 30.4, 23.6 | 63, 128, 67 | 9.6, 10.2, 9.0 | 0.67, 0.82, 0.70 |
| **Drain** | 3.3, 2.8 | 16.0, 17.7 | 60, 60 | 17.8, 19.6 | 0.64, 0.66 |

The third run of the drain was cut off by the script's timeout, and the 128 s were not examined. The transfer takes about eight rounds here, against two on the real machines. The rest of the cost includes a lost twelfth of the machines, and a checkpoint.

**A failure: one deadline for every width.** With 35 s, stops in `faults_large_rolling-restart_positions` took 19 to 36 s on a loaded machine, against a limit of 15. A handover of few members pauses
few machines, so the deadline is now 4.4 s up to 16 members, and 35 s only from 128. The runs above precede that change, and would now hand over.

**A failure: draining every straggler.** With one of four nodes running a fifth of the time, `bench/failures slow-node` took 15.8 and 18.5 s with a drain, and 14.9 and 16.6 s with a handover.
The runs are noisy, but a drain has three more rounds with that member. So among up to 40 members (a bound that I did not measure), one that is several times slower still leaves by a handover.

**A failure: a deadline that follows the pause.** The commit "Drain a narrow search if a handover would pause it for long" estimated the leaver's transfer from the timed copies, and from 3 s on allowed 12 times that for a drain.
One of eight simulated members stopped, on links of 0.5 to 1.5 ms per byte. The table has the seconds of the next ten depths, for a handover and then for that rule; one seed each.

| ms per byte | positions | matrices |
| --: | --- | --- |
| 0.5 | 31, unchanged | 29, 28 |
| 1.0 | 60, 61 | 62, 63 |
| 1.5 | 93, **69** | 108, **141** |

Where the pause is long, the leaver's link limits it, and a drain's rounds wait for that link too. So the rule was removed. On loopback, the estimate was a fifth of a depth.
Only rounds that do not wait for a range in transit would end the cost.

## Stragglers

The traces of 499 machines show that a few machines with much steal time are last in most rounds, for 30 to 150 s each. The old detector retired two of them, late. It compares a member with the second
slowest, so several slow ones hide each other, and it needs consecutive slow rounds, whereas a paused machine is late in perhaps every third.

`StealDetector` instead sums each member's delay beyond the 90th percentile, in rounds, with a decay. I replayed the traces against variants of that rule. The table has the sum over the rounds of the last remaining member's busy time,
with a lag of three rounds, at most one removal per four rounds and at most 15% removed. **It is a model:** it omits the cost of the removals, the work that the others inherit, and the gain from better relays.

| evidence; decay; threshold; limit per round | half of the deep tray, mean of 8 runs | members; removals | the whole tray, positions | `stairwell-piece` to depth 42 |
| --- | --: | --- | --: | --: |
| No removal | 13.0 s | | 25.2 s | 47.4 s |
| Delay; 0.75; 1.2; 1 | 9.8 s | 41; 19 | 21.9 s | 37.5 s |
| Delay; 0.9; 1.2; 1 | 9.3 s | 61; 21 | 21.2 s | 37.2 s |
| Delay; 0.9; 2; 1 | 10.1 s | 31; 17 | 21.9 s | 40.3 s |
| Delay; 0.9; 4; 4 | 10.8 s | 17; 12 | 22.0 s | 37.5 s |
| Steal time; 0.9; 2; 1 | 10.0 s | 61; 18 | 20.7 s | 40.8 s |
| The greater of both; 0.9; 2; 1 | 9.2 s | 68; 19 | 20.6 s | 33.1 s |

The delay predicts as well as the steal time, and removes half as many members. But a member is also late if it has more work, and removing the owner of a heavy band would remove one owner after another.
So the delay decides, with a threshold of 1.5, and steal time is a precondition. That combination was not replayed. Among few members the threshold is higher, up to 9.5 of a possible 10 among four, so the balancer acts first.

**On 499 machines** ([the runs](figures-after-0.5.0-cluster.md)), each of three trays had 19 or 20 removals, of 63 to 91 members together. The table has the mean round in ms, around a removal.
The rounds before it were selected for being slow, so the fall overstates the gain. No run was made without the detector, and the SIGTERM of that test missed the members. Two later ones paused nothing.

| depths | removals | the round of the decision | the three of the drain | the next five |
| --- | --: | --: | --- | --: |
| Deep tray, from 50 million positions | 12 | 101 | 103, 102, 116 | 92 |
| `sliding-step-40g`, the same | 12 | 123 | 100, 147, 113 | 103 |
| Both, thinner ones | 14 | 61 | 53, 68, 57 | 60 |
| `stairwell-piece`, from 50 million | 6 | 1,290 | 1,248, 965, 750 | 721 |

So a drain costs far less than the 1.5 rounds that the rule assumes, and in thin depths it shows neither a cost nor a gain. The rule therefore does not estimate the work that remains. A search narrows before it ends, and a straggler that becomes idle stays.

## Limits

- A drain takes three rounds from the decision: one each for the directive, the plan and the move. Stragglers delay all three.
- A straggler sends its trace entries too, so that it can later stop at once.
- A drain does not replace the leaver with an idle member. The width follows by its usual rule.
