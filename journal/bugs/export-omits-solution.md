# An export held a failed job without its proven solution

**Found by** a model that tested 0.4.0.

**Symptom.** Jobs proved their solution and failed during an export. After the import, 5 of 14 had no `proven_solution`.

**Cause.** A solution record has an ID of its own. The export passed that ID before the record existed, and read the job after it had failed.

**Fix.** The export pages through jobs only, and reads each job's solution record with it, as a list does.

**Cost.** None. The solution records of complete jobs, which nothing shows, are no longer exported.

**Test.** `StableListingTest.ExportHasTheSolutionOfEachJobThatItShowsAsFailed`.
