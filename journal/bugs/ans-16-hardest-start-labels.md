# ANS-16: a lot's hardest start moved cars between columns

**Found by** a model that tested 0.4.0. The board of the hardest start had no row in the hints.

**Cause.** A position lists identical pieces row by row, and the grid gave them their labels in that order. Vertical cars
change that order as they move.

**Fix.** The grid uses `assign_labels`, as the hints do.

**Cost.** None.

**Test.** `test_cars_stay_in_their_columns` in `tests/cli/design_output_test.py`.
