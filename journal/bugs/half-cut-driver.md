# A partly cut-off driver kept its jobs from ending

**Found by** a model that tested 0.4.0.

**Symptom.** One of 36 nodes kept only its link to the relay of the heartbeats. Its 100 jobs stayed `queued`, and every node was healthy.

**Cause.** Heartbeats reached it, so nobody replaced it, but its own gathers reached no majority. A failure waits for the commit of the job's solution, so it never reached a store from which anti-entropy could spread it.

**Fix.** On a grid, a driver that follows a coordinator and has not stored an outcome 10 s after the search asks a random ready node to take the job over, once a second.

**Cost.** The successor repeats the search. While such a driver still searches, it keeps its share, although it reaches few machines.

**Test.** `StableListingTest.DriverThatCannotCommitItsSolutionIsReplacedOnAGrid`.
