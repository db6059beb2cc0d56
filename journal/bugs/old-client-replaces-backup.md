# The client of 0.5.0 replaced a backup by one without jobs

**Found by** a model that tested backups and upgrades on real processes.

**Cause.** It counts a revocation as a deleted job, which disables its check for an emptied cluster.

**Fix.** `GET /v1/records` has revocations only with `include=revocations`. The client omits that parameter if an earlier node refuses it.

**Cost.** Backups by an earlier client lack revocations, as before.

**Test.** `test_records_include_revocations_only_on_request`.
