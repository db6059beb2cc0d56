# An import undoes a deletion if 0.5.0 started the emptied majority (open)

**Found by** a model that tested backups and upgrades on real processes.

**Symptom.** Under 0.5.0, a job is deleted, and two nodes lose their disks and start empty while the third is down. After their upgrade and the import of an older backup, the third returns and loses its tombstone (2 of 2 trials).

**Cause.** 0.5.0 writes no `kStoreLossRecordId`, so the imported job lacks `follows_store_loss`.

No fix was attempted, and there is no test yet.
