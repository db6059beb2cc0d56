# A first or last row with a comment was dropped

**Found by** a model that tested 0.5.0.

**Symptom.** A lot whose last line was `FF....   from the blue box` was solved with five rows, and reported unsolvable. `HARD` above `BACD`
became a row. `4,,2` among complete tiles was refused because "the header lacks the column orientation".

**Cause.** A vote over all characters of an outer line decided whether it resembled a row. Any line that continued two pieces was a row.

**Fix.** A line that begins with a row is [never text](../outer-lines-of-a-grid.md#rows-with-a-comment), and a dropped line is parsed again as a row. A column of
comments or row numbers needs `--format grid`. One blank field among complete tiles is the empty cell. Errors name an inner rule of a frame, and
lines that are whole boards.

**Cost.** About 1 titled or plain tray in 400 is newly refused, mostly for an outer row that spells a word, and a few more are newly read. Grids with notes are read half as fast.

**Tests.** `NamesAnOuterRowThatHasAComment` and the five tests after it in `grid_bounds_test.cc`, and `grid_cells_test.cc`.

A model that tested this fix found `Start 867` dropped above two rows that are complete tiles themselves, row labels from `0` or `a` read as pieces,
a second column of moves unchecked, and the title `III. Expert` refused. The same tests now cover those.
