# The page dropped input, and acted twice

**Found by** a model that tested 0.4.1, and by reading every control for the same faults.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A time limit of 0 gave no limit. | Options were sent if truthy. | An option is sent unless it is empty. Limits are parsed from text fields, because a number field drops keys such as `,`. |
| Backspace on the only character cleared Name and Metric. So did opening the first file. | An emptied text counted as replaced. | Only replacing all of a non-blank text clears them, with a notice that can restore them. |
| The 59th piece, a goal piece that does not fit and unknown keys did nothing. | Tools returned the unchanged grid. | They throw `DrawingError`, whose message is shown. |
| A stroke after a shrink erased the hidden cells. | Strokes stored the visible grid. | They are overlaid on the stored one. Hidden labels stay reserved, and a notice counts the hidden cells. |
| A double click on Run again submitted twice. | The button was busy only until the reply, which can precede the second click. | An action ignores a click count above 1 and a held Enter. A second click never operates another control than the first, such as one of the next view. |
| A table's Cancel obeyed hidden filters. | The heading named only the tag. | The heading and the question name every filter. |
| An unreadable file did nothing. | The rejection was unhandled. | It is shown. |

A delay after each action would also have stopped double clicks, but it drops deliberate ones. The browser's click count needs no clock.

**Tests.** `tests/page/`: `options_test.py`, `text_test.py`, `drawing_test.py`, `action_test.py` and `table_test.py`.
