# ANS-6: a car list's `x` and `y` were misread

**Found** in [an earlier entry](../ambiguous-input.md), and shown by a model that tested 0.4.0: a list whose `y` runs upward
and names each car's top cell, and one that counts from 0 without a 0, were solved as other lots.

**Cause.** The exit row was the only evidence. It cannot show which cell of a vertical car is meant, and it misleads
if the exit is not in the middle row.

**Fix.** The reader draws the lot under the other reading too. If that is valid and no less plausible, `x` and `y`
columns are an error, and `--format csv` confirms the usual reading. A crowded lot is rarely affected, because its cars
collide or leave the board under the wrong reading.

**What keeps its reading.** `col` and `row` are defined to count from 1, and an `"x,y"` pair to name the cell with the
least coordinates. Refusing an ambiguous pair too would reject the known samples of
that format. Both keep their definition, and get a warning.

**Cost.** A sparse list with `x` and `y` columns can need `--format csv`. Two such cases of
`CarListTest.ReadsOneSeparatorQuotedFieldsAndOtherCoordinates` now pass it.

**Test.** `AmbiguousCarListTest.RequiresTheFormatIfCoordinatesHaveASecondReading`.
