# The first row of a lot was read as its title

**Found by** a model that tested 0.4.1 before its release. 0.4.0 has the bug if the exit is in the last row.

**Symptom.** The lot `aabb--`, `---c--`, `XX-c-- >` and three rows `------` had 16 positions instead of 106, without a warning.

**Cause.** `aabb` counts as a word, and the first line was compared with the last row that cannot be a frame. An exit marker gave that
row another number of tokens or characters.

**Fix.** A line is no title if, without exit markers, it has as many cells as the next row, and each of its labels continues beside or
below it.

**Second fix.** In that layout, an invalid first row such as `aabbde` or `Dbbaa-` was still a title, although 0.4.0 refused it: rows of
only `-` below the exit row were skipped like a frame. A line of the lot's width is now an error that offers `--format grid` if such rows
follow the marker, or if at most a third of its cells (half, unless it is capitalized) are isolated labels.

The reverse happened too: `Book` above a 4×4 lot was a row of a sliding puzzle, and above a blank line a puzzle of its own, with `o` as
empty cells. Both are that error now.

**Third fix.** A model that tested the second found four cases. `Level1` above a square lot with rows of `-` was refused: a lot that is
square without the line now keeps its title. The first row `abcc` of a lower-case tray was refused: letters in alphabetical order are labels.
A row of another width, such as `aabbd`, was still a title: it is an error if most of its labels form vehicles. `Book` above a tray or a lot that is not square was a row, and
`Zoo` above a blank line a puzzle: a word with a vowel is an error if its case or its `o` differs from the rows, and so is any word that is a block of a pack.

**Fourth fix.** Another model found that the third refused a fifth of the shuffled 15-puzzles lettered `a` to `o`. A first row whose
letters complete the alphabet of the labels is a row (`TakesNoRowWhoseLabelsCompleteTheAlphabetForATitle`).

**Cost.** About 1% of the generated trays with arbitrary lower-case labels and `o` or a capital in their first row need `--format grid`.
A lower-case title of mostly repeated letters, such as `success`, is refused above a lot whose last row has the marker.
A title as wide as a lot that is not square, above a marker that only rows of `-` follow, is refused as in 0.4.0. A title such as `Coffee` is
refused above a six-wide lot whose last row has the marker. The error has the line's number, and deleting that line reads the lot.

**Limit.** If the last row has the marker, a first row with more isolated labels cannot be told from a word such as `Puzzle`, and is the
title, as in 0.4.0. The manual states this convention. Likewise, `easy` above a tray of lower-case labels, or `Good` above
one whose empty cells are `o`, has the bytes of a valid first row, and is one. `known_bug_title_read_as_row` shows that.

**Failed attempt.** Taking every single word of the lot's width for a row there also refused lots with a title such as `Level`.
Refusing every first line of letters with a vowel caught `easy`, but newly refused 49 instead of 4 valid trays in 9,000 generated files, such as one that begins with `kkpu`.

**Tests.** `KeepsAFirstRowOfVehiclesWithAnyExitMarker`, `TakesNoInvalidFirstRowForATitle`, `TakesNoWordAboveASquareLotForARow`,
`ReadsATitleAsWideAsASquareLotOfDashes`, `TakesNoRowOfAnotherWidthForATitle`, `TakesNoRowOfATrayForATitle` and `TakesNoWordForARowOrAPuzzle` in
`ambiguous_input_test.cc`.
