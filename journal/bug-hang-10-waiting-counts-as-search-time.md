# A cut-off driver failed a waiting job for `max_seconds`

**Found by** a model that tested 0.4.0.

**Symptom.** A driver was cut off before its first share. It searched nothing, yet failed the job after `max_seconds`,
and that failure ended the job after the cut had healed.

**Cause.** The search time stops only while a job has a waiting reason, and a search that the coordinator had not yet
answered had none.

**Fix.** That search has a waiting reason too.

**Cost.** A large job can show as `queued` until the coordinator's first answer arrives.

**Test.** `JobProgressTest.WaitingForTheCoordinatorIsNoSearchTime`.
