# Analyses failed each other, and large jobs blocked small ones

**Found by** a model that tested 0.4.0.

**Symptom.** Eight `analyze` jobs that each fit in memory failed when they ran together. Four large analyses, or 80
large searches, kept a small job queued.

**Cause.** An analysis took any refused reservation as its own limit. It also kept its search slot, and only 64 waiting
searches gave up theirs.

**Fix.** An analysis that lacks memory beside other analyses or searches starts again and runs alone. Large analyses run one per thread,
and give up their slots. The limit of 64 applies only to the jobs of packs.

**Cost.** An analysis can run twice. A small job still waits while earlier large jobs of its class run their first
depths, because nothing tells them apart before that.

**Tests.** `AnalysisTaskTest` and `SearchSlotTest`.
