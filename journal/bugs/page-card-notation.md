# The page showed an ambiguous move without its colon

**Found by** a model that tested 0.4.1 before its release.

**Symptom.** With the labels `B` and `BD1`, the move list showed `BD1R1` where `card_notation` has `B:D1R1`.

**Cause.** The page had its own copy of the notation.

**Fix.** It shows the job's `card_notation`.

**Test.** `test_move_list_has_the_card_notation` in `tests/page/job_test.py`.
