# IPv6-only hosts listened on IPv4

**Found by** a model that tested the fixes of 0.4.0 before their release.

**Symptom.** With Debian's line `127.0.1.1 HOSTNAME`, the nodes ran and never formed a cluster.

**Cause.** A node listened only on IPv4 if its own name had any such address, even a loopback one.

**Fix.** Without another IPv4 address, it listens on both families, if the kernel has IPv6.

**Cost.** Such a host also accepts IPv6 connections if its peers use IPv4.

**Test.** `test_node_whose_own_name_is_a_loopback_address_listens_on_both_families` in `tests/cli/connection_test.py`.
