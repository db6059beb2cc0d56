# SEC-1: one puzzle with a long label aborted every node

**Found by** a model that tested 0.4.0.

**Symptom.** A corridor puzzle of 526 moves whose piece has a label of 130,000 characters aborted each node that drove it, again after every restart.

**Cause.** Each move of a result repeats its label. The record had 68 MB, and nothing bounded it before the `CHECK` on the size of a message.

**Fix.** A grid's labels have at most 64 characters. Stored puzzles keep longer ones. A driver fails a job whose encoded outcome exceeds 16 MiB, and publishes no such `proven_solution`. A quarantine drops the second outcome if both would exceed 62 MiB.

**Cost.** Longer labels are refused in every command that reads a puzzle file. A result of about 2 million moves or more fails its job. Failing a result that its driver could not report was tried and reverted: a tester showed that one small node then failed a job for good that the other nodes could report.

**Results that exceeded a node or a message.** Testing models found two rests.

| symptom | cause | fix |
| --- | --- | --- |
| A node with 128 MiB answered 503 for a result of 2 MB, and `solve` gave up its pack after 2 minutes. | The estimate was 26 times the stored size, which suits short labels only, and the encoder copied the solution three times more than it had to. The client took the 503 for an outage. | The estimate counts the moves. One such request at a time may use 20 MiB of the memory for fixed buffers. Beyond that, the error is `insufficient_memory`; it fails only its entry, and the client asks each node once. |
| `import` left out a result above 62 MiB. A single node of 0.4.0 stores and exports one, and three nodes do up to 64 MiB. | Such a record may not fit into a message. | The importing node stores each label once, and an export expands it again. An import refuses the short form, because it reserves memory by the size of its text. The limit is now 500 MiB. |

A node with 64 MiB then returned about 30,000 moves with the longest labels; see [long solutions](long-solution-memory.md).

**Tests.** `request_isolation_test` reads and reuses such a result, and `cli_failover` checks the client. `cli_backup` restores a result of 65 MiB. `cli_backup` starts the data directories on which 0.4.0 aborted, and checks the label limit. `ResultReuseTest.ResultThatIsTooLargeFailsItsJob`.
