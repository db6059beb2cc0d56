# `cancel --state ,` cancelled every unfinished job

**Found by** a model that tested 0.4.1 before its release.

**Symptom.** Two unset shell variables gave `--state ,`, which selected all jobs.

**Cause.** The option is not empty, and a node takes a list without a state for no filter.

**Fix.** `cancel` refuses such a list.

**Test.** `test_cancellation_refuses_an_empty_list_of_states` in `tests/cli/failover_test.py`.
