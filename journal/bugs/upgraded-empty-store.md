# An empty store of 0.3.0 does not count after an upgrade

**Found by** a model that tested upgrades. The bug is open, and costs only availability.

**Symptom.** Node 1 of three had been down since before the first job, and node 2 was down at the upgrade. Nodes 0 and 1 answered 503 until node 2
returned, although their disks were intact (P17, P22).

**Cause.** The migration marks a store of version 1 only if its file is older than its latest job (`may_be_copy` in `job_store_file.cc`). An empty store
has no such job, so it stays unmarked, and one marked store of three is no majority.

**Why it stays.** Version 1 records nothing about catching up. A node whose disk was replaced, and that 0.3.0 then started, has the same empty store.
Marking it would let nodes 0 and 1 answer 404 for a job that only node 2 and the replaced disk had stored.

**Test.** `known_bug_upgraded_empty_store` empties one store of the 0.3.0 fixture. It also checks that the job is served once all nodes are up.
