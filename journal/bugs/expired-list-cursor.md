# `jobs` stops when its cursor expires

**Found by** a model that tested 0.4.1 before its release.

**Symptom.** `jobs --sort optimal_moves --limit 0` behind a pager exits with 2 after a part of the list.

**Cause.** The snapshot of the list is only in memory. A restart of all nodes or hundreds of other lists remove it, and it cannot
be rebuilt once the jobs have changed.

**Open.** A client that lists again and skips the printed jobs would silently print jobs out of order. One that reads all pages
first needs memory or disk for all jobs, and only shortens the interval. The error says to read the list again.

**Tests.** `known_bug_expired_list_cursor` is an expected failure.
