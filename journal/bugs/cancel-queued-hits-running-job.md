# `cancel --state queued` cancelled a running search

**Found by** a model that tested 0.5.0.

**Symptom.** The driver of a large job paused for 1 s, and the command cancelled that job.

**Cause.** The command listed the queued jobs, and cancelled their IDs. A list shows a job as queued whenever its search does not advance: its driver is silent, it recovers, or a job of higher priority has its machines. A job could also start between the two requests.

**Fix.** The command sends `state=queued` with the cancellation. The node then cancels only the jobs whose drivers confirm that they wait for their first machines, and which no node has logged under an earlier driver.
A driver takes each such job out of its queue for 5 s, so it cannot start before the write. The command names a job that stays `queued`, and exits with 1.

**Rejected.** Showing a silent driver's jobs as `running`: that leaves the race, and misleads `--state running`. Letting the driver write the cancellation: a paused driver that has been replaced would cancel its successor's search.

**Cost.** One or two more rounds for that command. A paused search is cancelled by its ID, its tag, or `--state queued,running`.

**Tests.** `QueuedCancellationTest`, and `test_cancellation_of_queued_jobs_spares_the_search_of_a_paused_driver` in `tests/cli/cluster_test.py`.
