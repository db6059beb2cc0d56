# No command stops a node whose remote directory was deleted

**Found by** a model that tested the fixes of 0.4.0 before their release.

**Symptom.** The node stays unready, and `down` and `restart` exit with 1. The operator must end the process.

**Cause.** The pid file, which identifies the process, was in that directory, and a node creates only its own data directory again.

**State.** Open; no fix was tried.

**Test.** `known_bug_deleted_host_directory`.
