# A driver with an unreadable store kept searching cancelled jobs

**Found by** a model that tested 0.4.0.

**Symptom.** Other nodes took over the jobs of a driver whose store could not be opened, and a client cancelled them. The old driver went on searching and kept their shares, so new jobs stayed queued.

**Cause.** A replica that was not loaded ignored all offers, and could not catch up either.

**Fix.** It passes offered records to the scheduler although it cannot write them. An offer can be missed, so a node that cannot write also compares the jobs that it drives with a ready node at each heartbeat.

**Cost.** Those two messages per heartbeat, only on such a node.

**Test.** `StoreFaultTest.DriverWithAnUnreadableStoreStopsItsSearch`.
