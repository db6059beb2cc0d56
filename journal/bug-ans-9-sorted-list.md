# ANS-9: a list sorted by a result missed or repeated jobs

**Found by** two models that tested 0.4.0.

**Symptom.** `jobs --limit 0 --sort optimal_moves` left out 147 of 4,000 jobs, which completed while it read the pages.

**Cause.** A result changes the job's sort key, and so moves it across the cursor.

**Fix.** The first page collects the submission times of the unfinished jobs from a majority. The cursor carries them as intervals, and jobs in them sort as unfinished on every page. Any superset of those jobs lists each job once, so the intervals can be joined to bound the cursor.

**Rejected.** A time of completion in the cursor: a result can become visible long after its time stamp. A snapshot on the node: the next page can go to another node.

**Cost.** At least three more rounds for the first page. If the intervals exceed 7,000 characters, some complete jobs sort as unfinished. A first limit of 256 intervals did that to an ordinary pack, as a tester found. A cancelled or failed job that an import or a late search completes can move. Sorting the newest 300 of them as unfinished was tried and reverted: the cursor identifies jobs by their submission time alone, so a tester found complete jobs with the same time among the failed ones, although every job had ended.

**Test.** `StableListingTest.ListSortedByResultHasEachJobOnceWhileJobsComplete` and `CompleteJobSortsAboveACancelledJobWithItsSubmissionTime`.
