# Ditto marks, counts and titles were misread without a diagnostic

**Found by** a model that tested the unreleased 0.4.1.

| form | cause | fix |
| --- | --- | --- |
| With ditto marks, a CSV row got another's board, or a car vanished. | Two quotes form one valid field with a line break. | A record is an error if several of its lines have a board or an orientation. |
| Car lines below `6×6` or `Size 6` and the count `8` were solved as 8×8. | Only a few spellings of a size raised the doubt. | Empty outer rows and columns raise it whatever the name; so do more spellings and the file name. |
| A row named `# 1` vanished if its lot was 3×3 or had digit labels. | A short lot needed lower-case labels. | Any labels count, and in the board column two adjacent empty cells suffice. |
| The title `Lot 3, exit left` was ignored. | A key in a longer title needed `:` or `=`. | Every key counts, except after "no". |
| The title `Board,6x6` became the header. | The first line with `board` is the header. | A second, different header is an error. |
| The titles `LOT-01`, `No.123` and `Lv-1` became rows. | A title needed a lower-case word. | Letters and then a number can be a title, unless the rows below continue or resemble them. |
| Two lots above a `↓` were merged. | Its three bytes counted as a frame. | Characters are counted. |

**Cost.** 0.4.0 accepted such files. The literal reading of a grid or of car lines now needs `--format`.

**Limit.** A title of only capitals that is as wide as the grid, such as `EASY`, is a valid row, and is read as one.

**Tests.** In `ambiguous_input_test.cc`: `RejectsQuotesThatMergeRows`, `TakesNoVehicleCountForTheSizeOfALargerBoard`,
`TakesNoRowWithAShortBoardForAComment`, `RejectsATitleThatSetsAKeyToAnotherValue`, `RejectsASecondHeaderWithOtherColumns`,
`TakesNoNumberedTitleForARow` and `DoesNotMergeTheGridsOfAPack`.
