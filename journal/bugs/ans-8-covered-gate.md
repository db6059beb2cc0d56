# ANS-8: the hardest start lost a covered gate

**Found by** a model that tested 0.4.0. The stated hardest start needed 61 moves, and its grid 17.

**Cause.** A grid has one symbol per cell, so a piece hides the gate below it, and the grid then describes floor.

**Fix.** If a piece covers a gate, `hardest_start` also has `allowed` masks, which keep the other pieces off that cell.
The text output prints them as TOML. A table has no room for masks, so its board is empty.

**Rejected.** The hardest position that covers no gate is not the hardest. A symbol for a piece on a gate would be a new format.

**Cost.** A client that reads only `start` still gets the grid without the gate: no grid can show it. The script that
found the bug does that, so a copy that also applies `allowed` replaces it.

**Test.** `test_masks_keep_a_covered_gate` in `tests/cli/design_output_test.py`.
