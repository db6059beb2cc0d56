# A replaced driver failed its successor's job

**Found by** a model that tested the first fix of HANG-10.

**Symptom.** A cut-off driver searched on alone until `max_seconds`. When the cut healed, the job was `failed`, although its successor had used almost none of that time.

**Cause.** The driver stored its failure at once and offered it until a majority took it. A failed record outranks the successor's record.

**Fix.** A driver first reads the job from a majority, and writes the failure only if the job still names it. A driver that is cut off between that read and the write can still fail the job; its failure then arose while it was the driver.

**Cost.** One more round for each failure.

**Test.** `SchedulerTest.ReplacedDriverCommitsNoFailure`.
