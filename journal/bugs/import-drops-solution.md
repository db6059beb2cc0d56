# A newer backup cancelled a job and dropped its solution

**Found by** a model that tested the [fix of imported solutions](imported-false-solution.md), which caused it.

**Symptom.** An older backup left a job unfinished. The import of a newer one cancelled that job, refused its `proven_solution`, and exited with 1.

**Cause.** `import` sent solution records only before the jobs, when the job was still unfinished.

**Fix.** It sends the refused solution records again after the jobs, and reports only those refusals.

**Cost.** One more read of the backup if a solution record was refused.

**Test.** `test_newer_backup_cancels_an_unfinished_job_and_adds_its_solution` in `tests/cli/solution_test.py`.
