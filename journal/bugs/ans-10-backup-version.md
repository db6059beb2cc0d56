# ANS-10: 0.3.0 misread a backup of 0.4.0

**Found by** a model that tested 0.4.0.

**Symptom.** 0.3.0 imported the backup, and completed new jobs with 0 positions. Its own backup was then refused whole.

**Cause.** Solution records and `solution_only` came without a new backup version. 0.3.0 took such a record for a full result and reused it.

**Fix.** `export` writes version 2, which 0.3.0 and 0.4.0 refuse. A record with `solution_only` has version 2 as well, because a tester showed that `/v1/records` bypasses the file. `import` reads both versions, and names an invalid record without giving up on the others. No result of an earlier release is reused.

**Cost.** A backup cannot go back to 0.4.0.

**Tests.** `cli_backup` imports a backup of 0.4.0, and one that 0.3.0 wrote after this bug. `cli_upgrade` imports a backup of 0.3.0.
