# Paused searches kept every large job from running

**Found by** a model that tested 0.4.1 before its release.

**Symptom.** After SIGTERM for the driver of a pack with `representation=matrices`, three further such jobs held every machine
and waited for the table budget. All large jobs stayed `queued` on a healthy cluster until one was cancelled.

**Cause.** Only the driver pauses. The other members begin the next round and wait in it, with their plans or label tables
pinned by the member and by its stepper pool. The paused jobs thus waited for machines whose holders waited for their memory.

**Fix.** A paused driver tells its members, 100 ms after the pause and then at doubling intervals of up to 10 s. A member
without a running task destroys its steppers and releases both pins. Each later task takes its own pin.

**Rejected.** No budget for a job with a share: its node would exceed `--memory`. Unpinning after a timeout: a member that
waits for a slow peer could lose its tables at every depth.

**Cost.** One field of `QueryActivity`, which older nodes ignore, and one gather per 10 s for each paused search with several
members. Those members may build their tables again when it resumes.

**Test.** `SharingTest.EveryMemberOfAPausedSearchCanEvictItsPlan`.
