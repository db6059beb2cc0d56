# A job with many pieces and goals could not be read

**Found by** a testing model.

**Symptom.** With 200 pieces and 400 goals, the submission and every read got 503 `insufficient_memory` on nodes of 128 MiB, although the job completed.

**Cause.** `estimate_canonical_size` multiplied a whole compact text by 16, also the placements, which are not masks.

**Fix.** It counts the cells of the masks. A large puzzle is now stored in compact form whenever that is shorter; with 255 pieces it was not halved, and the driver took 82 MiB of 64.

**Not fixed.** That driver still takes 65 to 67 MiB, and more with further goals: it holds about 20 copies of the text, and placements have no shorter form. That needs shared buffers in the records, gathers and invitations. `known_bug_goal_placement_memory` shows it.

**Cost.** One pass over a compact text when its record is decoded.

**Test.** `CanonicalFormTest.SizeEstimateExpandsOnlyTheMasks`; `request_isolation_test`: `test_puzzle_with_many_pieces_and_goals_is_compact_and_readable`.
