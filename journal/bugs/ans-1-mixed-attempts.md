# A replay mixed the entries of two attempts

**Found by** models that tested 0.4.0.

**Symptom.** The driver's minority was cut off, and only the majority converted to matrices. After the partition and one crash, a puzzle of 1.2 billion positions was `complete` and unsolvable, with 1.8 million. Other runs gave a longer `proven_solution`, a wrong histogram, or endless failed attempts.

**Cause.** Both sides kept the search ID, and entries matched by that ID and the step. A replay therefore gave runs of positions to a state of matrices, or the reverse. It verified only the last complete depth, not even that in the two steps after a conversion, and then replaced all expected digests with those of what it had loaded.

**Fix.** Each entry has the hash of its [history](../../docs/recovery.md#histories), which replays, traces and copies compare. A replay [verifies](../../docs/recovery.md#verification) each run that it loads and every role of each step. After a mismatch, the search continues in a new history, so no node's later entries are used again.

The same change closes these leads:

| lead | fix |
| --- | --- |
| The empty snapshots of a finished minority; conversions at other depths or in other orientations | They have other histories. |
| A replay of step 0 chose the first representation again, on a node with other memory. | It keeps the recorded one. |
| An imported job with the ID of another puzzle could resume from that one's snapshots. | A state has a hash of its puzzle and options. |
| The digests of matrices and labels covered only prefixes and sizes. | They cover the payload. |
| Goal runs were not verified at a resumption. | They are, like every role. |
| A snapshot whose sync had failed replaced a durable one. | It is dropped. |
| A limit of the representation in a trace lookup removed the entry as damaged. | The search falls back to positions. |

**What cannot be compared.** Candidates differ between two correct executions, so recomputed ones are compared with what the replay wrote, not with the first execution. Payloads of labels hold per-process state IDs, so two executions are compared by prefixes and sizes.

**Cost.** Wire protocol 5 and segment file 4: an upgrade restarts running searches. Hashing the payloads added 3 to 7% of CPU time on `sliding-step-2g` and `sliding-piece-2g` with matrices and on `parking-slide-2g` with labels (means of two runs on one thread of a heavily loaded machine, whose runs differ by as much).

**Tests.** `DivergedAttemptsTest.ReplayAfterAConversionUsesNoPositionsOfTheOtherSide`, `SearchHistoryTest`, `RecordRunTest`, `TraceLookupTest`, and in `ReplayTest`: `ResumptionVerifiesAnInputThatNoStepHasRead`, `SnapshotWithAWrongRunButValidFileChecksumsIsRemoved` and `SnapshotWhoseSyncFailsDoesNotReplaceADurableOne`. With the engine of 0.4.0, 64 of the first 800 seeds of `simulate_cluster --diverged` fail: 2 with a wrong histogram, 13 with a wrong hardest start, 16 without an end, and 33 with a wrong input that the digests caught. `spec/replay.pml` with `PARTITION` has a counterexample without each rule.
