# A space or a comment still removed an outer row of a lot

**Found by** a model that tested the [first fix](row-with-comment.md). 0.5.0 had refused these files.

**Symptom.** With an exit marker, `JJJ KKI` as the last row was a note, and a solvable lot was "unsolvable". That hit 2% of the spaces inserted into outer rows.
`...aaa exit` was dropped too, and `IFFGA ok` together with the row above it.

**Cause.** The second reading of a dropped line cut it only between words, required the rows' classes of labels, and took one line at a time.

**Fix.** The dropped lines next to the grid, without their separators and cut to its width, are added one by one. If that gives a lot, the file is refused. No resemblance is judged: words hardly ever consist of vehicles.

The same model found a pack whose card on one line, with `/` and `0`, was a note of its neighbor, and a first row `2 1` that was a size if a note followed the grid.
A line that is a whole board is now never text, and a size is compared with the rows alone.

**Tests.** `GridBoundsTest.DropsNoRowOfALotForASpaceOrAComment` and the two after it.
