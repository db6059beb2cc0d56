# `delete` can omit a worker that was moved between jobs (open)

**Found by** a model that tested backups and upgrades on real processes.

**Symptom.** Two jobs are submitted together, and a worker is killed within 0.6 s of its first file. In 3 of 13 trials, `delete` exited with 0 while that worker had the first job's log.

**Cause, by reading.** The worker is moved to the second job and polled before the first has a file. `apply_poll_reply` shrinks its entry, and no poll follows. `spec/external_holders.pml` clears `is_share_sent` and `is_granted` in one step, and so misses it.

**Proposal, not attempted.** Keep a job in the entry until it has ended. There is no test yet, because the reproduction depends on timing.
