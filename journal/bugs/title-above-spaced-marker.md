# A title of two words was refused above a spaced exit marker

**Found by** a model that tested 0.4.1 before its release.

**Symptom.** `Card 7` was ambiguous above a lot whose last row with a vehicle was `--AA- >`.

**Cause.** That row counted as two tokens, as many as the title has words.

**Fix.** A space that only separates an arrow does not make a row as wide as a title.

**Tests.** `ReadsATitleOfTwoWordsAboveASpacedExitMarker` in `ambiguous_input_test.cc`.
