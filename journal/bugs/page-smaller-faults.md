# Smaller faults of the page

**Found by** a model that tested 0.4.1. Each fix has a test in `tests/page/` that fails on 0.4.1.

| Symptom | Fix |
| --- | --- |
| Full or blocked storage gave a raw error or an empty page. | All access goes through `web/common/storage.js`, which keeps refused values in memory. |
| An invalid row of a pack had no sign. | A notice lists the lines with errors or warnings. |
| Errors used the API's option names. | The page replaces them with its controls' titles. |
| Draw could not set a one-cell car's axis. | Each such car gets a selector. It has no default, so a stray click does not become a car. |
| Download needed the node. | Without a checked puzzle it saves the input as it is. |
| "Forget token" in another tab was reported as a rejection. "Does not respond" outlasted a late rejection. | A missing token has its own message, and the banner ends with the session. |
| A filtered list lagged a cancellation by 10 s. | A view that sees the change refreshes the list. Polling faster was rejected, because a filter can read every job. |
| "Time left" stayed at 0. | 0 is shown as unknown. The node's estimate still counts down during a stall. |
| Long text crushed the table, and words broke on a phone. | Long cells have a fixed width, and a detail's value wraps below its term. |
| An unknown tag showed an empty box; a trailing `/` opened the editor. | A message; the routes accept it. |
| The hardest start's name could exceed 1,024 bytes. | The name is shortened by whole characters. |

**Not fixed.** The node's search folds only ASCII case, and a job does not report `force`, so the editor cannot restore it.
