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

**Tests.** `ReplyBudgetTest.UnreadMediumResponsesDoNotDelayPages`.

## Pages and batch submissions waited for each other

**Symptom.** Six stalled downloads of pages delayed a list of one job by 30 s. Without a majority, 12 lists got their 503 in turn.

**Cause.** A reservation lasted while its request waited for something other than memory, a client or a majority, and the queue waited with it.

**Fix.** The queue counts work and unsent bodies separately. Once the bodies leave no room for a whole page, pages get 256 KiB, and
a submission still fits. A request that has queued for 3 s is refused if the node sees no majority. In every queue, and for uploads,
a transfer that blocks others is closed after 5 s without a byte. The list now takes 0.3 s, and the last 503 comes after 6 s.

**Rejected.** A plain deadline would fail batch submissions on a healthy, busy node. Short pages from the queue of small replies would delay
the reading and cancelling of single jobs. Spooling bodies to disk would make replies depend on a disk that can be full or hung.

**Cost.** Pages can take a further quarter of the headroom, as far as the accountant grants it. Stalled downloads of large single replies, such as
images, still delay their like by about 6 s for every few of them.

**Tests.** `tests/http/blocking_client_test.py`, `ReplyBudgetTest.UnreadPagesShortenFurtherPagesAndDelayNoSubmission` and
`RefusesThePagesThatHaveWaitedThroughAnOutage`, and `HttpServerTest.ClosesStalledTransfersEarlyOnlyIfTheyBlockOthers`.

**A fault of that fix.** A model that tested it took a node to 330 of 256 MiB with 80 slow lists. Dozens of short pages ran at once, and each held a first job
of several MB. A short page now counts as a whole one while it is built: `ReplyBudgetTest.AdmitsNoMoreShortPagesThanWholeOnes`. Unread pages of such jobs
can thus fill the queue, and then have the 5 s.
