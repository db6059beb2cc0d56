# Five more inputs were misread without a diagnostic

**Found by** a model that tested the unreleased 0.4.1.

| form | cause | fix |
| --- | --- | --- |
| Car lines below `6 6` and the vehicle count `8` were solved as an 8×8 lot. | Only a single number could be a size in place of a name. | Two equal numbers, or `6x6` in the name, give the same error. |
| A CSV row with a 4×4 or 5×5 lot in lower case vanished if it was named `# 1`, or was above the header. | A short board was recognized by a pair of capitals. | It is also recognized if all its pieces are vehicles. |
| A title as wide as the grid, such as `Lot-1` or `# Easy start`, became a row. | A possible title could have only labels. | It can have `-` and `#` before its last character, and gives the same error. |
| A truck `o` vanished from a line with `-`, `_` or `0` for empty cells. | The check ran before those became `.`. | It runs afterward. |
| A frame without corners counted as cells of a one-line lot. | A frame could have only one gap. | A line gets the check of a bare grid. |

**Cost.** 0.4.0 accepted such files. The literal reading now needs `--format`.

**Tests.** `AmbiguousLineTest`, `TakesNoSizeForANameAboveTheVehicleCount`, `IgnoresNoShortLotWithLowerCaseLabels` and
`TakesNoTitleWithADashOrAHashForARow` in `ambiguous_input_test.cc`.
