# The page solved another puzzle of a pack

**Found by** a model that tested 0.4.0.

**Symptom.** With the second element of a JSON array selected, the first was solved. After a title was typed above a selected grid, the next grid was solved.

**Cause.** The selection was a line number. The node reports line 0 for every array element, and the first entry at or after the line was taken, so a puzzle that grew upward lost the selection.

**Fix.** The selection is an offset in the text, and selects the puzzle that contains it. The page locates array elements itself. The range from `beforeinput` tells where an edit lies among repeated text, which a comparison of the two texts cannot.

**Cost.** A selection that 0.4.0 stored in the browser returns to the first puzzle.

**Tests.** `tests/page/selection_test.py`.
