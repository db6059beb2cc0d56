# An upgraded worker did not start on a full disk

**Found by** a model that tested the fix for [absent holders](../absent-holders.md), before any release had it.

**Symptom.** With a data directory of 0.5.0 on a full disk, the worker exited before it could remove the position files that filled it.

**Cause.** Its start had to write the new file `directory-id`.

**Fix.** If that write fails, the worker runs without an ID, and its address identifies it until its next start.

**Test.** `DataDirectoryTest.WorkerStartsWithoutADirectoryIdThatItCannotWrite`.
