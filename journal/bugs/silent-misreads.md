# Five inputs with two readings were solved without a diagnostic

**Found by** a model that tested the unreleased 0.4.1.

| form | cause | fix |
| --- | --- | --- |
| A CSV row with a left `exit` passed where its mirror image was refused. | The checks assumed the right edge, or were skipped. | They get the stated edge. |
| A truck `o` vanished from a line with `.` for empty cells. | Both symbols were empty. | An error |
| A car `0` vanished from a lot with `o` for empty cells. | The same | An error |
| The `target` of a sliding puzzle's row was ignored. | Only lots read it. | It is an error, like the native key. |
| A start and a goal became one board of twice the height. | Touching pieces merged them before the check for a goal. | That check comes first. |

**Cost.** 0.4.0 accepted such files.

**Tests.** `ChecksALeftExitLikeARightOne` and the three tests after it in `ambiguous_input_test.cc`.
