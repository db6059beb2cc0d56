# TOOL-4: batch entries, cancelled progress and reuse

**Found by** two models that tested 0.4.0.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A duplicate key in one entry refused the whole batch. | The body was checked as one value. | Each entry is parsed on its own. |
| A full queue refused every entry. | A batch was admitted whole or not at all. | The admission names the jobs that do not fit, and the others are submitted again. Refusing all entries after the first such job was not enough: some of them exist or reuse a result. |
| Names with the same first 128 bytes were not sorted. | The key had only those bytes. | It has the whole name. A node reads the records whose names its index has truncated, if they can be on the page. |
| Without a majority, a committed result got 503 beside another ID, and each prefix took 3 s. | One read served the whole part; each prefix had its own timeout. | After a failure, committed results are read alone, and further prefixes fail at once. |
| A cancelled job lost its `progress`. | A cancellation without it could have the higher digest. | One with it has a higher generation, and the driver adds it. |
| A result with `hardest_start` or `analyze` was not reused without them. | The lookup needed equal options. | It tries each set of options that has the requested fields. |
| A pack that repeated large results counted as single jobs. | The size of the step decided. | The size of the request decides. |
| The queue limit was 4 MiB of `--memory 64MiB`, not a quarter. | It was a share of what the fixed buffers leave. | It is a quarter of `--memory`. With a full queue of large searches, such a node peaked at 51 MiB. |
| A key of 200 non-ASCII characters, an indented JSON pack and `POST /healthz` got a wrong status. | Bytes were counted; the stated format was tested; public paths were no routes. | Characters are counted; the recognized format is tested; 405. |

**Cost.** Up to six lookups per submission. A reused job can show the counters of a source with a second search, which the checkers now allow for reused jobs.

**Tests.** `request_isolation_test`, `StableListingTest.ListByNameComparesWholeNames`, `RecordIndexTest.SortsTruncatedNamesAmongWholeOnes`, `ResultReuseTest.ReusesAResultWithMoreFieldsWithoutThem` and `StableListingTest.JobThatIsCancelledWhileItsDriverIsPausedKeepsItsProgress`.
