# A node exited before it had acknowledged the last frames of its handover

**Found by** a model that tested rolling restarts on 5 and 34 nodes.

**Symptom.** Twice in several hundred jobs, some milliseconds after a handover's replay, the driver logged `attempt ended ... the connection failed` for the node that it had just released,
and the job counted a recovery (P51). All results were exact.

**Cause.** A driver releases the leaving nodes once the round after the replay has ended. In a narrow depth it runs that round alone, and faster than the
8 ms for which a member delays an acknowledgement. The other members still awaited the leaving node, and took its exit for a crash.

**Fix.** A released node keeps polling while one of its members replays, has undelivered frames or owes an acknowledgement, for at most 10 polls of 50 ms.

**Cost.** Such a stop takes 50 to 500 ms longer.

**Limit.** The cause comes from the simulator: later runs on real processes did not show the symptom, with or without the fix. By the code, the process can still exit between queuing its last acknowledgement and writing it to the socket.

**Test.** `PlannedStopTest.HandoverInNarrowDepthsCausesNoRecovery` delays acknowledgements by 100 ms. Without the fix, 8 of its 10 seeds aborted an attempt.
