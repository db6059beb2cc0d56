# A retry doubled a pack, and slow replies changed another view

**Found by** a model that tested 0.4.0.

**Symptom.** After "not confirmed; try again" and a reload or another view, the retry created every job again. A slow **Run again** showed its error under another job, or left the view that was open.

**Cause.** The idempotency key was renewed whenever the view was shown, and an action did not know that its view had gone.

**Fix.** The key of an unconfirmed submission is kept in the local storage, under a digest of the request. `ActionGroup` gives each action a signal that aborts when the job, table or design changes; the request goes on, but its reply changes no view.

**Cost.** The local storage is per node, so a retry on another node's page has a new key.

**Tests.** `tests/page/action_test.py`.
