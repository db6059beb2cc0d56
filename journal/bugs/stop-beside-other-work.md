# Stops beside a stalled driver, another stop or another job

**Found by** the fault tests and the simulator's combined faults.

**A stalled driver** delayed a stop by 15 to 30 s. A process counted as starved only after 5 s in which *every* tick was overdue, so one punctual tick began the count again.
Such a tick now only reduces the evidence, and 2.5 s suffice while a handover waits. Six runs of `faults_stop-during-stall` on a loaded machine took 4.4 to 6.5 s; six before took 5.8 to 11.5 s.
That test and `faults_combined` have their limit of 15 s again. As a cost, a node that loses its processor for 2.5 s during a handover is retired, with a recovery.
The tests of the rule are `PeerHealthTest.FewPunctualTicksDoNotHideAStarvation` and `UrgentCheckFindsAStarvationSooner`.

**Another job's task** could hold a member's only thread for over 3 s. Its listing waited for that thread, so the handover excluded the member, and replayed its ranges.
The listing after a handover or its timeout is now encoded on the event thread: `PlannedStopTest.HandoverExcludesNoMemberWhoseThreadIsBusy`.
With the [other fixes](stop-deadlines.md), none of 450 seeds of `OverlappingStopTest` counts a recovery or takes 30 s. They overlap a stop with another stop, a resize or a second job.

**Open: overlaps beside other faults.** `--combined` and `--resized` still excuse overlapping stops. Without that excuse, and before the change of the listing, 4 of 200 graceful seeds counted too many recoveries.
Three had stragglers and timeouts far below the defaults, and in one the stopped nodes had returned with empty disks. They were not run again.

**Open: an idle member's stop.** In seed 1056 of `--combined`, a second job had taken seven of nine machines. They stayed idle members with trace entries. One of them stopped, and the next attempt
had only the two machines of the share, so all seven sent their entries to those. With 175 ms per task and write, that took 165 s. The process used to exit after 60 s, with a recovery.
It now waits and repeats nothing, but still exceeds that check's 65 s. Keeping such machines as idle members needs a replay plan that tells holders from working members, and was not built.
The expected failure is `PlannedStopTest.IdleMemberDoesNotWaitForTheTraceEntriesOfOthers`.
