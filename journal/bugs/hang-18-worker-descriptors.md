# HANG-18: workers exhausted a node's descriptors

**Found by** a model that tested 0.4.0.

**Symptom.** With more workers than its limit on open files, a node accepted no HTTP connection.

**Cause.** Only HTTP connections had a share of the limit. Nothing bounded the connections of workers.

**Fix.** `compute_descriptor_budget` divides the limit. The network keeps to its share: a new connection replaces that of an
unlisted worker, or else an unidentified one, or else that of a listed worker, and never that of a node. The coordinator lists only as many
workers as fit, so that the members of a search keep their connections.

A review found two related faults. A flood of connections evicted a peer's handshake; now the address with the most
unidentified connections loses one. A thread that could not start ended the node; now the pool's other threads run its task.

**Failed attempt.** A node with a lower limit than the coordinator's first closed the connections of listed workers to keep
descriptors for absent clients, which caused recoveries. It now does so only for its last 64 descriptors.

**Cost.** A low limit on open files admits fewer workers: about 350 at 1,024.

**Tests.** `test_workers_beyond_the_descriptor_limit_are_not_admitted` of `tests/cli/connection_test.py`,
`TcpNetworkTest.WorkersStayWithinTheSocketLimitAndDisplaceNoNode`, `TcpNetworkTest.FloodFromAnotherAddressDoesNotEvictAHandshake` and
`ThreadPoolTest.ExistingThreadRunsTheWorkIfNoOtherCanStart`.
