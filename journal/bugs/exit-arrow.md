# An exit arrow on the wrong edge

**Found by** a model that tested 0.4.0.

**Symptom.** A target that filled its lane, with `exit = "left"` or `"top"`, was drawn with its arrow on the opposite edge.

**Cause.** Images derive the exit from the goal, and such a target touches both edges.

**Fix.** The image has no arrow then, and outlines the goal. Storing the edge was rejected: both edges give one canonical puzzle, which
is a released format, so a stored job could not show it.

**Test.** `BoardStyleTest.FindsNoExitForTargetThatFillsItsLane`.
