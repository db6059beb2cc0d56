# Labels that read as moves

**Found by** a model that tested 0.4.0.

**Symptom.** With the labels `B` and `BD1`, the hint `BD1R1` named two legal moves.

**Cause.** Card notation has no separator after the label.

**Fix.** Such a pair of labels gets a warning. The notation stays ambiguous for them: a separator would break the programs that read it.

**Test.** `ResolverTest.WarnsAboutLabelsThatMakeCardNotationAmbiguous`.
