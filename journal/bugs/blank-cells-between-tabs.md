# Blank cells of a tab-separated grid vanish

**Found by** a model that tested 0.4.1 before its release. 0.4.0 has it too.

**Symptom.** If every row has equally many blank cells, the grid is read without them, and no error appears.

**Cause.** A run of whitespace counts as one separator.

**Fix.** A bare grid whose cells are separated by tabs is also read as a spreadsheet, with its blank cells and its inner lines of tabs. If that
differs and splits no piece, the grid is an error with the line's number, and `--format grid` ignores the blanks. A blank column before the exit
marker counts if it makes the lot square. Rows of unequal numbers of tabs with a label of four or more characters are alignment, unless an
extra tab follows the longest label, which another model found to be still misread (`TakesNoExtraTabAfterTheLongestLabelForAlignment`).

**Undone.** The first fix refused every extra tab, also in TOML and JSON, and without an override. A model that tested it found valid aligned grids
among those, and that a row of tabs was still dropped. Native grids are read as in 0.4.0 again: their manual defines tokens, and `.` as the empty cell.

**Limit.** Trailing whitespace and blank lines around a grid stay ignored, as 0.4.0 documents. So the blank last column of a grid without a marker is no part of it.

**Cost.** An aligned bare grid without a horizontal piece can need `--format grid`.

**Tests.** `RejectsBlankCellsBetweenTabs`, `ReadsAGridThatIsAlignedWithTabs` and `RejectsABlankRowOrLastColumnOfTabs` in `ambiguous_input_test.cc`.
