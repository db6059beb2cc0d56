# `hints` and `generate --from` refuse a puzzle within their limits

**Found by** a model that tested the clients of 0.4.1 before its release.

**Symptom.** `hints` refuses 9,534,420 positions (7x7, five unit pieces) as "more than 13,094,412", and `generate --from`
refuses 15,684,900 as "more than 20000000".

**Cause.** `LocalSearch` kept all candidates of a depth, with their duplicates. At about 200 moves per position they exceed the
commands' memory limits, and both commands reported that as the position limit.

**Fix.** The searches of these commands merge their candidates at 32 MiB, and whenever the size has doubled. More distinct
candidates than the position limit end the search at once. If memory is still short, the error says so. Searches in a node do not
merge, because the output of a merge is not reserved.

**Tests.** `src/design/local_search_test.cc`.
