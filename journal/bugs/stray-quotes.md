# Two stray quotes merged CSV rows that omit their last columns

**Found by** a model that tested 0.4.1 before its release.

**Symptom.** Below `name,board,note,rating`, three rows without a rating had the notes `"open`, `fine` and `5"`. `check` read one puzzle,
and exited with 0.

**Cause.** The check for merged rows counted only lines with all columns.

**Fix.** A shorter line counts if it has the board or orientation in its own column, and the required number of fields besides that of the
closing quote. Two such lines are an error if quotes enclose one's value, and the record ends with one or lacks columns itself.

**Failed attempt.** Counting every short line refused the valid note of `CarListTest.ReadsOneSeparatorQuotedFieldsAndOtherCoordinates`.
Its closing quote is in the length, which a car requires. A rule that needed only one such line, and allowed words beside its board,
refused notes such as `Like BOARD,easier`.

**Cost.** A note with such a line, such as a last line `v1,BOARD,easy"`, needs `--format csv`. Stray quotes produce the same bytes.

**Limit.** Two short rows are still one record if the second ends with a quote directly after its board, or has a space before its board:
notes that cite a board have those forms.

**Tests.** `RejectsQuotesThatMergeShortRows` and `ReadsANoteThatMentionsBoards` in `ambiguous_input_test.cc`.
