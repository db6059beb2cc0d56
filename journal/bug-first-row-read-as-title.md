# The first row of a lot was read as its title

**Found by** a model that tested 0.4.1 before its release. 0.4.0 has the bug if the exit is in the last row.

**Symptom.** The lot `aabb--`, `---c--`, `XX-c-- >` and three rows `------` had 16 positions instead of 106, without a warning.

**Cause.** `aabb` counts as a word, and the first line was compared with the last row that cannot be a frame. An exit marker gave that
row another number of tokens or characters.

**Fix.** A line is no title if, without exit markers, it has as many cells as the next row, and each of its labels continues beside or
below it.

**Limit.** In that layout, an invalid first row is still a title if it has two one-cell labels, or has one and does not begin in lower case.
0.4.0 refused such lots (`known_bug_invalid_first_row`).

**Failed attempt.** Taking every single word of the lot's width for a row there also refused lots with a title such as `Level`.

**Test.** `KeepsAFirstRowOfVehiclesWithAnyExitMarker` in `ambiguous_input_test.cc`.
