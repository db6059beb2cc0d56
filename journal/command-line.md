# Temporary clusters, packs and retries in the command line

All times are from commit a082352 or just before it, on a 32-core machine that other work kept at a load
average of 20 to 50. Alternatives were timed alternately; compare them with each other only.

## Starting a temporary cluster

`solve` must feel instant on a small puzzle, must not race for ports, and must leave nothing behind even
after SIGKILL.

| `small-parking`, whole command, load 50, 5 runs | Milliseconds |
| --- | --- |
| `cluster up --local 3`, `solve --config`, `cluster down` | 271 to 340 |
| `solve --nodes 3`: inherited sockets, fork without exec | 196 to 248 |
| `solve`, one node | 133 to 196 |

At load 20, `solve` took 66 to 68 ms on one node, 72 to 81 on 3, 88 to 104 on 8 and 214 to 235 on 32.
`neroli --version` alone took 17 to 19 ms. The largest part of that, 6 ms, is `TimerResolution` in a static
initializer of Debian's libhwy; each exec pays it again and a fork does not.

The gain in time is modest. The reasons for the choice are the other two: the command binds port 0 before
it forks, so no other process can take a port and the first request needs no connection retry; and a
supervisor in its own process group removes the nodes and files. `PR_SET_PDEATHSIG` on the nodes alone
would end the processes but leave the spill files. 150 SIGINTs at random times from 10 to 120 ms left no
file.

`cluster up --local` first took the lowest free range from port 7400. Two directories that are initialized
before either starts then get the same ports, so the range is random now. 1,000 nodes were healthy after
9.4 s and stopped in 1.0 s (one run).

A pid file cannot tell a node from a process that reused its ID. The node therefore inherits a lock on the
file, and only a locked file is trusted.

## Packs

| 660 Fogleman rows, 5 one-thread nodes, forced, 3 runs | Seconds |
| --- | --- |
| One long-polling request per row, over one connection | 4.8 to 8.0 |
| Batches of up to 1,000 | 0.37 to 0.51 |

On a temporary node with 6 threads the same pack took 0.48 to 0.58 s at load 20, and 1.3 to 1.4 s at load
50. 10,000 rows on the 5 nodes took 3.3 to 6.0 s. With stored results they took 4.7 to 5.3 s, no faster than
the forced runs beside them: encoding and replicating the records costs more than these searches. Sending
batches to several nodes at once is the next step, and was not tried because the target is 15 s.

With 60,000 jobs in that cluster, `export` took 6.5 to 7.0 s for 96 MB, `import` 9.9 to 10.8 s and
`jobs --limit 0` about 16 s.

## Retries

A paused node accepts connections and never answers, so it costs one response timeout: 3 s. A fixed
deadline alone would give up after four such nodes although a majority works. The client therefore gives
up only after it has also tried every node, or 20 random ones. A batch adds 10 ms per entry to the timeout;
without that, a large batch on slow nodes would be abandoned on each node in turn.

## Copying the program

For the 19 MB program, `gzip -1` takes 0.19 s for 4.8 MB and `gzip -6` 0.57 s for 4.2 MB. Choosing level 1
for its speed was a wrong guess: the archive is compressed once and sent to every host, so by calculation
level 6 wins from about 80 hosts on a 1 Gbit/s uplink. The archive uses level 6.

## Slow transfers

A client leaves a node if the request or the reply is slower than 128 KiB in 3 s. If no node is faster,
it continues while 4 KiB are transferred in that time.
