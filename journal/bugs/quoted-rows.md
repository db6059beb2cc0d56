# CSV rows between stray quotes vanished with at most a warning

**Found by** the models that tested 0.4.1; [the earlier fixes](stray-quotes.md) left it as a limit.

**Symptom.** With the notes `"open` and `5"` in two rows, the second row became part of the first one's note if it was short or had spaces after its commas.
Two ditto marks in one row shifted its `metric` into another column.

**Cause.** Three predicates tried to tell such rows from a note that cites a board. Both have the same bytes.

**Fix.** One rule replaces them and the warning: a quoted line that has a board, or a car's fields, in their own columns is an error.
Complete tiles that are also a date, such as `12/03/45`, count as a board there, and after a card number such as `# 2`.

**Cost.** A note with a line such as `v1, BOARD` needs `--format csv`.

**Tests.** `RequiresTheFormatForAnyQuotedLineThatCanBeARow` and `RejectsDittoMarksThatShiftTheColumns` in `ambiguous_input_test.cc`.
