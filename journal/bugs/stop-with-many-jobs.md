# Planned stops with many large lots exceed `--memory`

**Found by** a model that tested the [fix for busy successors](busy-successor.md).

**Symptom.** Three nodes of 64 MiB had 90 lots of 30 billion positions, and two got SIGTERM in turn. Nodes took up to 95 MiB,
and a stop took a minute. Three such jobs took 66 MiB without a fault.

| cause, from heap profiles | fix | test |
| --- | --- | --- |
| One bucket of labels is one record of over 2 MiB. Spilling, loading, logging and sending it each made a needless copy, mostly when a trailer reallocated its buffer. | Buffers reserve their trailers, and the other copies are gone. | `RoutedRunTest.TrailerDoesNotReallocateALargeParcel`, `RunStoreTest.SpillsALargeRecordWithoutItsIndex` |
| A successor widened each search before it learned that its share was empty. Only the driver pauses, so the other members began the next round, and kept their unsent frames for the whole pause: 22 MiB on one node. | A search that had at most one machine widens only with a share. | `PlannedStopTest.HandoverDoesNotWidenAPausedSearch`, `ShareTrackerTest.WithoutAShareLimitsOnlyASearchThatHadAtMostOneMachine` |

On busy cores, the peak was 68 and 71 MiB in two runs with the fixes, and at least 83 and 95 MiB without them. Three jobs without a fault
took 60 MiB in one run.

**Cost.** Without a coordinator, such a search stays on one machine after a change of its driver.

**Failed attempt.** Resuming one paused job at a time for its handover left peaks of 82 to 104 MiB, because the frames stayed after each handover.

**Rejected.** Undoing the fix for busy successors: the bug shows without it, with 78 to 85 MiB, and planned stops would repeat work again.

**What remained in 0.5.0.**

- The memory plan sets aside the frames of one attempt, at 128 KiB each. A stop runs all started searches at once, each
  with its own credit windows, and a frame cannot be smaller than a record.
- A search that pauses while it has several machines still keeps such frames.
- Each handover runs about three steps, so 21 searches on three cores take a minute.
- A stopping node also starts and passes on the queued jobs that it has inherited. They have no work to save, yet use up the
  successors' budget for handovers.

After the frames were bounded by their receivers and a stop became a [drain](../draining.md), five runs on busy cores peaked at 48 to 52 MiB. Their stops took 9 to 30 s, and no search started again.
Which of those changes ended it was not measured. The script is now `test_planned_stop_beside_90_large_jobs` in `peak_memory_test.py`.
