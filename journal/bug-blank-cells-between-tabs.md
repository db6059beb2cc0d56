# Blank cells of a tab-separated grid vanish

**Found by** a model that tested 0.4.1 before its release. The bug is open, and 0.4.0 has it too.

**Symptom.** If every row has equally many blank cells, the grid is read without them, and no error appears.

**Cause.** A run of whitespace counts as one separator.

**Test.** `known_bug_blank_grid_cells`, an expected failure. No fix has been tried.
