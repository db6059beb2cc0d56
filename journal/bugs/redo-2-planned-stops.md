# Planned stops repeated work

**Found by** models that tested 0.4.0.

**Symptom.** SIGTERM caused a recovery in four cases, in which the driver told a needed node that it could stop.

| case | fix | test of `PlannedStopTest` |
| --- | --- | --- |
| A new driver had no share yet, as in a rolling restart. | Only a job that has never had a share is dropped. | `NewDriverWithoutAShareAlsoWaitsForAHandover` |
| The job was paused. | A handover does not wait for a share. | `RollingRestartKeepsTheWorkOfAPausedJob` |
| The node had accepted an invitation, and was not yet a member. | It counts as one, and waits for pending invitations. | `NodeThatHasJustAcceptedAnInvitationCausesNoRecovery` |
| The driver was analyzing the result of a distributed search. | It waits until the job has ended. | `DriverFinishesTheAnalysisOfADistributedSearch` |

**Cost.** A paused job runs about three steps per handover on other jobs' machines. A stop can wait for an analysis.

**A long analysis** outlasted the 60 s of a stop, and the next driver repeated the search. After 45 s, the driver now
sends the search's outcome with its request for a successor, which only analyzes it. That adds a field to the wire
protocol. `AnalysisThatOutlastsTheStopMovesWithoutItsSearch` shows it.
