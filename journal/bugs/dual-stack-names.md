# Commands failed for host names with an AAAA record

**Found by** a model that tested the fixes of 0.4.0 before their release.

**Symptom.** Without an IPv6 route, `cluster restart` stopped after node 0. If IPv6 was dropped, no command reached a node.

**Cause.** The client tried all addresses under one timeout, in the resolver's order, and reported the last error. Only a
refusal confirms a stop.

**Fix.** IPv4 comes first, as in a node's listener, each family has its own timeout, and the first family's error is reported.

**Cost.** If IPv6 is dropped, finding that a node is down takes 2 s.

**Test.** `test_commands_need_no_ipv6_for_a_name_with_both_families` in `tests/cli/connection_test.py`.
