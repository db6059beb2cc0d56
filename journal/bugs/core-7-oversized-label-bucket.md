# One legal parking lot aborted every node in turn

**Found by** a model that tested 0.4.0.

**Symptom.** A lot whose top rows are gridlocked made each driver abort on a message of 254 MB. On one small node, the
job failed for lack of disk space although the disk was free.

**Cause.** A bucket was the first 43% of the rows' nominal key bits. If those rows never move, all labels share one
bucket, and a bucket is one record, which is sent in one message. An oversized task counted as a full disk, so `auto`
did not fall back.

**Fix.** The prefix counts only the bits that vary in a pseudorandom walk. A record beyond 60 MiB, or a bucket beyond
the memory, is a limit of the representation, so `auto` starts again with positions. Parcels that together exceed a
message are sent in several frames.

**Cost.** The walk takes about a millisecond for a large lot. A lot whose buckets are still too large loses the speed
of labels.

**Tests.** `LabelChoiceTest`, `RoundExchangeTest` and `RecordRunTest.RefusesARecordThatFitsInNoMessage`.
