# A backup omitted the revocations of 0.5.0

**Found by** a model that tested backups and upgrades on real processes.

**Cause.** They are claim records, which no export has, and nothing converted them.

**Fix.** A node stores each revocation of `client_tokens` again unless it is a tombstone. One that no such file lists stays unconverted.

**Test.** `AdoptedRevocationOfAnEarlierReleaseIsExported`.
