# `solve` stalled with closed standard streams

**Found by** a model that tested 0.4.1 before its release.

**Symptom.** `neroli solve FILE <&- >&-` waited for 60 s and exited with 3.

**Cause.** A node's listening socket took descriptor 1, which the supervisor then redirected.

**Fix.** Every command first fills closed standard descriptors with ones that can be neither read nor written.

**Test.** `test_closed_standard_streams_are_not_reused_for_sockets` in `solve_process_test.py`.
