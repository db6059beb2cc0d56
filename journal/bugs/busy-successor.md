# A planned stop repeated work if the successor had no free slot

**Found by** a model that tested 0.4.1 before its release.

**Symptom.** SIGTERM for the driver of a low-priority job, while the other nodes drove packs of large jobs, caused a recovery.

**Cause.** The successor wrote its record, but queued the job. No invitation reached the stopping node, which exited after 3 s
with its part of the search.

**Fix.** The planned handover of a running search sets `awaits_invitation`, and the successor starts that job outside its
queue.

**Rejected.** A longer wait of the stopping node: a slot can stay taken for over 60 s. Starting every job that is handed
over: a larger node receives up to 256 oversized jobs at once.

**Failed attempt.** Starting the search inside the takeover put it ahead of the record's commit, even with a free slot. In
`JobThatArrivesDuringTheLastHandoverRepeatsNoWork`, a request then got no answer. The start now follows the ordinary ones.

**Cost.** One field in the wire protocol. Started searches can take a third of a successor's capacity instead of a sixth.

**Still open.** Beyond that third, the job is queued as before, because `--memory` must hold. A job that moves with its
search's outcome, or after a crash, is also queued, and a planned stop during that wait can repeat work. These cases come
from reading the code, and were not reproduced.

A model that tested the fix stopped two of three nodes of 64 MiB in turn, with 90 large jobs (`known_bug_stop_with_many_jobs`). That
fails with and without the fix. In three runs each on busy cores, the fix changed the peak from 78–85 MiB to 79–93 MiB, the second stop
from 28–61 s to 67–76 s, and the restarts at depth 0 from 3–5 to 2–7. Send queues overflowed in all three runs without it, and
in none of those with it. [That bug](stop-with-many-jobs.md) has other causes.

**Test.** `PlannedStopTest.SuccessorWithoutAFreeSlotResumesTheSearch`.
