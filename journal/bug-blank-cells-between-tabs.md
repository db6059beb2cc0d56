# Blank cells of a tab-separated grid vanish

**Found by** a model that tested 0.4.1 before its release. 0.4.0 has it too.

**Symptom.** If every row has equally many blank cells, the grid is read without them, and no error appears.

**Cause.** A run of whitespace counts as one separator.

**Fix.** In a bare or native grid whose cells are separated by tabs, several tabs between two cells, or more leading tabs than in another
row, are an error with the line's number. Common indentation and trailing whitespace stay ignored, as documented, so a wholly blank
outer row or column is no part of the grid.

**Cost.** A grid that is aligned with several tabs between its cells is refused.

**Test.** `RejectsBlankCellsBetweenTabs` in `ambiguous_input_test.cc`.
