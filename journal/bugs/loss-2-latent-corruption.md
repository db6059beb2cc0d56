# One flipped bit per store lost all jobs

**Found by** a model that tested 0.4.0.

**Symptom.** One bit flipped in each store, each in another page, with the modification time unchanged. No node noticed. After one restart, up to all 10,000 jobs were lost, and the nodes were healthy.

**Cause.** Nothing read a store between two starts. One bad page discarded a whole store. Nodes that had done so became ready from each other's empty stores.

**Fix.**

- The store keeps a checksum per page, and scrubs the database and its log.
- A damaged store is salvaged. The salvage searches the raw pages for rows that match their digests, because SQLite reads nothing below a damaged header or tree page, and its recovery extension is not in Debian's library.
- SQLite silently drops a log from its first bad frame. `jobs.db-meta` names the last record written, so a start detects that, and salvages the later frames.
- A node that has set a store aside founds no cluster, and does not become ready from stores that have neither a job nor a mark. `spec/catch_up.pml` (`TOTAL_DAMAGE`) loses the job without either rule.

**Cost.** Each node reads up to 16 MiB per second, from the kernel's cache if the store fits, and keeps 4 bytes per page. Each start reads the database once more. A cluster whose stores are all destroyed waits for its operator.

**Tests.** The `Scrub` and `Salvages` cases of `SqliteRecordStoreTest`; `StoreFaultTest.NodesThatSalvageNoJobStartNoEmptyCluster`; `tests/cli/store_damage_test.py`.
