# When a machine may leave

**Problem.** A leaver takes its output entries with it, so until the next checkpoint, one more loss replays its whole share too. A drained member waited at most 5 s for that checkpoint,
and often less, because the drain's deadline of 4.4 s also applied. One that left by a handover did not wait at all. [A crash after a shrink](bugs/resize-repeats-work.md) repeated 85% of a search.

| option | verdict |
| --- | --- |
| Wait for the confirmation in the state. | It comes only with the end of a later round, which can take minutes, and never if the disks refuse the copies. |
| Copy the leaver's output entries. | Its whole traffic since the checkpoint, from one machine. |
| **Ask the members whether they are still copying.** | Chosen. A transfer has its own timeouts, and a refusal ends the wait at once. |

The rule (`spec/release.pml`) is the same after a drain and a handover: a stopping machine that is no member stays while a member has yet to begin the replacing checkpoint, or is copying it.
This wait only insures against a second fault, so it has a limit, which grows with the work at stake and counts from the start of the stop.

| stop | limit |
| --- | --- |
| A signal | A sixteenth of the search's time so far, but 10 to 45 s |
| A resize | The search's time so far, and at least 60 s |

**A failure: counting from the removal.** A stop beside a hung driver then took 16 s, of which the last 5 were this wait.

**A failure: trusting a copied checkpoint.** The schedule replaced one in the round in which its copies had ended, and so removed it just after the release. An awaited checkpoint now stays for three more steps.

The [deadlines that discard work](bugs/stop-deadlines.md) follow progress instead. The driver's `StallDetector` already ends an attempt that has none, so a leaver only needs to know that an attempt runs.
