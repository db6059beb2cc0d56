# A store that is newer than its jobs does not count after an upgrade

**Found by** a model that tested the [detection of earlier copies](loss-8-old-disks.md#a-copy-from-before-the-upgrade), which causes it. The bug is open, and costs only availability.

**Symptom.** A disk was replaced after the latest job, or the cluster was filled by `import`. After an upgrade with one of three nodes down, the other two answered 503 until it started.

**Cause.** `may_be_copy` takes a database that was created after its latest job for a copy.

**Why it stays.** Without that rule, a restored copy answers 404 for a complete job. Both files are created after their latest job and then written, and the earlier formats record no time of a write. A modification time well after the birth time proves nothing: a copy gets one from a slow transfer, from `touch` or from a start of the earlier release.

**Test.** `known_bug_upgraded_new_store`.
