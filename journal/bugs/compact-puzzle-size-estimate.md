# A job with many pieces and goals could not be read

**Found by** a testing model.

**Symptom.** With 200 pieces and 400 goals, the submission and every read got 503 `insufficient_memory` on nodes of 128 MiB, although the job completed.

**Cause.** `estimate_canonical_size` multiplied a whole compact text by 16, also the placements, which are not masks.

**Fix.** It counts the cells of the masks. A large puzzle is now stored in compact form whenever that is shorter; with 255 pieces it was not halved, and the driver took 82 MiB of 64.

That driver still took 65 to 67 MiB: see [many goal placements](goal-placement-memory.md).

**Cost.** One pass over a compact text when its record is decoded.

**Test.** `CanonicalFormTest.SizeEstimateExpandsOnlyTheMasks`; `request_isolation_test`: `test_puzzle_with_many_pieces_and_goals_is_compact_and_readable`.
