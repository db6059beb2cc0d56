# CSV titles and comments became invalid rows

**Found by** a model that tested 0.4.1 before its release.

**Symptom.** `Tested by,Tom/Ann/Sue`, `Author,JJ@example.com` and `BOOK_2.v1.csv` above the header, and `# reviewed,,Tom/Ann/Sue` below it,
were errors. 0.4.0 ignored them.

**Cause.** Rows of equal length with an `o` counted as a board, and so did a doubled capital beside `@` or two dots.

**Fix.** Text with lower-case labels is no mistyped lot if over two of its labels occur once. In a title or a comment, capitalized words
that share no piece are no board. The error for a row above the header also gives the remedy for a title.

**Rejected.** Asking the board reader: `Tom/Ann/Sue` and `01/02/03` are valid sliding puzzles, a mistyped board would be skipped, and
validity depends on the row's `kind` and `target`.

**Limit.** Other titles that resemble a grid, such as `tom/ann/sue`, are still errors.

**Test.** `IgnoresNamesAddressesAndDatesInTitlesAndComments` in `ambiguous_input_test.cc`.
