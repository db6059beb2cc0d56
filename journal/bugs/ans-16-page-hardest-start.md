# The page swapped cars of a hardest start

**Found by** a model that tested 0.4.0.

**Symptom.** Identical vertical cars changed columns in the hardest start that the page showed, downloaded and edited.

**Cause.** The page gave the cells of `position` to the pieces in order, but `position` ascends within a class.

**Fix.** It takes each piece's cell from the `start` grid.

**Cost.** None.

**Tests.** `test_hardest_start_keeps_each_car_in_its_column` in `tests/page/board_test.py`.
