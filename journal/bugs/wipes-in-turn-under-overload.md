# Wipes in turn on overloaded cores, and matrices at 64 MiB

The first is open, and [spilled tables](../table-spill.md) address the second. The tester was a model.

## `wipe-in-turn` restarts at depth 0

The scenario broke `RESUMPTION` once, on an overloaded machine. For 10 s before the loss, no attempt had restored its input between
two wipes. The checkpoint of depth 94 outlived eight wipes, and not the ninth. The logs do not record copies, so the cause
is inferred: the lost copies were not replaced within the 2.7 s between two wipes.

To compare versions, all three nodes ran on one core, which four busy loops joined after about 30 s. Each run was ended after 85 to 100 s.

| program | runs that restarted at depth 0 |
| --- | --- |
| 0.4.1 | 6 of 16 |
| Three builds from before snapshots freed their runs early | 5 of 11 |
| 0.5.0 | 7 of 12 |

So 0.4.1 has the same limit. These samples neither show nor exclude a moderate increase. The first five runs of 0.4.1 all passed, which
wrongly suggested a regression. With three cores, `wipe-in-turn` and `kill-in-turn` passed once each.

## Forced matrices with little memory

A random 25×3 tray of single cells has 1.8 million positions. `--representation matrices` took 3 s of processor time on one node
with ample memory, 9 s on five nodes with 512 MiB, and 134 s on five with 64 MiB, with the same counts. One node with 64 MiB had not
finished after 40 s. The likely cause is that most tables are built again at every depth; no profile was taken.
