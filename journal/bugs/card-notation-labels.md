# Labels that read as moves

**Found by** a model that tested 0.4.0.

**Symptom.** With the labels `B` and `BD1`, the hint `BD1R1` named two legal moves.

**Cause.** Card notation has no separator after the label.

**Failed attempt.** A warning for such labels left the notation ambiguous.

**Fix.** A move that would have two readings gets a colon after its label: `B:D1R1` or `BD1:R1`. Every other move keeps its text, so only
a program that could not have read the move sees a change. The warning is removed.

**Test.** `SolutionTest.SeparatesTheLabelOnlyInAMoveWithTwoReadings`.
