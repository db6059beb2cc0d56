# CSV rows were skipped without a diagnostic

**Found by** a model that tested 0.4.1 before its release.

**Symptom.** `check` exited with 0 and omitted rows in two cases. Stray quotes enclosed the only rows with spaces after their commas. Or the
board `12/34/50` was above the header, or had the name `# 1`.

**Cause.** A space before a board indicated a note, and any three pairs of digits counted as a date.

**Fix.** Three lines of one record with a board are an error whatever their spaces. Any other line inside quotes that has a board or an
orientation in that column gets a warning with its number. A date needs a valid day and month, and must not be a puzzle of the tiles 1 to 5.
Beside a name such as `# 1`, the board column has no exception for dates and words.

**Rejected.** An error for one enclosed line: a spreadsheet saves the note `History:`, `v1, BOARD, too easy` with the same bytes, and
`ReadsAQuotedFieldWithSeveralLines` requires that reading.

**Cost.** A note with two such lines needs `--format csv`. A date with each digit from 0 to 5, such as `14/03/25`, is an error in a title,
and makes a row of a comment.

**Limit.** A board without a goal that is a valid date, such as `11/02/03`, is still a title above the header, as the manual says.

**Tests.** `RejectsQuotesAroundTheOnlyPaddedRows`, `NamesALineOfANoteThatCanBeARow` and `FindsBoardsThatResembleDates` in `ambiguous_input_test.cc`.
