# The copies of many jobs overflowed a send queue

**Found by** a model that tested 0.4.1 before its release.

**Symptom.** With 9 to 18 large jobs on three 64 MiB nodes, one node was killed. In 4 of 12 runs, the survivors then kept closing
their healthy connection with "the send queue is full", which ended further attempts. One node reached 74 MiB.

**Cause.** Each transfer had its own window of a quarter of the headroom, and a connection can close once its queue exceeds one headroom.
After the kill, all jobs replaced their copies at once. Each closed connection restarted all those transfers.

**Fix.** One `CopySender::Window` per node serves the transfers round-robin. These rules keep them from blocking each other:

- A receiver without an unanswered part always gets one.
- A transfer that waits for the window has no timeout. It fails with the first timeout of a receiver that answers nothing.
- A removed job releases its share at once, and a receiver refuses a part for which it has no transfer, instead of ignoring it.

**Other per-job limits.**

- The budget of bytes that wait to be logged was per job, but a node sets it aside once. All logs of a node now share it.
- The credit window of a link, and the queue behind it, are still per attempt. The machine shares limit how many attempts send at
  once, except during simultaneous recoveries. With 36 jobs and one kill, an instrumented build's longest send queue had 2.5 MB of the
  8 MiB allowed at 64 MiB, and 10 MB of the 29 MiB allowed at 256 MiB.

**Cost.** Concurrent checkpoints can take longer, since a slow receiver gets one part at a time instead of one per job. On a slow disk, one job's
backlog can drop another's output entry, which lengthens a later replay. Neither was measured.

**Tests.** `SearchNodeTest.AllJobsShareOneCopyWindow`, `AllJobsLeaveAStalledReceiverAfterOneTimeout` and `AllJobsShareOneLogQueueBudget` fail
without the fix. The suite's other tests cover the rules above. The original case closed no connection in 12 runs, with peaks of at most 51 MiB.
