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
