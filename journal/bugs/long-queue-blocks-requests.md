# A long queue made small nodes refuse requests

**Found by** two models that tested 0.4.0.

**Symptom.** After an import of 20,000 unfinished jobs, an upgrade from 0.3.0 with a long queue, or submissions to a larger node, nodes with 64 MiB were healthy but answered lists, exports and the rest of the import with 503.

**Cause.** Every node keeps every unfinished record in memory and charged all of it to its accountant. Only a submission checked the limit, so the queue could take all the memory that requests need.

**Fix.** A node charges the queue only up to a quarter of what its accountant grants. The memory monitor sees the rest, and leaves room for requests. A node that is full nevertheless serves shorter pages.

A large node still accepted a queue that took the small ones to 96 of 64 MiB. Each node now reports its limit to the coordinator, and the heartbeats announce the lowest.

**Cost.** The smallest node limits the queue of the whole cluster.

**Not fixed.** An import is exempt from the limit, and a restart with less memory keeps the queue, so either can take a node beyond `--memory`. That needs a queue of which only a part is in memory.

**Test.** `request_isolation_test`: `test_imported_queue_beyond_the_limit_can_be_listed`; `JobServiceTest.LimitsTheQueueToAQuarterOfTheMemoryOfTheSmallestNode`.
