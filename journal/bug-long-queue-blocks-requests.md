# A long queue made small nodes refuse requests

**Found by** two models that tested 0.4.0.

**Symptom.** After an import of 20,000 unfinished jobs, an upgrade from 0.3.0 with a long queue, or submissions to a larger node, nodes with 64 MiB were healthy but answered lists, exports and the rest of the import with 503.

**Cause.** Every node keeps every unfinished record in memory and charged all of it to its accountant. Only a submission checked the limit, so the queue could take all the memory that requests need.

**Fix.** A node charges the queue only up to its own limit. The memory monitor sees the rest, and leaves room for requests. A node that is full nevertheless serves shorter pages.

**Not fixed.** Such a queue still takes a small node beyond `--memory`. That needs a queue of which only a part is in memory.

**Test.** `request_isolation_test`: `test_imported_queue_beyond_the_limit_can_be_listed`.
