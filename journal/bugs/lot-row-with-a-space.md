# A space or a comment still removed an outer row of a lot

**Found by** a model that tested the [first fix](row-with-comment.md). 0.5.0 had refused these files.

**Symptom.** With an exit marker, `JJJ KKI` as the last row was a note, and a solvable lot was "unsolvable". That hit 2% of the spaces inserted into outer rows.
`...aaa exit` was dropped too, and `IFFGA ok` together with the row above it.

**Cause.** The second reading of a dropped line cut it only between words, required the rows' classes of labels, and took one line at a time.

**Fix.** The dropped lines next to the grid, without their separators and cut to its width, are added one by one. If that gives a lot, the file is refused. No resemblance is judged: words hardly ever consist of vehicles.

**Test.** `GridBoundsTest.DropsNoRowOfALotForASpaceOrAComment`.
