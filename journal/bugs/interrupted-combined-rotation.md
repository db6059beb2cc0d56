# An interrupted `rotate token certificate` could not be repeated

**Found by** a model that tested backups and upgrades on real processes.

**Cause.** The rotation of the token validated the new key against the old certificate.

**Fix.** `rotate` first installs a staged certificate that matches the key.

**Test.** `test_rotation_that_has_replaced_only_the_key_can_be_repeated`.
