# A start removed the user's files in `positions/`

**Found by** a model that tested 0.4.0.

**Symptom.** A node or worker whose data directory already had a subdirectory `positions/` removed every file in it.

**Cause.** `read_log_files` removed each file without a readable entry, whatever its name.

**Fix.** The engine reads and removes only files whose names start with a job ID and a hyphen, as those of every release do.

**Cost.** None.

**Test.** `SearchLogTest.StartRemovesOnlyUnreadableFilesThatAreNamedAfterAJob`.
