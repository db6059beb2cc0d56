# A planned stop of the only node loses the search since its last snapshot

**Found by** a model that tested `cluster restart` on one node. The bug is open.

**Symptom.** A search that was under 20 s old started again at depth 0, from 29% and 58% of its positions. No result was wrong.

**Cause.** A sole member writes a snapshot every `solo_snapshot_interval` (20 s). A stop without a successor does not wait, and writes none.

**Not attempted.** A snapshot at SIGTERM needs a new kind of wait, for the end of the step and for the disk. The manual promises that a stop of all nodes does not wait.

**Test.** `known_bug_single_node_stop` is an expected failure.
