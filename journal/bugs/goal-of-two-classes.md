# A small card showed a misleading goal

**Found by** a model that tested 0.5.0.

**Symptom and cause.** With `--colors piece`, each of eight tiles had its own color, but the goal drew their two classes in the colors of shapes, and labelled them `a/b/...`.

**Fix.** The pieces of a class that the goal names share one color, as red targets always did, and the goal has that color. Up to 12 labels are wrapped into lines.

**Cost.** A piece that is interchangeable on only some cards of a pack changes its color between them.

**Test.** `PieceColorsTest.PiecesThatAGoalAcceptsForEachOtherShareOneColor`, and a look at the printed page.
