# A removable only piece

**Found by** a model that tested 0.4.0.

**Symptom.** `removable_pieces` omitted a puzzle's only piece, although the goal had only empty cells and held at the start.

**Cause.** `remove_piece` cannot return a puzzle without pieces, and the analysis took that for a piece that the goal needs.

**Fix.** The analysis decides that case without a search, at no cost.

**Test.** `PuzzleAnalyzerTest.TestsTheRemovalOfTheOnlyPiece`.

Another model later saw this as a difference between stored results of 0.4.0 and new searches. Of 1,400 random puzzles, 12 differed,
all of this kind, and an independent check agreed with the new result on each.
