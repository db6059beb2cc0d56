# CSV rows with `0` as their empty cells were skipped

**Found by** a model that tested 0.4.1 before its release.

**Symptom.** A row with the board `ABBC/ABBC/DEEF/DGHF/I00J` was skipped without an error if its name was `# 2`, if it was above the
header, or if ditto marks merged it. So was a lot of up to 5×5 without an empty cell.

**Cause.** To exclude dates, `can_be_board` took `0` for an empty cell only if it occurred once or as `000`, in at least 11 characters.
A short lot needed an empty cell.

**Fix.** `0` counts like the other symbols, and a short lot needs only vehicles. Titles and comments exclude dates by their form.

**Cost.** A list such as `10/20/30/40` is a board: an error above the header, and a row after `# `.

**Limit.** In those two positions, a 3×2 board of only digits is taken for a date.

**Tests.** `FindsJoinedRowsWithAnySymbolForEmptyCells` and `FindsAShortLotWithoutEmptyCells` in `ambiguous_input_test.cc`.
