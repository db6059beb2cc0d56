# Small nodes leave a search after repeated kills on an overloaded machine

**Found by** a model that read a failure of `faults_large_kill-periodically_positions` at a load average of 120 to 180. **Open;** the cause is unknown.

**Symptom.** With `--memory 64MiB`, attempts ended with "one task needs more than the 23 MiB that --memory leaves for it". Healthy nodes then left the search, and the job missed the test's timeout.

The program before the fixes of recovery did the same beside it. With free cores, both take 100 s and pass.
