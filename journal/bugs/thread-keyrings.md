# Thread keyrings exhausted the user's key quota

**Found by** two models that tested 0.5.0.

**Symptom.** With 33 or more nodes of one unprivileged user, a majority that restarted without the other nodes stayed at 503.

**Cause.** To read a note, a thread linked the user's keyring into its thread keyring. The main thread did that at a first start, and the
kernel gives every thread that such a thread creates a keyring of its own. Six per node filled the quota of 200 keys, so no note could be written.

**Fix.** The link is in the process keyring, which later threads share. A node takes two keys: that keyring and its note.

**Cost.** None.

**Test.** `StoreNoteTest.LaterThreadsTakeNothingOfTheQuota`.
