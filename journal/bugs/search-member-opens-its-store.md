# A node joined searches while it opened its store

**Found by** a model that tested the fix of [the founding bug](founding-beside-a-loading-store.md), which caused it.

**Symptom.** A node whose open failed slowly, and which restarted every 2 s, aborted 20 attempts of one search. SIGTERM during the open ended a member without a handover.

**Cause.** Such a node is live, and drivers and shares used every live node.

**Fix.** Its membership replies carry `is_opening_store`, and heartbeats list those nodes. Drivers and shares omit them like dead ones (`Membership::list_search_machines`). Silence or a refusal by the node itself would have left it in shares and link checks.

**Cost.** Two new fields in the same wire protocol; an older coordinator or driver ignores them. After an open of more than 500 ms, the node joins searches up to two heartbeats later.

**Test.** `CatchUpTest.SearchesOmitANodeUntilItsStoreIsOpen`.
