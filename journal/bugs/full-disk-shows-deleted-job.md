# A node with a full disk showed and exported a deleted job

**Found by** a model that tested 0.5.0.

**Symptom.** For as long as its disk was full, a node listed a deleted job, and exported it without its tombstone. An import of that backup revived the job.

**Cause.** A node answers with a result that it knows to be committed, without a round. That relied on the tombstone arriving within seconds, and this node could not store it.

**Fix.** Lists and exports always read their records from a majority, which also covers a healthy node that has just been reconnected. A read by ID takes the round if the node has received a higher record,
or is unready while a majority is ready. A node that is cut off before the deletion still shows the result; the deletion names it as unconfirmed.

**Cost.** One round without records per page of a list or export whose jobs are all complete.

**Tests.** `DeletionTest.NodeThatCannotStoreTheTombstoneShowsNothingOfTheJob` and `NodeThatHasJustReturnedNeitherListsNorExportsTheJob`.
