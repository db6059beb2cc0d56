# One worker with less memory failed or restarted a search

**Found by** a model that tested 0.4.0.

**Symptom.** A 64 MiB worker joined a search with matrices. A forced job failed, and an `auto` job started again at
depth 0.

**Cause.** The limit of a plan follows from each member's memory, but any member's error counted as the puzzle's.

**Fix.** Invitations and their replies carry memory capacities. The driver adds no machine that cannot hold the tables,
and converts only to a plan that all members can hold. If a member with less memory than the driver still meets a
limit, it leaves like one with a full disk.

**Cost.** A small member can keep a search from converting. The first fix missed a small node that succeeds the
driver. A successor now compares itself with the largest node, which costs unequal nodes one more invitation.

**Tests.** `MemberLimitTest` and `RepresentationCatalogTest.ConvertsOnlyIfNoMemberOrPendingGoalSuffers`. The two
fallback tests of `ReplayTest` relied on the bug, so their driver now has as little memory as the member.
