# A grid with the title `Board` was read as a CSV table

**Found by** a model that tested 0.4.1 before its release. 0.4.0 has the bug too.

**Symptom.** Each row below the title was an invalid board, and the grids above it were ignored.

**Cause.** The title is also the header of a table with one column.

**Fix.** Outside `.csv` and `.tsv` files, it is a title if a row of a grid follows, and no later line can be a whole board.

**Failed attempt.** Discarding the header before the other formats were tried made car lines named `Board` and `win: 3` a JimSlide file.

**Limit.** The file still needs `--format grid` if the title has a separator (`Board, easy`), or a later line has `/` between rows, or 9,
16 or 25 characters without a space. Without the option, grids above that title are ignored, like other text above a header.

**Regression.** A model that tested the fix found that `board` became a row of a grid of width 5. That is an error now, as is the word
directly below another line.

**Tests.** `TakesNoGridTitleForAHeader` and `DoesNotReadTheTitleBoardAsARow` in `ambiguous_input_test.cc`.
