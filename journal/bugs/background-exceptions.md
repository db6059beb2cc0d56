# An exception of a background task ends the node

**Found by** a model that read 0.4.0.

**Cause.** Each task catches only the errors that it expects. A reading of every task and every `throw` of the node found two
others that a fault can cause, and none that only an input causes:

- `std::system_error`, if a pool cannot start its first thread at the first job, under a limit on tasks or memory;
- `std::bad_alloc`, if a limit on the address space falls after the start, or with strict overcommit. A limit that exists at
  the start bounds `--memory`.

**Fix.** A node starts one thread of each pool before it serves. Further threads were already optional.

**What remains.** A failed allocation ends the node, as the kernel does without such a limit. Failing only the attempt was
rejected: jobs share tables that grow during a search, and none is written to survive an exception in an update, so a later
attempt could count wrongly. The event thread can also fail at the same moment.

**Cost.** Up to three more idle threads.

**Tests.** `NodeServerTest.SolvesAJobAtTheLimitOnThreads`; `known_bug_failed_allocation` shows the rest.
