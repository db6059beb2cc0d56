# Small lists wait behind other requests

**Found by** a model that tested the clients of 0.4.1 before its release.

**Symptom.** Four stalled downloads of a `solution.svg` of 2.4 MB delay `GET /v1/jobs?limit=1` and a batch of two by 29 s on a node
with 256 MiB. Without a majority, concurrent lists get their 503 two or three at a time, every 3 s.

**Cause.** A page or a batch submission reserves a quarter of the headroom, whatever its response needs. It waited in the queue
of medium replies, which holds two such reservations.

**Fix.** These reservations have their own queue. The queues together can now hold twice the headroom instead of 1.5 times, as
far as the accountant grants it.

**Side effect.** A second model loaded a node of 64 MiB with a search and stalled readers of every kind. After this fix, most large
images got 503 and the node reached 65 MiB. The cause was [uncounted results of batch submissions](waiting-batches-keep-results.md),
more of which now ran. With that bug fixed, five runs had no 503 for an image and at most 51 MiB, so the queue stays.

**Open.** Pages and batch submissions still wait for each other: behind stalled downloads of large pages, and without a majority.
Two changes were considered and not built. A deadline would fail batch submissions on a healthy, busy node. A short page from the
queue of small replies would let lists delay the reading and cancelling of single jobs.

**Tests.** `ReplyBudgetTest.UnreadMediumResponsesDoNotDelayPages`. `known_bug_unread_pages` and `known_bug_queued_list_timeouts`
are expected failures.
