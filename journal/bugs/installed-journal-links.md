# The installed manual linked to a journal that was not installed

**Found by** a model that tested 0.4.0.

**Cause.** The package had only `docs/`.

**Fix.** It also has `journal/`.

**Cost.** Under 1 MB.

**Test.** `tests/install/install_test.py` follows the manual's links.
