# Rented workers, and failures in turn

**Problem.** Workers made jobs slower. With one of three replaced every 5 s or 2 s, `sliding-piece-2g` took 1.31 and 2.11 times as long as on the
three nodes alone. When nine vanished at 70% of the positions, 73% of the work was replayed, because each had copied its checkpoints to the next.
`neroli_useful_workers` asked for 123 machines for a job of 80 thread-seconds.

`bench/failures` measures these cases. Unless stated, figures are single runs of one-thread processes on a machine whose load was 20 to 70, so bytes and
repeated work mean more than seconds. Every result was exact. The tester was a model.

## Where copies go

| option | verdict |
| --- | --- |
| Always to the nodes | With 600 workers, each node would receive 200 parts of every checkpoint, and each confirmation would wait for that. Not built. |
| A failure domain that the user names | It needs an option that most would omit, and workers of two providers are rare. Not built. |
| **To the nodes for up to 4 workers per node; otherwise for some checkpoints** | Built. The nodes keep the last such checkpoint beside newer ones. |

Such a checkpoint is due after the shorter of 20 times its estimated cost, and Young's interval for one mass loss an hour, or for the job's observed ones.
With 3 nodes and 9 workers, the replay fell from 73% of the work to 20%, and positions expanded from 1.54 to 1.18 times the total. The number of copies is the same.

What failed: in the simulator, nodes took longer to store 20 workers' parts than the interval, so each checkpoint replaced an unconfirmed one, and none was ever
whole. A pending checkpoint now gets half of the search time if workers outnumber the nodes, and its replacement goes to the workers.

## Which workers join

One of n members saves about 0.6 / n of its lifetime, and its loss costs all of them one outage. `JoinPolicy` measures the outages, and the lifetime of all listed
workers, whether they search or not. A search that is past its peak also compares its remaining time with a worker's tables.

| option | verdict |
| --- | --- |
| A minimum age before a worker joins | Workers with a fixed lifetime would join just before they vanish. Not built. |
| Also dismiss the remaining workers | It saves only their replays, and one early loss would idle them all. Not built. |
| **A limit on the width, from the lifetime over the outage** | Built. At a period of 2 s, recoveries fell from 28 to 4, and bytes per position from 3.5 to 0.96. |

The first version learned an outage only when it had ended, and kept inviting workers while none ended. The first three workers of a job are always used and lost,
so a search whose tables take 2 s per worker cannot do much better than the nodes alone. Once no worker searches, their failures no longer shorten the interval of
the checkpoints, which had made seven instead of two.

The metric now counts at most one machine per 10 s of estimated remaining work. It travels with the periodic share requests, and shares still follow the fastest width.

## Checkpoints while the depths grow

Young's interval grows with a checkpoint's cost. Depths that grow by 9% each can therefore keep it ahead of the time that has passed, which probably explains the replay of
40 depths in [rounds-on-64-machines.md](rounds-on-64-machines.md). A checkpoint is now also due once snapshots have doubled, half of the search is unsaved, and its replay would cost two checkpoints.

A copy also kept a checkpoint's runs in memory until the network had taken them, and compressed them a second time. From 64 MiB on, it now reads the written blocks.
That may be why memory rose from 12.5 to 20.3 GiB after that loss. Neither change was run on separate machines.

## Wipes every 2 s

Wrong guess, also of [REDO-1](bugs/redo-1-routine-checkpoints.md): that a search returns to depth 0 only if two wipes take both copies. It also did so with three
copies. Two of the three restarts that I read came one wipe after a recovery that had lost nothing. Such a recovery found the *pending* checkpoint whole, from its originals, and
made it the confirmed one, which removed its predecessor. It now stays pending.

`wipe-periodically`, with nine nodes on three busy cores for 300 s:

| | restarts at depth 0 | last depth |
| --- | --: | --: |
| Three copies | 1 | 101, after 130 |
| Two copies, and that fix | 1 | 111, after 116 |
| Both | 0 | 119 |

The third copy is made from the third failure of a node on, while failures come within ten repair times. In the simulator, four wipes of two neighbors
each expand 1.7 instead of 3.2 times the positions. Sending the two copies one after the other confirmed no checkpoint between those wipes.

Two smaller causes: a link check waited 1.5 s for a peer that refused connections, and a restarting node that missed an invitation was excluded for seconds.

**Open.** A search barely advances once a recovery takes most of the interval. With three nodes on one core, about 40% of the time goes to checkpoints and repairs,
a quarter to the wiped node's tables, and a tenth to the search. `sliding-piece-2g` has 4 s of tables per node, and each node lives for 6 s.
A search that is killed in its first second starts again: a snapshot would cost every small job a file and a sync, to save less than that second.

## Result

Time over that of the three nodes alone, at b07583ab, in three runs on an otherwise idle 32-core machine. The cases ran side by side on separate cores, and its speed varied by half
between the runs. The nodes alone took 50, 44 and 35 s for `sliding-piece-2g`. They took 14, 10 and 9 s for `sliding-step-2g`, after most other cases had ended, which overstates its ratios.

| case | goal | `sliding-piece-2g` | `sliding-step-2g` |
| --- | --: | --- | --- |
| One of 3 workers replaced every 5 s | 0.9 | 0.95, 0.98, 1.01 | 0.75, 1.03, 0.97 |
| Every 2 s | 1.1 | 1.15, 1.08, 1.01 | 0.99, 1.36, 1.29 |
| The rest after the loss of 9 workers at 70% | 0.6 | 0.48, 0.45, 0.45 | |
| A wipe every 2 s | 3 | | unfinished after 60 s, 4.5, 3.0 |

0.4.1 ran alternately with it, and completed only one of these 18 runs within the timeouts of 25 to 60 s. The figures include the streamed replay, and all other changes since that release.
