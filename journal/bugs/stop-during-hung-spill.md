# A node whose spill hangs does not exit

**Found by** a model that tested the last fixes.

**Symptom.** The node logs that it stops, but does not exit after SIGTERM (70 s watched) or SIGINT (P51). A second signal ends it.

**Cause.** The exit joined the thread that was blocked in the write.

**Fix.** [Tasks wait for I/O threads](../sequential-spill.md#a-hung-disk), which the exit need not join. If the file thread is blocked for 4 s during the exit, the process ends with status 1.

**Test.** `tests/cli/hung_disk_test.py`.
