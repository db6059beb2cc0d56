# `cli_store_damage` sometimes waited for a salvage that was not needed

**Found by** a model that ran `scripts/test` of 0.5.0 in a fresh clone.

**Symptom.** In `test_idle_nodes_find_and_repair_a_flipped_bit`, node 2 never logged `salvaged`. The suspicion was that the scrub can miss damage.

**Cause.** It does not. A node that stops before it has the last job's result fetches it after the restart, so its log has a later version of the table's last page.
The test flipped a bit in the database's outdated version. The scrub reported `page 13 fails its checksum` within 250 ms, and the reload wrote the log's version over it.
Stopping node 2 before the last job reproduced that in two of four runs; in the others, the record went to a new page.

**Fix.** The test was wrong. It now restarts the nodes until all databases have equal records, and then requires the salvage on every node, as before.
