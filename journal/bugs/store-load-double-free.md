# An error while listing the data directory aborted a node

**Found by** a model that tested 0.4.1 before its release.

**Symptom.** A read error during the load of the job store ended the node with "double free detected".

**Cause.** If an initializer throws, GCC 12 destroys the members of an earlier nested aggregate twice. `read_contents` had that form.

**Fix.** It initializes that member from a variable. A nested initializer that names its type is also safe. A `clang-query` search of `src/`
found four more with a later initializer that can throw, and they now name it: in `decode_page_query`, the lookup of an ID prefix,
`ReplayTable::plan_round` and `Lookahead`. An omitted member with the default `{}` has the same defect, but no such case was found.

**Test.** `StoreFaultTest.UnreadableStoresKeepTheirDataAndMarks`, whose store now also fails to list its directory.
