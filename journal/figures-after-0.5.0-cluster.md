# Deep trays on separate machines

**The questions, written before the tests.** Each needs separate machines: on one host, processes share idle cores, and have no tunnel and no hypervisor between them.

1. 64 × 1, a rehearsal of question 2: what do 0.3.0, 0.5.0 and main spend on a deep tray, by thread and function, and why is the exchange slower than that of 0.3.0?
2. 499 × 1: where does the time of a deep tray go, stage by stage? How does a round's time depend on the width, the representation, the grid, checkpoints and retirements?
3. 499 × 1, after the first changes: do the omission of stolen machines, the drain, the new grid and the conversions work at full size, and where does the time go then?
4. 499 × 1, at the end: how do 0.3.0, 0.5.0 and main compare on the same machines, with a SIGTERM and with small jobs?

The machines are virtual, on shared hosts; half of them have only AVX2, and their network is a tunnel on their own cores. [The earlier figures](figures-0.5.0-cluster.md#where-the-time-goes) explain the columns.
`deep-step` is the largest of five random trays that grow slowly: 33.5 billion positions in 737 depths, of which 157 have over 10 million.

## Before the changes

These are single runs of 8d3f729f, with a temporary patch that logged each round's stages, CPU times and steal time, and read switches from a file.

### `deep-step` on 499 × 1: 34.1 s, 62 times the limit

The limit is 0.55 s: 2 ns of one core per position, and 5 ns for each of the 1.3 bytes per position that the search itself sent. It ignores that each of about 250 depths that need more than one machine
costs at least two one-way trips of 1 ms, which would make it 1.1 s. `auto` kept single positions.

| depths | billions | members | half, s | 90%, s | last, s | end, s | compute | network | disk | steal | idle: sending | idle: own tasks | idle: others | tail by its cause, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 111–199 | 0.5 | 499 | 0.8 | 1.4 | 4.1 | 4.7 | 26% | 23% | 1% | 6% | 0% | 14% | 30% | steal 1.4, less lookahead 0.7, idle: others 0.3 |
| 200–241 | 8.0 | 499 | 1.2 | 2.1 | 6.4 | 7.3 | 39% | 23% | 4% | 3% | 0% | 14% | 17% | steal 2.7, network 0.7, less lookahead 0.6 |
| 241–299 | 23.0 | 498 | 2.9 | 4.7 | 11.2 | 12.2 | 56% | 22% | 2% | 4% | 0% | 9% | 7% | less lookahead 4.5, steal 1.1, network 1.0 |
| 300–373 | 1.9 | 498 | 0.7 | 1.5 | 5.3 | 6.3 | 12% | 29% | 0% | 2% | 0% | 19% | 39% | steal 2.6, network 0.8, idle: others 0.4 |
| 373–506 | 0.0 | 46 | 0.5 | 1.3 | 1.7 | 2.0 | 16% | 41% | 1% | 1% | 0% | 10% | 30% | network 0.3, idle: others 0.1 |
| two retirements | | 499 | 0.5 | 0.5 | 1.0 | 1.2 | 0% | 14% | 0% | 2% | 0% | 0% | 84% | idle: others 0.2, network 0.1 |
| all | 33.5 | 499 | 6.7 | 11.5 | 29.8 | 33.7 | 36% | 25% | 2% | 4% | 0% | 11% | 22% | steal 7.9, less lookahead 5.7, network 3.1 |

Checkpoints were 26% of the bytes. On 64 × 1, the rehearsal, 0.5.0 took 45.6 s and main 51.6 s with matrices, main 76.6 s with positions, and 0.3.0 was cancelled after 80 s, at depth 381.

### The last machines are a few, and stay the same

In a wide round of matrices, the median member reports after 16 ms, 90% after 33 ms, and the last after 150 to 210 ms. The mean member loses 3 ms to steal, and the last one 70 to 150 ms.

| steal / (steal + busy time) of a machine in a job | median | 75% | 90% | 95% | 98% | worst |
| --- | --: | --: | --: | --: | --: | --: |
| Typical of 17 jobs | 2% | 4% | 10% | 20% | 35% | 65% |

- **Wrong guess: random pauses.** A bad machine stays bad for 30 to 150 s. Of a job's ten worst machines, six to ten were among the 50 worst of the job before.
- **An idle machine shows it too,** from the wake-ups of its heartbeats: a bad one lost 1 to 2 s in 20, and the median one 0.01 s.
- Without the members that had most steal in the preceding three rounds, the last report comes after about 105 ms (2% left out), 80 ms (10%) or 72 ms (25%), instead of 175.
- In `stairwell-piece`, one machine with 23% steal was last in depths 31 to 40. Depths 37 and 38 took 4.2 s each, and the best 98% had reported after 1.6 s.
- From the last report to the end of a round takes only 18 to 37 ms. More open steps would therefore gain little: a machine that is always late cannot catch up.

### Switches

Seconds for the first 12 billion positions, without checkpoints and retirements. Equal runs differ by about 1.2 s.

| variant | matrices | positions |
| --- | --- | --- |
| Unchanged: 23 columns | 18.5, 18.5 | 12.3 |
| Width 230; 115 | 17.2; 20.2 | |
| Only two stages | 16.7 | |
| No lookahead and no watermarks | 17.1 | |
| Every frame hedged; no frame hedged | 19.1; 18.2 | |
| 25 columns | 16.7, 15.5 | |
| 25 columns, and a lower priority than the tunnel's | 17.1 | 11.1 |

Matrices need half the CPU time in a wide round, 60 ms against 122 to 146. They lose on the way there: the conversion, the tables, and a widening that builds all tables again take 4 to 5 s.

**Why the exchange was slower than that of 0.3.0.** That release has only positions. At this width, a wide round of positions sends 43 to 48 messages per member and merges 13 to 16 KB of reports. One of matrices sends 97, with its
watermarks, and merges 120 KB, because every member received the work of every unit. Its event thread takes 24 ms instead of 13, and the time after the last report grows from 18–22 ms to 19–37.
This compares the representations of one build; 0.3.0 itself did not run on these 499 machines.

## After the changes

`deep-8x5-step` has 79.8 billion positions in 533 depths. It was first searched after the changes had been designed. Every complete run had the same histogram and solution as all others of its design.

The third cluster ran d3ee92eb, 0.5.0 and 0.3.0 alternately, on new nodes each time. Seconds are in the order of the runs; the last of main's logged every round.

| 499 × 1 | main | 0.5.0 | 0.3.0 | main over 0.5.0 | target | limit, s | 6c64c427 on the second cluster |
| --- | --- | --- | --- | --: | --- | --: | --: |
| `deep-step` | 22.8, 23.8, 23.8 | 35.4, 35.6, 33.0 | 30.1, 29.5, 27.5 | 0.67 | 0.5: **missed**; faster than 0.3.0: met | 0.56 | 19.3 |
| `deep-8x5-step`, beside two small jobs a second | 22.8 | 46.0 | | 0.50 | 0.5: met, in one run | 0.70 | 19.0 |
| `sliding-step-40g` | 15.5, 17.1, 17.8 | 24.9, 26.2, 24.7 | | 0.69 | 0.5: **missed** | 0.55 | 15.0 |
| `stairwell-piece`; main's with two SIGTERMs and the log of rounds | 117.9 | 144.4 | | 0.82 | 0.7: **missed** | 9.2 | 84.0, without a stop |
| Those small jobs: median; slowest | 0.16; 0.22 | 0.35; 0.58 | | | No worse: met | | 0.14; 0.22 |
| `sliding-step-2g` | | | | | | | 4.1; 11.3 before the changes, on the first |

- **The clusters differ.** 6c64c427 took 23.2 and 22.1 s for `deep-step` on the third one, so its 19.3 s came from the hosts. Release 0.5.0 did not run on the second, and its 144 s here is its best time so far, against 170 to 216.
- **0.5.0 searched the two smaller trays as positions,** and the others as matrices. The gain is largest where it converted.
- **The two SIGTERMs** came at depths 50 and 54, of 54 and 53 billion positions. The search did not pause, and repeated nothing. Depths 50 to 57 took 3.2 to 5.6 s each, and the six before them 3.3 to 5.7 s.
  No leaver was the last member of a depth. The nodes exited after 24 and 13 s. Release 0.5.0 has paused for 25 s, which was not measured again.
- **Bytes per position** fell from 1.8–2.0 to 1.3 for `deep-step`, and from 0.81 to 0.45 for `stairwell-piece`. Checkpoints are under 1% of them. Messages fell by a third to two thirds.
- **No change was timed alone on 499 machines,** apart from the switches above: one cluster costs 50 core-hours before its first job. The entries of the changes have their gains from replays, counts and local runs.
  The four clusters took 397 core-hours, of which a script's mistake wasted 12.

### Where the time goes now

| design and depths | billions | members | half, s | 90%, s | last, s | end, s | compute | network | disk | steal | idle: sending | idle: own tasks | idle: others | tail by its cause, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `deep-step`, 111–199 | 0.5 | 436 | 1.0 | 1.7 | 3.8 | 4.3 | 32% | 21% | 0% | 2% | 0% | 11% | 34% | less lookahead 1.0, steal 0.5, network 0.3 |
| `deep-step`, 200–299 | 31.0 | 425 | 2.1 | 4.4 | 11.4 | 13.5 | 17% | 23% | 1% | 1% | 0% | 21% | 38% | steal 2.3, network 2.1, idle: others 2.0 |
| `deep-step`, 300–399 | 1.9 | 399 | 1.0 | 1.9 | 3.9 | 4.8 | 19% | 25% | 1% | 1% | 0% | 19% | 35% | network 0.8, steal 0.6, less lookahead 0.3 |
| `deep-step`, 400–499 | 0.0 | 25 | 0.3 | 0.7 | 0.9 | 0.9 | 17% | 35% | 1% | 1% | 0% | 8% | 38% | network 0.1, idle: others 0.0, steal 0.0 |
| **`deep-step`** | 33.5 | 436 | 4.4 | 8.7 | 20.0 | 23.5 | 20% | 24% | 1% | 1% | 0% | 17% | 36% | steal 3.5, network 3.4, idle: others 2.3 |
| **`deep-8x5-step`** | 79.8 | 439 | 3.7 | 7.7 | 19.2 | 22.6 | 18% | 25% | 1% | 1% | 0% | 18% | 36% | network 5.2, steal 3.0, idle: others 1.9 |
| **`sliding-step-40g`** | 38.8 | 437 | 3.6 | 7.3 | 14.9 | 17.6 | 23% | 22% | 1% | 2% | 0% | 15% | 37% | network 2.8, steal 2.2, less lookahead 1.3 |
| `stairwell-piece`, 20–39 | 77.1 | 439 | 5.2 | 9.1 | 20.2 | 21.4 | 35% | 34% | 3% | 8% | 0% | 3% | 17% | less lookahead 6.2, network 4.2, steal 0.7 |
| `stairwell-piece`, 40–59 | 864.6 | 434 | 24.5 | 35.1 | 74.8 | 75.8 | 27% | 43% | 6% | 13% | 0% | 1% | 11% | less lookahead 15.5, network 15.4, slower per position 3.6 |
| `stairwell-piece`, 60–79 | 130.0 | 432 | 3.1 | 5.2 | 16.6 | 17.4 | 23% | 45% | 4% | 10% | 0% | 4% | 14% | steal 5.3, less lookahead 3.7, more positions 1.5 |
| **`stairwell-piece`** | 1071.8 | 439 | 33.4 | 50.4 | 114.1 | 117.6 | 28% | 41% | 5% | 11% | 0% | 2% | 13% | less lookahead 26.1, network 20.8, steal 6.3 |

### What stands in the way of twice the limit

The trays take 30 to 42 times their limit, and `stairwell-piece` 13 times.

1. **The latency of a round.** A machine is busy for 6 of the 23 s of `deep-step`. On the second cluster, a round with almost no work took 11 ms on 25 members, 22 ms on 100 and 50 to 65 ms on 400.
   About 160 rounds on 400 members therefore cost 8 to 10 s without any search. Fewer members do not help while a wide depth needs their processors.
2. **A tail without one cause.** Of its 7.5 s there, the last member had lost time to steal in 1.5 s, had more work in 1.3, and had started late in 3.3. One link that stalled for 55 to 260 ms, without a hedge, caused a third of the late starts.
   Left to try: a receiver that asks for an overdue marker of the last stage.
3. **Single slow machines in long rounds.** In the wide depths of `stairwell-piece`, the last member reports after 3.1 to 5.5 s, and 99% after 2.1 to 2.7 s. One machine is last for three or four depths, until the balancer has relieved it.
   None was removed there, probably because the median machine then loses over 10% to steal itself, and a removal needs three times that. Two retired machines rejoined at depth 55, and were last in depths 56 to 58, by about 5 s in all.
   Left to try: no return into wide depths, removing a member by its lateness alone, and repeating its tasks elsewhere.
4. **Bytes.** Up to the 90%, the network takes 41% of the cores' time in `stairwell-piece`, and the search 28%. Omitting the reverse of a crossing would save 18 to 40% of them, [in the kernel](sent-bytes.md).
5. **The conversion** to matrices takes 0.6 to 1.2 s for the trays, and 4.5 s for `stairwell-piece`.
