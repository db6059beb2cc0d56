# A node that started on a hung disk never passed its jobs on

**Found by** a model that tested the core before the release.

**Symptom.** A node restarted while reads of its `positions/` hung, and became healthy. Each large job that it drove stayed `running` at one depth (P22, P52, P58).

**Cause.** A starting node defers all search calls until it has read its log files. So the driver got no reply to its own invitation, which would have reported the hang.

**Fix.** Once the hang is detected, the node answers calls at once. Those replies list no entries, so they do not need the files.

**Cost.** None known. The detection still takes 15 s.

**Test.** `ReplayTest.DriverPassesOnAJobIfItsDiskHasHungSinceItsStart`.
