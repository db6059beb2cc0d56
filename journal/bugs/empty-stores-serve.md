# Empty stores served, and complete jobs got 404

**Found by** models that tested the launcher and the containers of 0.5.0.

**Symptom.** After an address change with a relative `data_dir`, two of three nodes started empty, caught up from the third, which had missed
five jobs, and answered 404. Under systemd or Kubernetes, an empty majority started a second cluster. So did `cluster up` after nodes had run from a copy of the files.

**Cause.** The ssh launcher moved only a directory named `node-ID` to a host's new name. In general, nothing kept empty stores from serving.

**Fix.** The launcher moves any data directory inside the host's directory. A majority of empty stores
[waits for the operator](../bootstrap-permission.md). That also ended the wait of a new cluster for a store that never loads, for which seed 3377 failed.

**Cost.** One command at a first start from read-only files, and after the loss of most stores.

**Tests.** `test_new_addresses_keep_relative_data_directories`, `test_empty_majority_serves_only_after_a_recovery`,
`test_files_of_a_new_cluster_start_it_only_once`, `test_up_does_not_replace_a_node_that_has_run_from_a_copy`,
`install_kubernetes`; `CatchUpTest.EmptyMajority*` and `NewClusterStartsBesideAStoreThatNeverLoads`.
