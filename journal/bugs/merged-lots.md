# Two grids without a common label were solved as one

**Found by** a model that tested the unreleased 0.4.1. With `--kind parking --target`, two 4×4 lots became one of 8×4.
Two sliding grids merged without any option.

**Cause.** The reader took a repeated label as the only sign of a pack. Any blocks that formed one grid of connected pieces were that grid.

**Fix.** If two blocks can each be a puzzle, the error names the line and `--format grid`. A square lot, a grid in one frame,
and blocks of unequal height that a piece joins keep their reading.

**Cost.** 0.4.0 read such a file as one grid. It now needs `--format grid`, or no blank line.

**Tests.** `DoesNotMergeTheGridsOfAPack` and `ReadsOneGridWhoseBlocksCannotBeAPack` in `ambiguous_input_test.cc`.
