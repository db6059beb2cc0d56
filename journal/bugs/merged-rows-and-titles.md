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

Another model found that these rules refused valid files, so they were narrowed:

| valid form | rule now |
| --- | --- |
| A comment with a timestamp or a URL in the board column | A mistyped lot needs a vehicle, and half of its cells empty. |
| A quoted note with several lines | A line is a row only with the key value in its own column, not after ", ". `--format csv` confirms the record. |
| Car lines with an empty first row and column | Only 6×6 is tried from 1. The same size in `--board-size` or a name confirms the size line. |
| The title `Free the target. B moves first` | Without `:` or `=`, a key counts only outside a sentence. |
| The first row `ABB1` | Two letters, or a repeated one, are no word. |
| A row with the value `board` | A row with joined grid rows is no header. |

**Cost.** 0.4.0 accepted such files. The literal reading of a grid or of car lines now needs `--format`.

**Limit.** A title of only capitals that is as wide as the grid, such as `EASY`, is a valid row, and is read as one.

**Tests.** In `ambiguous_input_test.cc`: `RejectsQuotesThatMergeRows`, `TakesNoVehicleCountForTheSizeOfALargerBoard`,
`TakesNoRowWithAShortBoardForAComment`, `RejectsATitleThatSetsAKeyToAnotherValue`, `RejectsASecondHeaderWithOtherColumns`,
`TakesNoNumberedTitleForARow` and `DoesNotMergeTheGridsOfAPack`. For the valid forms: `IgnoresACommentWithTextInTheBoardColumn`,
`ReadsAQuotedFieldWithSeveralLines`, `RequiresTheFormatIfQuotesCanMergeRows`, `ReadsASizeThatEqualsTheVehicleCount`,
`ReadsASentenceAsATitle` and `ReadsAFirstRowThatEndsInADigit`.
