# A driver that stops after the majority has gone waits for 60 s (open)

**Found by** a model that tested the drain. It stopped three of six nodes in turn, and then the driver of a running search.

**Symptom.** That stop took 60.0 s, twice in two runs, and as long with 0.5.0. With a majority it takes 2 s. Nothing is lost.

**Probable cause.** The driver waits for a change of the driver, which no coordinator can commit. That is not confirmed, and no fix has been tried.

**Test.** `known_bug_stop_without_majority`, an expected failure.
