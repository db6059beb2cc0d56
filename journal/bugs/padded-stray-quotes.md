# Stray quotes merged CSV rows with spaces after their separators

**Found by** a model that tested 0.4.1 before its release.

**Symptom.** Below `name,board,note`, three rows written with `, ` had the notes `"open`, `fine` and `5"`. `check` read one puzzle, and
exited with 0.

**Cause.** A space before the board indicated prose, unless the header had such spaces.

**Fix.** Any space after a separator outside quotes counts, in the header or in a row.

**Cost.** In such a table, a note with a line such as `v1, BOARD, easy` needs `--format csv`.

**Limit.** If only the enclosed rows have spaces, they are read as a note, which has the same bytes. See [the later fix](skipped-csv-rows.md).

**Test.** `RejectsQuotesThatMergePaddedRows` in `ambiguous_input_test.cc`.
