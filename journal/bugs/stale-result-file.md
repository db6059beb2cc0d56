# `render` and `verify` accepted the result of an earlier design

**Found by** a model that tested the unreleased 0.4.1. After a piece was removed, the old moves stayed legal, and the card
printed a false optimum and false counts.

**Cause.** Nothing in a job object identified its puzzle: the ID also hashes a random key.

**Fix.** A complete job has `puzzle_digest`, which both commands compare. It is computed for the reply, so no stored format
changes. A file without it is compared with a local search of up to 20 million positions. Beyond that, `verify` names the
figures that it has not checked, and `render` solves the puzzle again.

**Failed attempt.** A search of only the first 500,000 moves accepted versions that differ at greater depths, and neither
command said so. A later version searched only 100,000 positions if the stated counts were too large to confirm; a model that
tested it found that a stale "unsolvable" passed. The stated counts no longer limit the search.

**Rejected.** A complete search in `verify`. In 0.4.0 it was documented not to search, and it would take hours for the largest jobs.

**Cost.** 35 bytes per job. Without a digest, `verify` takes up to some seconds, and `render` as long as `solve`. Relabeling a piece changes the digest.

**Tests.** `StaleResultTest` in `tests/cli/design_output_test.py`, and `ResultComparisonTest`.
