# The checks for two readings refused valid files

**Found by** a model that tested those checks in the unreleased 0.4.1.

| form | cause | fix |
| --- | --- | --- |
| A lot with a blank line in its middle was refused, and `--format grid` split it. | The check for a goal ran under every option. | A square lot stays one grid, and `--format grid` confirms any other. |
| Titles such as `Moving target: a warm-up` were refused. | Only a value's first word was tested, in sliding puzzles too. | `target` and `exit` apply to lots, and within a phrase only if they give a valid puzzle. |
| A CSV row's error advised `--format grid`, which cannot read the table. | The board's reader named its own format. | The table names `csv`. |
| A sliding grid with a large piece `o` and two `0` was refused. | The check for a vehicle `0` ran for every grid. | It runs for lots. |

**Failed attempt.** A second model found that this fix looked for a vehicle `0` before a frame of walls was removed, and tested a title's
target and exit only separately. The first check now runs on the lot's own cells, and the second also with both keys.

**Cost.** A tray whose halves can be a start and its goal still needs `--format grid`; 0.4.0 accepted it.

**Tests.** `ReadsOneGridWhosePiecesABlankLineCuts` and the four tests after it in `ambiguous_input_test.cc`.
