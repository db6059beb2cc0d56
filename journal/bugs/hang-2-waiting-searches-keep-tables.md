# A pack of large designs exceeded `--memory` and shut out every request

**Found by** a model that tested 0.4.0.

**Symptom.** With 48 large jobs, nodes took 918 of 512 MiB and answered every request with 503, cancellations too. A
pack of large parking lots did the same.

**Cause.** Every started search kept its matrix plan or label tables until it ended, even while it waited for machines,
and nothing bounded their sum. With labels, all threads could also hold scratch memory far beyond their share at once.
A request needed a reservation, however small.

**Fix.** A search pins its representations only while it takes part in rounds, and unpinned ones are evicted. A plan is
charged as it is built, stops with its job, and is refused beyond a budget of half the memory: `auto` then keeps
positions until its next choice, and forced matrices wait. A search whose tables exceed the budget waits for a share.
Tasks with an excess run together only while there is room. Small requests are granted even on a full node. The first
attempt bounded only plans and tables, and the pack of parking lots still took twice its memory.

**Cost.** A search that resumes may build its tables again. A node with little memory per thread runs fewer tasks of
labels or matrices at once.

**Tests.** `RepresentationCatalogTest`, `StepperPoolTest` and `ReplyBudgetTest.AdmitsSmallResponsesOnAFullNode`.

An independent model then showed that a forced job which waited for the budget ignored priorities, kept its slot and used
up `max_seconds`. It now requests a share, may exceed the budget once it has one, and counts as waiting throughout.
