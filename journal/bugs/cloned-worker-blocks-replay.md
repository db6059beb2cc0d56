# Cloned workers made replays fail

**Found by** a model that tested 0.4.0.

**Symptom.** Workers started on copies of a running worker's directory. One crash then gave 7 or 8 failed attempts. The result was exact.

**Cause.** A plan named an output entry by attempt and slot, so each of its holders loaded it, and the count of sources was wrong.

**Fix.** The plan names the reader of an entry that several nodes list.

**Cost.** None.

**Test.** `ReplayTest.ClonedDiskCausesNoFurtherRecovery`.
