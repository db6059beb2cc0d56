# An abandoned resize marked another cluster's nodes as removed

**Found by** a model that tested the launcher of 0.5.0.

**Symptom.** A cluster grew onto hosts whose `data_dir` belonged to another cluster. The new nodes refused it. Going back to the previous list wrote
`removed` there, so the other cluster did not start again, and the command said to delete those directories.

**Cause.** Both launchers marked any directory at the path. The script that frees space before a copy over ssh removed position files without that check too.

**Fix.** Each of these writes, and a removed node's own, first reads the directory's `identity`. A host's directory with another cluster's marker `used-*` gets no
files either, which used to replace those of a stopped cluster whose data directories were elsewhere. The advice names the cluster ID to look for.

**Cost.** A stopped node whose two identity files are both damaged gets no marker.

**Tests.** `test_abandoned_resize_leaves_the_directory_of_another_cluster`, for both launchers, and `test_second_cluster_does_not_stop_nodes_whose_data_is_elsewhere`.
