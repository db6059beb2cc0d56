# Deleting jobs raised a node's memory

A tester (a model) deleted 130,000 jobs with long names on nodes of 64 MiB, which then took up to 68 MiB. A tombstone added an entry to the index, and the job's name and tag stayed in its bucket's text.

A bucket now rewrites its text once an eighth of it is unused. That copies at most seven bytes per freed byte.

**Test.** `RecordIndexTest.FreesTheNamesOfDeletedJobs`.
