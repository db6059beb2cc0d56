# SIGTERM during a resize's drain crashed the node

**Found by** a tester (a model), on release 0.5.0: a node that a resize was draining exited with SIGSEGV after SIGTERM.

**Cause.** The resize and the signal each called `hand_over_searches`, whose contract allowed one call. The second replaced the
`PlannedStop` of the first, and the reply to its poll in flight then used the freed object. In the other order, the signal's completion was lost,
so the node waited for its 60 s limit.

**Fix.** A service has one `PlannedStop` for its whole life, which holds a list of completions. It costs nothing.

**Elsewhere.** I read the callbacks in `src/engine` that capture `this` and go to a gather, an executor or the admission queue. The others
belong to an object that lives as long as the node, or hold a shared or weak pointer.

**Test.** `PlannedStopTest.EachOfTwoRequestsCompletesOnce`.
