# A node did not start on a disk that its own search logs could have freed

**Found by** a model that tested the operator's procedures.

**Symptom.** A node was killed during a search, another program filled its disk, and the job was cancelled. Every start failed with `database or disk is full`, although `positions/` held 11 MB of that job.

**Cause.** Opening the store runs a checkpoint, which can extend the database. Only a running node removes the files of ended jobs.

**Fix.** If the store does not open for lack of space, the node removes its search logs and tries once more.

**Cost.** It cannot know which jobs have ended, so running searches recompute its part, as after a lost disk. SQLite reports an exceeded quota as an I/O error, which removes nothing.

**Test.** `NodeServerTest.RemovesSearchLogsOnlyIfTheStoreLacksDiskSpaceAtTheStart`.
