# Independent check of the last changes before 5f97a02

These changes had only their authors' tests. The checker was a model that had written none of them. It found no wrong answer, and one breach of
`MEMORY_LIMIT` that is older than they are. Real processes ran once per case, on three busy cores.

## Can a faulty disk fail a job through mismatches?

Commit 9a2b511 fails a job after 8 mismatches without progress, which only faults beyond the model may cause. The suspicion was that a node's damaged
position files become mismatches, since `AttemptMember::end_round` turns every corruption into one, and a mismatch excludes no node. That guess was wrong:

- `end_round` reads no file. It compares digests of data that tasks have read, and each read first verifies a checksum. That of a file of the running process
  is in memory, so old bytes fail it too. An adopted file has it in a footer with a checksum of its own, and an old entry is valid for its history ID.
- `TraceQueryRunner` reads files only through `find_trace_keys`, which catches each error and leaves the entry's intervals unsearched. The query then goes to
  the other nodes, and ends as a read error or as a lost entry.

`FaultyDiskTest` keeps corrupting, truncating, damaging or rolling back the files of a driver or a member for 36 s, and ends an attempt every 3 s. With positions and
matrices, in memory and spilled, all of 640 runs were exact and had no mismatch. The suite keeps 32 of them.

## Attacks

| change | method | outcome |
| --- | --- | --- |
| Goal depth, 1a9a9ed | 997 open boards and lots with goals from up to 3 random slides, against release 0.4.1: exhaustive, `auto`, and on 3 nodes | The 989 that it solved within 300,000 positions are equal, and 902 generated fewer successors. 600 simulated crashes around a pending goal, 99 of them with a recovery, kept the canonical solution. |
| Generators of groups | A new generator of puzzles with `carry` or `push`, disconnected carriers, masks, stops, thin walls, gates and boards of up to 32×32, against the reference | 3,153 are equal, with 12.9 million positions. 2,512 with goals also with `--solution-only` and `--method bounded`. 258 solutions move a group. The 846 that the reference did not solve in 0.25 s were dropped. |
| Planning of the lookahead, f99f489 | `SealedLookaheadPlanTest` counts the calls of `create_step_tasks` | One per sealed slot, against 128 before that commit. Each prefix is in one task. |
| `Discard`, 2b307f5 | Reading only | Another driver's or an older call is ignored. One that is delayed past a restart of its sender, or reaches a node with only copies, can remove a newer log. That equals a lost disk. |
| Disconnect poll, 4e80866 | A node's CPU time after each way to end a TLS connection | A close, a reset, a half-close, and a close behind an alert or a pipelined request stop the attempt within 0.5 s. A pipelined request alone does not, and gets its reply. An alert without a FIN goes unnoticed, and the attempt runs to its end. |
| Digests of a cut, 5713808 | Reading, and the runs of matrices above, which cut their steps | Exact. Its comparison needed the cuts of all members, so the loss of one could hide a wrong input. Commit 408ea72 had already closed that. |
| Plain records on loopback | 8 searches of matrices of 30 to 150 million positions on 3 processes, with 20 kills, of which a random half also deleted `positions/` | All exact, with one recovery per kill. |

## Memory of an analysis

A removal is an ordinary search, so it spills. The 38 GB of [design-check.md](design-check.md) were probably within the default limit of that large machine. Its time is still unbounded.

| input, with `--analyze` and `--max-seconds` | `--memory`, MiB | peak RSS, MiB |
| --- | --- | --- |
| 12 jammed trays, of which 10 reached the time limit | 64, 256, 1,024 | 57, 198, 736 |
| 474 random puzzles with groups | 128 | 47 |
| 3 jammed designs of 224 distinct pieces on 32×32 cells | 64, 256 | **68**, 197 |

The breach needs no analysis. Six plain searches of such designs took 76 to 89 of 64 MiB, 84 of 80 MiB and 121 of 128 MiB, and one took 55 of 64. Release 0.4.1
took 67 of 64 MiB for four under `slide`. heaptrack shows the cause: a `PositionSpace` is not charged to the accountant, and has 1.3 MB of layout for such a board, and under
`push` 4 MB of `GroupTables` more. Admission grants the first four searches and those that pass the queue whatever their memory.

`cli_limits`, which has three such searches, once reached 66 MiB at a load average of 100. Over 180 runs it peaked at 54 to 62 MiB, and with three
spinning processes per core at up to 64; 0.4.1 reached 63 when it ran longer. Checking the memory every 5 to 10 ms near a small limit saved 3 MiB on idle cores, but
nothing on starved ones, so it was dropped.

| option | why it was not built |
| --- | --- |
| Share the anchors of alike classes in `GroupTables` | It adds a lookup to the generator's inner loop, and `slide` exceeds the limit without those tables. |
| Charge the space | `MemoryMonitor` already charges unexplained memory and evicts runs for it, which does not suffice. |
| Admit searches by the size of their space | This is the fix. The scheduler knows only a record's size, and a small job must still pass large ones. |

It is open, as `known_bug_position_space_memory`.

A removal that exceeded `max_seconds` reported "the search needs more than max_seconds=8" beside "1 positions so far". The error now names the piece.

## Changed tests

| test | verdict |
| --- | --- |
| `representation_check.cc`, 3757d62 | As strict: the same puzzles, limits and instruction sets for each seed, and 208 new cases. The manual `simulate_cluster --rules` gives three of five seeds to the new check, so its older ones need 2.5 times as many seeds. |
| `result_reuse_test.cc` | Stricter. The old fixture has no solution count, and so is rightly not reused. A new test keeps that fixture and asserts so. |
| `spec/step_life.pml` | Rightly removed: it modeled a design that was not built. Watermarks are in `depth_termination.pml`, and cuts in `seed_snapshot.pml`, each with a failing variant. |
| The tray of `cli_generate`, 2ea7f65 | As strict: the kill hits the lots, which are unchanged. The small box still yields four cards, with a wall, a gate, a thin wall and different subsets of the pieces. |

## Switches that are off by default

Only five fields of `SearchTuning` are, all of them overrides for tests, and their comment now says so. No constant disables a mechanism. The two environment
variables that `src/` reads name the configuration file and mark a launched node. `shrinks_sent_records` follows from the addresses.

## The last changes before 0.5.0

Another model that had written none of them read these commits. Each case ran once, on loopback or in the simulator. None lost a job or gave a wrong answer.

| change | method | verdict |
| --- | --- | --- |
| The joint `cluster.toml`, dce06c37 | Moves with an old node down, and after kills of the command in `joining` and `leaving`. With `--no-launch`, a stop in `joint`, and then one old node dead, one restarted and one paused for 5 s. | Each finished and kept its job. Ssh and Kubernetes were not run. By reading, one stale file beside a node that has not yet learned of `joint` gives a needless exit status 3, which a repetition clears. |
| Its tests | Reading | As strict. `ResizeFaultTest` gives the joint file to the smallest majority, and now also loses disks of removed nodes. `resize_services_test.py` only gains steps and assertions. |
| The note of a resize, f06f8ed9 and e328ff86 | After a resize: a new cluster in the same directory and on the same ports, `solve --nodes 3`, and a copy of the directory from `cluster init` | The first two work. **The copy, which has the same nonce and secret, cannot start a new cluster while the host keeps the note.** That is the design, but `cluster up` only reports "catching up" (stopped after 70 s), and the log advises removing a line that the file lacks. The warning before it now names the remedy. |
| The history checker, 6f3618f5 | Reading, and its 37 tests | Only stricter. An isolation's start is taken after the links are cut, and is compared with the start of the first delete request, so no legal history fails. |
| Stragglers, e4e635ae | Reading, and the tests | It affects only speed. The changed assertion follows the new rule, and pins both sides of the threshold. After one spill, a member that lacks processor time stays unless its threads are 4 times slower. |
| The wait for a silent node, b20b7cd4 | Seven simulated nodes with full disks lose one for good. In six more runs, one of the others stops 1 s into the wait. | All exact. The wait took 6.7 s, and ends once per driver: a new driver starts it again (9.0 s), so the 60 s of `LIVENESS` allow for only one change of driver at the maximum of 30 s. **A stop does not end the wait**: the stops took 27 to 36 s, with the replay's `handover_timeout`. The node's timer still ends a stop after 60 s, possibly before its evacuation. A node that has long been absent also causes the wait. A stop now ends it, and the maximum is 15 s. |
| Addresses in the hello, 3ac0ce0a | Reading, and the tests of frames | Sound. The search for the space starts behind the fixed fields, so it also rejects a short hello. Only `/v1/cluster` uses the addresses. |
| `tcp_network_test.cc`, 2f59feb4 | Reading | Justified: `docs/wire-protocol.md` accepts an unknown sender, and the new assertion rejects a wrong receiver. That file does not assert the acceptance. |
