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

**Cost.** A title as wide as the lot, above a marker that only rows of `-` follow, is refused as in 0.4.0. A title such as `Coffee` is
refused above a six-wide lot whose last row has the marker.

**Limit.** If the last row has the marker, a first row with more isolated labels cannot be told from a word such as `Puzzle`, and is the
title, as in 0.4.0. The manual states this convention.

**Failed attempt.** Taking every single word of the lot's width for a row there also refused lots with a title such as `Level`.

**Tests.** `KeepsAFirstRowOfVehiclesWithAnyExitMarker`, `TakesNoInvalidFirstRowForATitle` and `TakesNoWordAboveASquareLotForARow` in
`ambiguous_input_test.cc`.
