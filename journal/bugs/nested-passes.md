# `submit` took several passes over silent nodes to give up

**Found by** a model that tested the clients after 0.5.0.

**Symptom and cause.** With five of nine nodes paused, `--timeout 1` took 67 to 115 s. A batch needed one failed *reply* per node, and waited for the silent ones before each.

**Fix.** A pass counts every node that the client has left, with or without a reply.

**Test.** `test_nodes_without_a_reply_count_toward_the_pass_of_failed_entries`.
