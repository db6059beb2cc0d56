# A check of the last changes before 0.5.0

A model that wrote none of them read the changes after `fb8602e1`, up to `3d330d0c`, and aimed tests at those of a representation,
a protocol or a proof. It found no wrong answer within the fault model.

## Findings

| finding | cause | change |
| --- | --- | --- |
| The driver ended a healthy attempt as stalled, and counted a recovery. | Since frames are decoded on compute threads, a member's only work can be a frame that waits for one. `is_active` did not count it. | It counts. `OverloadTest.FrameThatWaitsForADecodingThreadIsNoStall` fails without that. |
| `91020 --combined` went on with a wrong depth, after several vanished runs, which are outside the fault model. | A node was invited before it saw a mismatch, and kept its snapshot of the rejected step. The driver forgets that step once the search advances. A second mismatch then rolled back to that snapshot. | The driver keeps each rejected step with its history in `RejectedSteps`. At first, only the limit in `docs/recovery.md` was widened, which fixed nothing. |

The second is rare: 561 further seeds with vanished runs passed, as did 463 on `fb8602e1`, which has the same rule for rejected steps.

A rejected input is identified by the history ID of the preceding step, because a rollback changes the ID of the step that it resumes, but not
its input. A recovery that resumes an earlier step of a rejected history starts a new history, even without a new mismatch. Otherwise a replay
could use the rejected entries, and the search's own later snapshots would count as rejected. No message changes, so a new driver still knows
none of these steps.

## Tests without a finding

| change | test |
| --- | --- |
| Exclusive moves, the order of tile blocks, complementary intervals | 2,408 random designs, nearly all with one empty cell and 1,958 with exclusive moves, each under three seeds of aimed faults against the reference. They have walls, gates, identical tiles, dominoes, thin walls, stops, masks, goals and three metrics. 912 ran with AVX2. |
| The same, with wide matrices | 40 designs of 0.5 to 31 million positions with `hardest_start`, with AVX-512 and AVX2, on 1 to 4 real nodes. The oracle was the reference below 6 million positions, and else the representation `positions`. Few of their steps were distributed. |
| The same, with compression and real faults | Twelve tiles with 3.1 billion positions on 5 nodes of 128 to 768 MiB: `kill-lookahead`, `kill-all`, `kill-trace` and `rolling-restart` gave the result of `fb8602e1`. `wipe-periodically` was stopped after 70 s; it is a known issue. |
| The coding of bit sets | 274,276 inputs of a temporary libFuzzer target with ASan and UBSan. It is not in `tests/fuzz/`, because no other fuzzer needs a build of the engine. A unit test changes each byte instead. |
| Decoding on compute threads, the wake-ups of the thread pool | `sliding-slide-30m` on 3 nodes of 3 threads with ThreadSanitizer, in both representations, without faults. `ReceivedFramesTest` is new. |
| No checkpoint after a replay | No simulation reaches its 256 MiB. A build that always omits it passed 272 such designs and 400 seeds of `--combined`, and omitted about 250. |
| A stuck goal piece | The reference found all 1,145 removals unsolvable that the proof decided in 3,806 random puzzles. Only 8 had groups, for which the proof lets no piece block another. |
| Listings without repeated continuations, and the rank of a suspended state | A history ID is a hash chain over the intervals, so it determines them. 700 seeds of `--stops` and the other 499 of `--combined` passed, with 1,075 replayed continuations. |

The backoff, starved sources, epoch markers and a returning worker's deletions were only read. If a new driver's own log lacks a
continuation, every node still lists it once. The log format 6 changed its meaning for tiles without a new number; 0.4.1 has format 4.

## Bare grids

No example, published puzzle or grid of the manual that 0.4.1 reads is refused. The start grids of those designs and of the workloads, written as bare
grids, fare worse: 16 of 118 now need `--format grid` or a size, among them `ABCD` above `EEFF`, and `abc` above `def`. That is
[the chosen rule](outer-lines-of-a-grid.md), and the changelog lists it. The rule for a second title line refuses 6 more of 200 titled trays with random labels.

## Changed promises and tests

- `SINGLE_EXPANSION` now names the second enumeration of `analyze` for an unsolvable puzzle: 362,880 expansions for 181,440 positions. The checker
  doubles only its upper bound, and has none for a bounded search.
- The two analysis tests with a new goal, and the simulated faults with a new setup, keep their assertions.
- `wait_until_running` accepts `queued` at first, where three assertions required `running` at once. It still rejects an ended job.

## A planted bug that seeds no longer found

`joining_member_looks_ahead` shows only if runs reach a joining member before its join does: in one of over 10,000 seeds now, and in that one only with AVX-512.
The search for it first met seed 3377, which fails without the bug. There, stores fail before the first job and two stay unreadable, which is the first known issue.
Seed 16430 also fails without it, with repeated work and `recoveries=0`. Neither has a wrong result, and both remain open.

Aimed scenarios with late joins did not produce the mismatch either. `plan_sealed_lookahead` now checks its precondition, and `JoiningMemberTest` reaches it,
so the bug is detected by that check and no longer by its effect. This change has had no second reader.

## A minority's loss started a search again

`faults_large_lose-minority_positions` failed once with a restart at depth 0, after four of nine nodes, three of them adjacent, were destroyed. The log does not say why. The likely
cause is that both copies of a checkpoint's part were lost, and that over two thirds of the work needed a replay, so that a new start was estimated to be cheaper.
That choice now requires the loss of half of the members. It can cost up to half of the lost search's time. The failure was not reproduced, and the change has had no second reader.

## Open: a restart under wipes on nine nodes

`faults_large_wipe-periodically_positions` accepts repeated work as a known violation, but since 0.4.1 no longer a restart. It failed at b711a7ac, beside the sanitizers' builds, after
passing twice that day. Its result was exact, after 220 recoveries in 529 s. At depth 115 no checkpoint was whole any more; three replays of over 95% of the work
were each ended by the next wipe, and the search started again. The copies are probably replaced more slowly than they are wiped. Neither the engine nor the test has changed for it.
