# SEC-1: one puzzle with a long label aborted every node

**Found by** a model that tested 0.4.0.

**Symptom.** A corridor puzzle of 526 moves whose piece has a label of 130,000 characters aborted each node that drove it, again after every restart.

**Cause.** Each move of a result repeats its label. The record had 68 MB, and nothing bounded it before the `CHECK` on the size of a message.

**Fix.** A grid's labels have at most 64 characters. Stored puzzles keep longer ones. A driver fails a job whose encoded outcome exceeds 16 MiB, and publishes no such `proven_solution`. An import refuses a record above 62 MiB, and a quarantine drops the second outcome if both would exceed that.

**Cost.** Longer labels are refused in every command that reads a puzzle file. A result of about 2 million moves or more fails its job. A node needs about 26 times a result's stored size to answer with it. A smaller one answers 503 and names `--memory`. Failing a result that its driver could not report was tried and reverted: a tester showed that one small node then failed a job for good that the other nodes could report.

**Tests.** `cli_backup` starts the data directories on which 0.4.0 aborted, and checks the label limit. `ResultReuseTest.ResultThatIsTooLargeFailsItsJob`.
