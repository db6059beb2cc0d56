# A driver that stops after the majority has gone waited for 60 s

**Found by** a model that tested the drain. It stopped three of six nodes in turn, and then the driver of a running search.

**Symptom.** That stop took 60.0 s, twice in two runs, and as long with 0.5.0. With a majority it takes 2 s. Nothing is lost.

The cause, the fix and the test are with the [other deadlines of a stop](stop-deadlines.md).
