# A vanished run gave wrong counts if a machine was lost in the same step

**Found by** the endurance check (a model), and listed as a limit of release 0.5.0. The simulator's seeds with vanished runs had no crash, no driver
fault, no handover timeout and no `max_positions`. With those, 3 of 62 such seeds failed on 0.5.0: one with 63 of 115 positions, one with a wrong
histogram, and one with a false `max_positions` error.

**Cause.** The digests of a step's input are sums over all members, and are compared when that step ends. A snapshot of that input already exists by then.
If a member was lost first, its ranges were replayed, and since replayed candidates have other digests, nothing compared the survivors' candidates.
Three earlier fixes made nodes and the driver remember a mismatch, which does not help if nobody has seen it.

**Options.**

| option | verdict |
| --- | --- |
| Resume only from a snapshot whose step has ended. | Every recovery would repeat a whole step on all survivors, and hold two snapshots in memory. |
| Replicate the rejected steps. | It misses the mismatch that no round has reached. |
| A routed record per destination, with the sender's total. | A relay that drops a frame's runs drops that record too. |
| A checksum per slot in the report, which all members merge. | Committed first. It adds 4 bytes per member to every end marker: about 86 KB per member and round at 500 members. |
| The same, but each checksum only travels to its destination. | Chosen. |

**Fix.** Before a member logs a round, it compares the runs that it has received with the senders' reports, and those that it holds with its own
counts. Each snapshot and output entry has the checksum of its content in its header, and the replay round that reads it compares that. A cut's checksum is
that of its input, less what its tasks have read, plus their seeds. This replaces the digests that cuts kept in memory, which an evacuation lost, and the removal of
snapshots after a mismatch. `spec/verified_input.pml` has a counterexample for each of the three checks.

**Cost.** About 6 bytes per stage for each pair of members that exchanges runs, 8 per member in each output entry, and one pass over a member's run headers per round. The segment
format is now 7, so an upgrade restarts running searches.

**Two gaps that the first fix left.**

| gap | fix | cost | test |
| --- | --- | --- | --- |
| A step ended as soon as it exceeded `max_positions`, without its digests. Misplaced runs failed a job within that limit at 4 of 10 depths; bit errors in messages never did in 20 trials. | It ends early only at twice the limit, and otherwise verifies its input first. | A job beyond the limit finishes its step, and the bitmap has twice the size. | `MemberTableTest.MisplacedRunsDoNotExceedMaxPositions` |
| A handover kept the input of a replayed step before that step had verified it. | It keeps only the input of an ordinary step. | The next replay repeats one more step. | None: the simulator cannot remove a run from a member's memory. |

A fault that adds more than `max_positions` positions to one step still fails the job. Excluding that needs the rest of the step, which the early end exists to avoid, or a second search of every job beyond its limit.

**Two leads from the same review.** Neither has been seen in a run.

| lead | fix | test |
| --- | --- | --- |
| Two attempts can run the `START` of a later phase in one history, and choose different representations. | The choice enters the ID of that output entry. | `SearchHistoryTest.RepresentationThatAStartChoosesEntersTheIdOfItsOutput` |
| A node that knows of a later checkpoint answers an offer of the older one as if it had stored it. After a rollback to that one, it had fewer copies than its holders assumed. | Such a rollback requests a new checkpoint, whose epoch no node declines. | `RecoveryPlanTest.RollbackToAReplacedCheckpointRequestsANewOne` |

**Tests.** `CombinedFaultsTest.LossOfAMachineDoesNotHideAVanishedRun`, `CutOfWrongInputTest.LossOfAMemberDoesNotHideAnOmission`,
`MemberTableTest.RoundFailsIfTheMemberLosesARunThatItHasWritten`, and every eighth seed of `--combined`.
