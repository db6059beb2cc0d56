# The second search started from another attempt's goals

**Found by** a model that tested 0.4.0.

**Symptom.** After a partition and one crash at the start of the second search, a job was `complete` with a wrong `hardest_start`.

**Cause.** As for [mixed attempts](ans-1-mixed-attempts.md): a snapshot of the other side filled the ranges of the crashed node. The first two steps of a second search had no check at all.

**Fix.** Entries match by history, and a resumption verifies its input in every step, including the candidates that the goal positions have become.

**Cost.** That of the linked fix.

**Tests.** `DivergedAttemptsTest.SecondSearchUsesNoGoalsOfTheOtherSide` gives a wrong hardest start without the fix, as does seed 27 of `simulate_cluster --diverged`. The model's configuration is `PARTITION OMIT_HISTORY_OF_SNAPSHOTS ONLY_SECOND_SEARCH`.
