# A line break in a CSV header hid the header

**Found by** a model that tested 0.4.1 before its release.

**Symptom.** A file with the header `name,"Optimal` and, on the next line, `moves",board` was refused.

**Cause.** The header was searched line by line.

**Fix.** If no single line is a header, the first record of several lines that is one becomes one line.

**Regressions.** A model that tested the fix found that stray quotes could merge a row into the header, and that a column name with a
line break was unknown. Such a row is an error now, and names are compared without line breaks.

**Tests.** `ReadsALineBreakInTheHeaderBeforeTheKeyColumn`, `RejectsARowInsideQuotesOfTheHeader` and
`MatchesAColumnNameWithALineBreak` in `ambiguous_input_test.cc`.

**Regression.** The check for a row inside the header refused a column name whose second line is `DD.MM.YYYY`, which is a valid grid.
In a table of several columns, a line of one value is now part of the name.
