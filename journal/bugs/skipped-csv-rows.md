# CSV rows were skipped without a diagnostic

**Found by** a model that tested 0.4.1 before its release.

**Symptom.** `check` exited with 0 and omitted rows in two cases. Stray quotes enclosed the only rows with spaces after their commas. Or the
board `12/34/50` was above the header, or had the name `# 1`.

**Cause.** A space before a board indicated a note, and any three pairs of digits counted as a date.

**Fix.** Three lines of one record with a board are an error whatever their spaces. Any other line inside quotes that has a board or an
orientation in that column gets a warning with its number. A puzzle of the tiles 1 to 5 without a valid day and month is no date.

**Rejected.** An error for one enclosed line: a spreadsheet saves the note `History:`, `v1, BOARD, too easy` with the same bytes, and
`ReadsAQuotedFieldWithSeveralLines` requires that reading.

**Cost.** A note with two such lines needs `--format csv`.

**Undone.** A model that tested the fix found that notes with dates were refused, that `# updated,14/03/25` and `# tiers,20/40/60` were
solved, and that `# 2024,01/02/24` was an error. Outside ordinary rows, such values are no boards now, also when quotes are checked.

**Second fix.** A row whose board counts as a date, such as `12/03/45`, was still skipped above the header, beside a name such as `# 1`,
and inside stray quotes. Such a value is now a possible board, and each of these cases an error, if it has each digit from 0 to 5 and
the table has another board of only digits. Other tables and other dates are read as before.

**Third fix.** A model that tested the second found that dated comments broke packs of 3×3 boards, that `--format csv` made a puzzle of one, and that
`11/02/03` was still skipped. A date is now a possible board only if the table has another board of three rows of two digits. It must have each digit
from 0 to 5 or, if such a board has other pieces, connected pieces. With `--format csv`, and in a comment above the header, it is a date.

**Failed attempt.** Taking every date with connected pieces for a possible board also refused dates such as `14/09/25` among puzzles of five tiles.

**Limit.** Among boards of that size, a title, comment or note with a date such as `14/03/25` in the board's position needs `--format csv`. In any other table,
the value is a date, as documented.

**Tests.** `RejectsQuotesAroundTheOnlyPaddedRows`, `NamesALineOfANoteThatCanBeARow`, `FindsBoardsThatResembleDates`, `SkipsNoDateAmongTilePuzzles`,
`IgnoresADateAmongBoardsOfAnotherSize`, `SkipsNoDateWithLargerPieces`, `ReadsDatesInAMultilineNote` and `IgnoresDatesAndNumberListsInTitlesAndComments` in `ambiguous_input_test.cc`.
