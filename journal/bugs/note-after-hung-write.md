# A crash just after a store's hang counted as a reboot

**Found by** seed 212 of the simulator, which a change of the engine had redrawn; a model traced it. A node crashed 70 ms after its store had stopped hanging. Its note no longer matched the store,
so four of five nodes waited for the fifth.

**Cause,** by reading. A hung write counts as failed, but reaches the store later. Until its retry, up to 1 s afterwards, the index lacks its records, and any other write derives the note from that index.

**Fix.** The first write after a hang includes the unwritten records. **Cost:** during a hang, each refused write handles them again.

**Test.** That seed passed with the fix, but any change redraws it. A second fix, which indexes a write that ends after its timeout, has its own test, and probably makes this one redundant.
