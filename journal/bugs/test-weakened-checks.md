# Weakened checks

A model that read the history of release 0.4.0 found checks that had been loosened, some after they
had failed. They hid repeated work, and left the default representation with the least testing.

## Expected failures

Each of these has its original limits. The simulated ones fail as soon as the behavior is corrected.

| test | original limit | now |
| --- | --- | --- |
| `ReplayTest.WipesThatInterruptEveryReplayDoNotRestartTheSearch` | Under 40% repeated, no restart | 71% repeated, one restart at depth 0 |
| `ReplayTest.FullDisksCostOnlyTheWorkOfTheirNodes` | No checkpoint is confirmed | 5 are: `schedule_snapshot` ignores failed copies |
| `PlannedStopTest.MemberStopsSoonWhileTheDiskOfTheDriverHangs` | 15 s | 31 s, within the documented 60 s |
| `faults_large_convert-worker_256_mib` | The search converts to matrices | It kept positions, until [tables could spill](../table-spill.md) |

The third replaces the overlap of SIGTERM and other faults in `random`, which depends on timing.
On real processes, a member stops within that limit during six kinds of fault of the driver, but not always
if the driver stalls or its disk hangs (`faults_stop-during-*`).

## Restored checks that pass

- Seven scenarios run with `auto` again, and five new ones convert to matrices on unequal nodes.
- Every list must be ordered. A submission time may change only after the first fault, and above 32
  nodes a refused submission excuses it only within 2.4 s of a cut-off.
- Both unfinished histograms of a job with a second search are checked.
- A reused result may count two searches only if its source had them.
- A lost parcel excuses no stall and no expansion, and a failure of all disks excuses no later job.
  Seeds 1 to 3,900 pass these checks.

| commit | change | assessment |
| --- | --- | --- |
| 825d61e | 60 s more to turn healthy | Restored, except that `LongDepthTest`, whose slow work needs 8 s, gets 15 s. |
| d3e7afe | Waits of 2 h | Not justified. Restored. |
| be10e2c | Time per round instead of per job | Not justified. Both are checked. |
| 7364745 | Files are zeroed on one node only | Not justified. Restored. |
| 3bfa072 | Seed 703558 removed | Justified: the commit changed the draws, and `PartialCutTest` has that cut. |
| e1b2551 | Another moment of the power loss | Not justified as a replacement. Both tests run, the earlier one on 80 nodes. |
| eb0db73 | Faults with odd seeds, without a bound on expansions | The faults are justified, and the bound is back. |
| c22e4a7 | Scripted tests for seven planted bugs | Justified: [the seeds do not reach them](../checking-catch-up.md), and a test must still fail. |

## Excuses that were too wide

A reviewing model found both. `faults_scenarios` fails without either fix.

| check | cause | fix |
| --- | --- | --- |
| A missing recovery failed a scenario only if it occurred in two runs. | The absence of recovery messages counted as a missed fault. | The job's `submitted_at` plus `elapsed_seconds` must precede the first fault, or in `kill-second-search` the loss of the driver. `lose-worker` avoids a retired node, whose loss needs no recovery. |
| `wipe-periodically` would have passed with a job that never ends, or is lost after its timeout. | A timeout skipped the final reads, and their absence was excused. | The wipes stop, and the final reads follow within 600 s. |

## Remaining gaps

- The probe `engine.checkpoint_failed` went with the code that noticed a failed copy.
- Above 32 nodes, a submission time may change after any earlier fault. With fewer, it takes a restart.
- Most large scenarios force `positions`, and the simulator's seeds do not check `RESUMPTION`.
- The bound on expansions trusts `recoveries`, and the simulator judges liveness only after the last fault starts.

## Failures by chance

A second model reviewed these changes, and measured the tests' margins on busy cores.

| test | cause | change |
| --- | --- | --- |
| Seed 2963 | Work that a fault had slowed outlived it, so a later fault of the job store ended unnoticed. | The work speeds up when the fault ends (`SlowdownTest`). Seeds 1 to 7,000 pass. |
| `simulation_seeds` | Two required probes occur 1.6 times per 1,000 seeds. | It adds seeds while a probe is missing. |
| `faults_lose-minority_sliding-gate-step` | In 1 of 40 runs, the job was complete before the kill. | Such a run is checked, and the scenario starts again. |
| `page_phone` | Once, on overloaded cores, no job appeared after the click on Solve. Probably the new preview moved the button; that was not reproduced. | The test waits for the preview. |
| `faults_lose-driver_sliding-step-2g` | Its search was still advancing at its timeout. CI ran eight scenarios of five nodes and 32 sanitizer tests at once, on 32 cores. | A scenario declares its five cores, and the sanitizer tests have a lower priority. Its limits are unchanged, but it meets less contention. |

## Review of the fixes' own test changes

The sections above describe the state before the fixes. Both `ReplayTest` cases have since become regular tests, and the excuses for
`submitted_at` are gone. A model that had written none of it then compared the fault tests at ee5ff42 with those of 0.4.0, by reading.
It found most of them stricter, and these weaker:

| change | outcome |
| --- | --- |
| `RestartOfAllNodesCopiesNoStoredEntryAgain` allowed 2 to 4 recoveries instead of 2. | A power loss also corrupts an unsynced entry there. A probe must now account for one further recovery. |
| A scenario ran again if its logs showed no recovery. | It now needs evidence that the search ended before the fault. |
| The expected failure `wipe-periodically` skipped the final reads. | It needs them. It still runs on idle cores, so TEST-2 is open. |
| `PowerLossAfterADepthOfMinutesCostsOneRecovery` has a deeper puzzle. | Kept: the shallow search can end before the invited nodes join, and so before the fault. |
| A unit test, not the seeds, detects `missing_trace_entry_counts_as_empty`, `trace_ignores_history` and `handover_omits_trace_entries`. | Still weaker. The first makes a seed loop instead of fail. |
| The required probe `engine.checkpoint_failed` had no successor. | `engine.copy_refused` is required. |
| Required probes may take 6,000 seeds. | Kept: no failing seed is hidden, but a probe can become six times rarer unnoticed. |

It also found four limits in `docs/guarantees.md` that break a promise. They are now known issues with expected failures.
