# A job whose bounds had met ended as if it had no optimum

**Found by** a model that tested 0.5.0.

**Symptom.** `--solution-only --max-seconds 40` failed with "the optimum is 72 to 72 moves", and called its solution "not proven". A board of the wrong parity, or without a goal, needed "at least 29 moves".

**Cause.** Only the canonical solution counted as proven, and it needs one more search, the largest.

**Fix.** `best_known_solution.is_optimal` is true once the bound has reached it. The report, the tables and the page then show the optimum and that solution. Puzzles that can have no solution show no bound.

**Rejected.** Completing the job with that solution. It depends on the beam's width, so two drivers could store different results for one job. Running past `max_seconds` breaks that limit.
The job therefore still fails, and the command exits with 1.

**Tests.** `test_job_whose_bounds_have_met_shows_its_optimum` and `test_puzzle_that_cannot_have_a_solution_shows_no_bound`.
