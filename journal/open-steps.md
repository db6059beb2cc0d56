# Open steps, without a new recovery

**Problem.** Every depth ended in a barrier, at which 16 one-thread members waited for a fifth of the time, and for a third on noisy
machines. Each member also kept a step's whole input for a recovery, which was 2.4 of its 8.4 bytes per position.
[step-life.md](step-life.md) had a design for both: a queue of open steps, digests per sender, reports that name intervals, log entries
of unfinished steps, and a planner that starts from a different step for each interval. I built two smaller mechanisms instead. Rounds, reports,
logs and the planner are unchanged.

## The sealed lookahead

**Why a window of 2 suffices.** A member's watermark for step s+1 needs all its bands, and nearly every member has a band next to the slowest
member. So nobody finishes s+1 before the slowest finishes s, and nobody can start s+2. A third open step would only hide the latency of the
reports. The prototype's watermarks per block avoid that limit, for 5 to 7%.

Two open steps are what the lookahead of single positions already has. So a waiting member runs step s+1 on the bands whose neighbors' owners are
sealed, and holds the output. The next round routes it like the results of a `StepCache`. From the prototype I took the neighbor test, and
the end markers as watermarks.

| the design needed | why this does not |
| --- | --- |
| Digests per sender | A band that ran too early misses candidates, which the next round's global digests show. A failure discards the lookahead. |
| Credits, frames and logs per step | Nothing is sent or logged before its round. |
| Decisions that lag three steps | The output is routed by the map that the reports decide, so balancing, goals, limits and phases keep their timing. |

Behind a relay, a marker seals a whole row. A relay therefore sends a watermark when an eighth of its markers are missing, and again at each
halving. That needs no timer, and adds one to three messages per link in a large round.

**Measurement.** Four shared cores cannot show a barrier's cost, so I ran the real engine in the simulator, with each task taking its
measured CPU time. Noise multiplied that by a log-normal factor with σ = 0.25, drawn per node every 100 ms. Both versions shared one core, so
that they ran at the same speed. `sliding-step-2g` with migration, seconds in distributed rounds, one number per run:

| nodes | noise | barrier | lookahead | gain |
| --: | --- | --: | --: | --: |
| 4 | none | 7.78 | 7.85 | -1% |
| 4 | yes | 9.42 | 9.06 | 4% |
| 8 | none | 4.60; 4.97 | 4.64; 4.89 | 0% |
| 8 | yes | 5.73 | 5.27 | 8% |
| 16 | none | 2.79 | 2.67 | 4% |
| 16 | yes | 3.42; 3.62 | 3.30; 3.36 | 5% |
| 32, on `large-9-4-piece` | yes | 6.77 | 6.35 | 6% |

With relays forced in every round:

| nodes | σ | barrier | only markers | with watermarks |
| --: | --: | --: | --: | --: |
| 16 | 0.25 | 3.58; 3.66 | 3.55; 3.61 | 3.51; 3.59 |
| 16 | 0.5 | 5.32 | 5.10 | 4.89 |
| 25 | 0.25 | 2.88 | 2.83 | 2.85 |

On four real one-thread nodes of an overloaded machine, three alternating runs showed no clear difference: 10.3 to 11.3 s with the barrier and 9.5 to 10.7
without. Beside a process that took a random core every 100 ms, they took 11.4 to 12.4 and 10.9 to 13.0 s.

The prototype gained 5 to 14% from this. **What limits it:** the lookahead fills a third to a half of the waiting time, but a member that was last in one round
is usually last in the next, and has had no time to look ahead. Only the balancer shortens that. The lookahead also adds 2 to 8% of CPU time on this small
design, in listing sources, in slicing all runs for each scattered task, and in allocation. It is untested beyond 32 nodes, and on separate machines.

## The cut

The design kept a finished task's *results*, and so needed its report, its remote output in the log, and a planner that knows all that. But
[seeds](checkpoint-bytes.md) show that the task's *output depth* is an equivalent input: depth d as the candidates, and d-1 passed on. The next
step needs both depths anyway. So a member replaces its kept snapshot, up to 17 times per step, by one in which the finished intervals have
their seeds. That is an ordinary snapshot: the planner can use any part of it, on any member, and it can be written to disk. Runs that span
finished and unfinished bands are filtered only when a recovery reads them.

`large-9-4-piece` on four one-thread nodes, one run each:

| peak of the fullest node | MiB | bytes per position of a quarter of the widest depth |
| --- | --: | --: |
| Neither | 1,042 | 8.4 |
| Lookahead | 1,213 | 9.8 |
| Cut | 743 | 6.0 |
| Both | 826 | 6.7 |

| cost | size |
| --- | --- |
| A failure repeats the finished bands' products. | Less than the whole open step, which it repeated before. The design would have repeated only the running tasks. |
| A second recovery of one step cannot compare the older depth with the original attempt. | It still compares depth d-1 and the goals. The cut checks its seeds against the tasks' digests. At first this held for [every recovery](bugs/unverified-cut.md). |
| The kept snapshot's eviction and `StepCache` remain. | Positions and labels have no seeds, and under recurring failures only results that accumulate guarantee progress. |

Not built: the same cut for single positions, with depth d as accepted runs; a cut for a sole member; and a stop that hands the cut over
instead of finishing its step.

## Wrong guesses

- A member that has just joined receives no input map, because it owns nothing in it. Its lookahead took slot 0 for the only source of
  its bands. 1,000 seeds and 1,500 random trays missed that, because the member must still have tables from an earlier width. The digests caught
  it in seed 675 after an unrelated change, as a needless recovery.
- A search that narrows to one member can be suspended between two rounds, which repeated its lookahead without a recovery. Single positions had the same
  flaw. It showed only in seeds with a lookahead in nearly every round.
- A planted bug that left a moving band's depth out of the cut gave a wrong histogram, not a digest mismatch. Seeds are the one input that no other
  member can vouch for, hence the check against the tasks' digests.
- In the model, a relay that also names the members of later stages does no harm on a 2 × 2 grid. The variant with a counterexample names a
  member before its marker.
