# The page's cancel of queued jobs hit a running search

**Found by** a model that tested the page after 0.5.0.

**Symptom and cause.** A list shows a search as `queued` while its driver pauses. The command line had learned to send `state=queued` with its cancellation, but the page had not.

**Fix.** The page sends it for a table whose states exclude `running`, and reports the jobs that were spared.

**Test.** `test_cancel_of_queued_jobs_spares_a_search_that_is_listed_as_queued`.
