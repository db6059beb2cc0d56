# TOOL-2: `solve` and `status` as processes

**Found by** a model that tested 0.4.0.

| form | cause | fix |
| --- | --- | --- |
| With a full `TMPDIR`, `solve` retried for 24 hours. | One timeout covered both a full queue and a failed cluster. | A full queue of its own jobs is awaited. Any other failure gets a minute, and a second per node. |
| A full standard error aborted it. | `fmt::print` throws, also inside the last error handler. | Diagnostics ignore a failed write. |
| The end of an inherited child ended it. | Any SIGCHLD was taken for the supervisor's. | The handler asks for the supervisor's state. |
| An early SIGKILL left the directory. | The command created it before the supervisor existed. | The supervisor creates it. |
| A pack refused a key of 254 characters. | The entry's index made it too long. | Such a key is hashed. Shorter ones give the same job IDs as before. |
| A pack with many goals got 413. | A batch was limited by bytes only. | [A refused batch is split](hang-15-pack-exceeds-queue.md). |
| `status` of a cancelled or running job exited 0. | Only `failed` was tested. | It exits 0 only with a result, as the manual says. |

The shorter timeout caused a new bug, which a second model found: after a pause of its container for 125 s, `solve` gave up without
another request, and lost its search. An attempt now counts toward an outage with at most its own timeout.

**Cost.** A script that polls `status` under `set -e` must allow exit status 1.

**Tests.** `tests/cli/solve_process_test.py`. `cli_full_directory` checks the full `TMPDIR`.
