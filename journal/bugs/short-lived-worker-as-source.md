# A short-lived worker that had left the search still ended its replays

**Found by** `WorkerLossTest.ShortLivedWorkersStayOutOfTheSearch`, once another change had redrawn its timing.

**Symptom.** With one of three workers crashing every 2 s, 40 seeds had 3 to 7 recoveries, and five of them more than the test's 4.

**Cause.** A restarted worker got no ranges, but its log made it a source. A source takes part in the replay's last round, so its next crash ended the attempt.

**Fix.** While workers fail too often to join, one that has restarted since its own work is no source. All 40 seeds then have 3 recoveries.

**Cost.** Its ranges are replayed as if it had not returned.

**Test.** That one, unchanged.
