# An old `cluster.toml` failed at random after a large shrink

**Found by** a model that tested the operator's tools of 0.5.0.

**Symptom and cause.** After a shrink from 48 to 3 nodes, a fifth of the commands exited with 3. A pass tries 20 random nodes in turn, which assumes that most exist.

**Fix.** After a pass without a node's reply, both clients probe all addresses at once, 128 at a time, and continue with one that answers.

**Cost.** A cluster of 500 silent nodes is reported about 10 s later.

**Tests.** `test_one_remaining_node_of_hundreds_is_found` and `test_finds_one_remaining_node_of_hundreds`.
