# `cluster restart` failed right after it applied a new secret

**Found by** CI, in `test_restart_applies_replaced_files`.

**Symptom.** With a replaced `secret`, `cluster restart` exited with 3 on a healthy cluster: "the healthy nodes other than 0
are not a majority". On busy cores, 2 of 200 runs did.

**Cause.** The command first makes the nodes reload their credentials. A new secret closes their connections, and the command
probed their health once, before they had reconnected.

**Fix.** While the other running nodes are a majority, the command waits up to 15 s for them to be healthy.

**Cost.** If they run but stay unhealthy, the error takes 15 s.

**Test.** `test_restart_waits_for_a_reconnecting_node` in `tests/cli/credentials_test.py`.
