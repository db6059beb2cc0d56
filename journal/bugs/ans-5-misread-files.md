# ANS-5: files were misread or lost rows

**Found by** a model that tested 0.4.0. Fifteen files gave another puzzle's answer or lost a row with exit status 0,
and five valid files or rows were refused. A second model found eight more of the kind, four of which the first fix missed.

**Cause.** Each reader decided that a line was decoration (a comment, title, name or text above the header) from the
line's position or first characters, without asking whether it could also be data.

**Fix.** A line is skipped only if it cannot be a board, a car or a row. Otherwise it is read, or the error names it.

| input | now |
| --- | --- |
| A CSV name such as `# 1` | A row, if a field from the board's column on can be a board |
| A board or car above the CSV header | An error at that line |
| A name such as `Orientation` or `Wall: 1` | The first header decides the format, not the rows below it. |
| `red` beside `green` or `blue` | A color, not the target's flag |
| A pack's `kind` column; a car list's `metric` column | Applied |
| A border of `#` or `x` with an arrow | A frame. Any other row of walls across the exit is an error, which covers irregular frames, and so is a border on one line. |
| A gap in a spaced frame; a marker behind tabs | The exit. A gap at a corner is an error. |
| A title as wide as the grid | An error. A row of words above an exit marker is a row. |
| A size line above tiles | Keeps the warning about the assumed goal |
| A mistyped car line; a count of cars that could be the size | An error |
| `xx` in the exit row of a line without `A` or `X` there | Asks for `--target` |
| Several `RH-input` sections; indented JSON lines; linked directories | All read |
| A duplicate key in one element; a pack of only invalid rows | Each row is reported alone. |
| A second JimSlide command on a line | An error |

**Failed attempt.** The first fix parsed each line above a header as CSV and looked in the board's column. A third model showed that
this lost bare boards and rows with a quote or a line break, and took dates and titles in capitals for boards. Such a line is now split
at every separator and quote, and any part that has a board's symbols counts. That model also showed six valid files that the new
rules for titles, names and comments refused; each rule is now narrower. A fourth found that the narrower rules missed boards of
tokens, `(3,1) v 2`, and a frame beside an `exit` column. A fifth found seven more misreadings (rules and underlines taken for rows, tabs inside a
frame, a label in the `target` column, a wall frame without corners) and four valid files that were refused. These rules are heuristics, so more
such inputs are likely.

**Rejected.** Reading the rows above a CSV header as data would suit a sorted sheet, but the manual has called those
lines ignored, so a file may rely on that. A title in capitals that is as wide as the grid still reads as a row:
nothing tells it from one-cell pieces.

**Cost.** The changelog lists the files that now need an option.

**Tests.** `src/puzzle/formats/ambiguous_input_test.cc`, `PuzzleFileTest.FollowsLinksExceptInACycleAndReportsBrokenOnes`,
and `test_pack_of_only_invalid_rows_prints_each_row` in `tests/cli/invalid_pack_test.py`.
