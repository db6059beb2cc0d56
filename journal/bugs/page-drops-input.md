# The page dropped input, and solved another puzzle

**Found by** a model that tested 0.5.0.

| symptom | cause | fix |
| --- | --- | --- |
| Paste, **Edit as a drawing** and Paste again gave 81 moves instead of 116. | The text and the drawing shared one metric, which each conversion reset. | Each has its own. |
| **Edit as** overwrote the newer copy, and **Use as the start** a whole pack. | Nothing recorded which copy had input of its own. | Two flags do. The page asks first, and marks an outdated copy. |
| A piece that was drawn after a conversion ignored `distinct`. | The keys were derived from their effect on the present pieces. | Stated keys are kept, and the drawing has a checkbox. |
| With full storage, **Download** saved one puzzle of a pack. | It always saved the selected one. | It then saves the text. |
| After Ctrl+Z, a second paste went to the end, and the old line was solved. | Assigning a text moves the caret. | Each version has the selections of its edit. |
| `#` in a lot's goal gave 0 moves. | It made a goal without a condition, which replaced the target. | The goal refuses walls and gates. |

**Rejected.** Converting on each change of the tab would keep one copy, but it loses a text's comments, and cannot work for a pack or for rules without a tool.

**Cost.** A question before some conversions. A text with `interchangeable` no longer converts to a drawing.

**Tests.** `tests/page/conversion_test.py`, `test_line_that_is_pasted_after_an_undo_replaces_the_same_card` and `test_wall_in_the_goal_does_not_replace_the_target`.

A model that tested this fix found that a stored drawing of 0.5.0 lost its metric, and that a conversion dropped options that were set on the text later.
Both are fixed and tested. It also found that an open table of a pack never showed a deletion; the table now reads its ended jobs every 5 s.
