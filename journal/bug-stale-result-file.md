# `render` and `verify` accepted the result of an earlier design

**Found by** a model that tested the unreleased 0.4.1. After a piece was removed, the old moves stayed legal, and the card
printed a false optimum and false counts.

**Cause.** Nothing in a job object identified its puzzle: the ID also hashes a random key.

**Fix.** A complete job has `puzzle_digest`, which both commands compare. It is computed for the reply, so no stored format
changes. A file without it is compared with a bounded search, which covers all of a puzzle of some ten thousand positions.

**Still open.** A file without a digest passes if the versions differ only beyond those depths
(`tests/known_bugs/stale_bare_result.py`). Only a full search could tell, and results of 0.4.0 must stay accepted.

**Cost.** 35 bytes per job, and the bounded search per file without a digest. Relabeling a piece changes the digest.

**Tests.** `StaleResultTest` in `tests/cli/design_output_test.py`.
