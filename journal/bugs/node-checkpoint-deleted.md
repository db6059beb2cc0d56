# A node deleted its part of the only checkpoint that was whole on the nodes

**Found by** a tester (a model), on release 0.5.0. With one slow node, the loss of all workers returned a search to depth 0.

**Cause.** A node kept the newest checkpoint that had been *requested* with copies on the nodes, if any later one was confirmed. That request can have
been abandoned, or confirmed with parts on workers, because a worker falls back on another one when the nodes refuse.

**Fix.** With its confirmation, each member reports whether a node stores its part. If all do, that step becomes `SearchState.node_checkpoint_step`, and the nodes
keep exactly that one. It costs one counter in the reports.

**Test.** `SearchLogTest.NodeKeepsTheLastCheckpointThatIsConfirmedOnNodes`.
