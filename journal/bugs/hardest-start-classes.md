# The masks of a hardest start merged distinct pieces

**Found by** a model that tested the unreleased 0.4.1. The hardest start had fewer positions than its design.

**Cause.** A mask that closes only gates distinguishes a piece without changing its moves. The masks for a
[covered gate](ans-8-covered-gate.md) state only the moves, so both pieces got the same one.

**Fix.** If two classes have equal rules, `hardest_start` also has `interchangeable`, with one list for each class.
Variants and the page already wrote such keys.

**Rejected.** Masks alone: if the only gate is covered, no cell is left in which they could differ.

**Cost.** None.

**Test.** `test_masks_merge_no_distinct_pieces` in `tests/cli/design_output_test.py`.
