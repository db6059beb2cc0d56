# An older copy of the directory undid a rotation

**Found by** a model that tested the operator's tools after 0.5.0.

**Symptom.** After `rotate token secret`, `add-token` or `restart` from another operator's copy exited with 0, and made the leaked token and secret valid again.

**Cause.** The ssh launcher overwrote the hosts' files unconditionally. The nodes' 401 looked like that after an edit of the token, which `reload` must apply.

**Fix.** A directory appends a digest of each set of its credential files to `credential-history`, and the hosts get that file. A command that copies files first requires each host's last digest
to be in its own history, like a fast-forward.

A model that tried the fix found that `up --id` asked only the stopped node's host, which had missed the rotation. Every host is now asked. The advice to *replace* the history
had also looped between two hosts with different changes; it now says to append.

**Rejected.** A counter: two copies can reach the same count. A digest of the host's actual files: a directory of 0.5.0 has no history, so its first edit would be refused.

**Cost.** One more ssh call per host for each start and each change of credentials. A host that cannot be reached is not checked, and neither is one whose files 0.5.0 has copied.

**Test.** `test_outdated_copy_of_the_directory_does_not_undo_a_rotation`.
