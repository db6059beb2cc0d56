# The page solved another puzzle than the one just pasted

**Found by** a model that tested 0.4.1.

**Symptom.** In a pack of two, a card pasted over the longer, selected one selected the first, and cleared Name and Metric. After the
selected line was deleted or cut, a card pasted in its place left the next line selected.

**Cause.** Two guesses. An edit that changed half of the text counted as another file. And the selection was one offset, which cannot
tell a deleted puzzle from its successor, so text inserted there pushed it onward.

**Fix.** Only the text area's selection before and after an input event decides what was replaced. The selected puzzle is a range.
Once an edit leaves no letter or digit of it, the next inserted text becomes the range, wherever it is, so a moved card stays selected too.
The selector is disabled while it lists an older text; it used to map its offsets by comparing the two texts.

**Rejected, without building them.** A selection that follows the caret changes when a comment is typed above the pack. An offset that
stays left of insertions selects the previous puzzle when the pasted text begins with a comment. Anchoring again after each check repeats
the bug, since the check between Delete and Paste sees the successor.

**Cost.** A selection that 0.4.1 stored in the browser returns to the first puzzle.

**Tests.** `tests/page/selection_test.py`.
