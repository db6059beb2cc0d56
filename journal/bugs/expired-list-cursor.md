# `jobs` stops when its cursor expires

**Found by** a model that tested 0.4.1 before its release.

**Symptom.** `jobs --sort optimal_moves --limit 0` behind a pager exits with 2 after a part of the list.

**Cause.** The snapshot of the list is only in memory. A restart of all nodes or hundreds of other lists remove it, and it cannot
be rebuilt once the jobs have changed.

**Fix.** The command line and the Python client list again, and skip the jobs that they have returned. Only jobs that were submitted or
completed during the list can then be out of order, as those that completed already were.

**Rejected.** A client that reads all pages first needs memory for all jobs, and only shortens the interval. Snapshots on disk would be evicted too.

**Cost.** About 150 bytes per listed job in the client, for these two orders. Other HTTP clients still get the documented 400.

**Test.** `test_sorted_lists_have_each_job_once_although_their_cursors_expire` in `tests/install/python_client_test.py`.
