# A job with many pieces and goals could not be read

**Found by** a testing model.

**Symptom.** With 200 pieces and 400 goals, the submission and every read got 503 `insufficient_memory` on nodes of 128 MiB, although the job completed.

**Cause.** `estimate_canonical_size` multiplied a whole compact text by 16, also the placements, which are not masks.

**Fix.** It counts the cells of the masks.

**Cost.** One pass over a compact text when its record is decoded.

**Test.** `CanonicalFormTest.SizeEstimateExpandsOnlyTheMasks`.
