# One damaged `identity` kept `cluster up` from starting any host

**Found by** a model that tested the [repair of identities](data-directory-identity.md) before its release.

**Symptom.** After one flipped bit in one host's `identity`, `up` exited with 2 and started nothing. `reload` and `down` skipped that node.

**Cause.** The ssh listing ignored `identity.copy`, and a directory of another cluster on any host ended the whole command.

**Fix.** A node is the cluster's if either file says so. A host with another cluster's node only fails by itself, unless no
host has a store of this cluster.

**Cost.** None.

**Test.** `test_damaged_identity_affects_only_its_host` in `tests/cli/ssh_test.py`.
