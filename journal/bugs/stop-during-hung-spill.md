# A node whose spill hangs does not exit

**Found by** a model that tested the last fixes. The bug is open.

**Symptom.** The node logs that it stops, but does not exit after SIGTERM (70 s watched) or SIGINT (P51). A second signal ends it.

**Cause.** Probably the exit joins the thread that is blocked in the write; that was not traced.

**Fix.** None was tried.

**Test.** `known_bug_stop_during_hung_spill`.
