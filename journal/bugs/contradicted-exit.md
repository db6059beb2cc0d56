# A reader chose one of two stated exits

**Found by** a model that tested the unreleased 0.4.1.

| form | cause | fix |
| --- | --- | --- |
| A CSV `exit` column overrode the gap in a frame. | The column was applied last, unchecked. | An error names both edges. |
| `exit: left` above a grid became its name, and the exit stayed on the right. So did `target`, `metric` and `kind`. | Any line of words was a title. | A title that gives a key another valid value than the reading is an error. |

**Cost.** Such a title needs `--format grid`.

**Tests.** `RejectsAnExitColumnThatContradictsTheFrame` and `RejectsATitleThatSetsAKeyToAnotherValue` in `ambiguous_input_test.cc`.
