# An imported queue exceeds `--memory`

**Found by** a testing model.

**Symptom.** A node with 64 MiB that imports 50,000 unfinished jobs takes 66 to 78 MiB: `known_bug_queue_memory`.

**Cause.** A submission gets 429 once the queue takes a quarter of the memory, but an import must accept every job. Every node holds the
record of every unfinished job. At the peak of a heap profile, those records took 19 MB, their entries in the scheduler, the queue and the
assignments 11 MB, and the copies in messages 5 MB.

**Not fixed.** Removing copies from the messages did not change the range: each record is already held once. Refusing the import would
leave a backup unrestorable until its jobs have ended. A fix must keep only the head of the queue in memory. Admission, handovers and
reassignments all rely on a synchronous lookup of a record that may not be stored yet, so each would need a new asynchronous path.
That was not attempted.
