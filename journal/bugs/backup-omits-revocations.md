# A restore made a revoked token valid again

**Found by** a model that read the operator's tools; reproduced on three processes.

**Symptom.** All stores were lost, and the only `client_tokens` predated a revocation. After `bootstrap` and `import`, that token had its jobs again.

**Cause.** A revocation had the form of a claim record, which no export has.

**Fix.** It is a tombstone without a submission time, so the backup's format stays. `export` and `import` do not count it as a job.

**Cost.** `neroli_job_records` counts two records for each. With such an old file, the token is valid between the bootstrap and the import, because nothing there knows better.

**Test.** `test_backup_restores_a_revocation_beside_an_old_token_file`.
