# The life of a step

Three goals change what a step is. Capacity wants its input freed as it is read, scale wants several steps open at
once, and endurance wants to stop or fail in the middle of one. This is one design for all three. **It was not built:**
[open-steps.md](open-steps.md) replaces parts 3, 4 and 7 of its [build order](#build-order) with smaller mechanisms, and commit ae03280 has its model.
[step-memory.md](step-memory.md) has the figures of part 0.

## The problem

Today a member is always *at* a step. It keeps that step's whole input until the next one is verified, and a failure
repeats the step from it. Each goal breaks that in the same way: afterwards, some of a member's bands are at step s and
others at s+1 or s+2, and the input of the finished ones is gone. So the unit of progress must be the task, not the round.

**A member's state is a cut:** for each of its intervals, the next step and the input for it. A failure or a stop keeps the
survivors' cuts as they are, and brings only the lost intervals up to them. Nothing ever goes back.

## Data structures

```cpp
struct OpenStep {                     // MemberTable has a deque of at most `window` of them.
  wire::StepTerms terms;              // Step, action, phase, representation, history ID, input and output map.
  RunTable input;                     // Of the intervals without a task. A task takes its runs.
  std::map<Slot, Watermark> senders;  // Per sender of step - 1: the digests received, and those announced.
  IntervalSet sealed_sources;         // The intervals of step - 1 whose output is complete here, and verified.
  IntervalSet started, finished;
  wire::RoundSummary report;          // Of `finished`, which it names.
  std::unique_ptr<RoundLog> log;      // The open output entry.
  std::unique_ptr<RoundExchange> exchange;  // Its own credits, so that a later step cannot starve it.
};
```

| keyed by step | not keyed by step |
| --- | --- |
| Runs, frames, credits, watermarks, digests, reports, partition maps, log entries, the history ID | Tables, steppers, links, the speed estimate, and one `SearchState`: that of the oldest undecided step |

A step is **decided** when all its reports have merged. The reports of step s fix the terms of step s + `window`. The
window is 1 for positions and labels, which is today's barrier, and 3 for matrices. An action other than `STEP`, a change of
phase or of width, and a step that can end the search at a goal or a limit first shrink it to 1. Steps that run
beyond an empty one have no input, and so cost nothing.

## Rules

The names are the model's `OMIT_` variants, each of which has a counterexample.

1. **A task starts on sealed input.** A sender's watermark for step s follows its last run of s, and has the digests of what it sent
   to this receiver. If they match, the sender's intervals are sealed. A band can run s+1 once its neighbors are sealed or
   locally finished. It is its own neighbor, so a new owner also waits for the old one (`WAIT_FOR_OLD_OWNER`).
2. **Verification is per sender, before use.** Today's global sum cannot be completed once a member is lost, so the survivors'
   finished tasks would stay unverified. A routed run therefore names its source slot, and relays forward the digests of each pair that has
   traffic. A member also checks that its tasks have read what it has sealed. The global check of the two complete depths stays, and lags.
3. **A task is finished** when its local output is in the next step's input, and all the rest, deferred runs included, is in the
   log's queue. Its input is freed then. A sealed input is therefore no source for a repeated task (`CHECK_FOR_FREED_INPUT`).
4. **An interrupted attempt closes its open output entries,** with `covered` = `finished` (`ENTRIES_OF_OPEN_STEPS`). That is
   all that keeps the finished tasks: their local output is already part of the cut.
5. **What is not sealed is sent again,** from the log, also between two survivors: frames in transit die with the links (`RESENDING`).
   Candidates are sets, so a second copy is harmless, and a band that has run the step drops it. Retained depths are not: a receiver
   discards the unsealed ones. Positions and labels discard every unsealed run.
6. **Reports name their intervals.** After a failure, each survivor sends its own reports of the undecided steps again; merged ones are
   dropped. The intervals that no report names run again, even if their output has survived (`REPETITION_FOR_LOST_REPORT`).
   Any other repeated task counts nothing (`CHECK_FOR_SURVIVING_REPORT`).
7. **A snapshot is written by parts.** A part is the sealed input of some intervals for the snapshot's step (`SEALING_BEFORE_SNAPSHOT`), with its own
   footer, and is usable alone. A task passes its input to the writer instead of freeing it. Candidate runs that span several parts are cut by chunk.
8. **Output entries are removed only behind a checkpoint whose every part has a copy** (`WAIT_FOR_WHOLE_CHECKPOINT`).

## Entries

| entry | content | change |
| --- | --- | --- |
| output | What the tasks of `covered` sent to other members in one step | It can cover a part of the member's intervals, and has their report. |
| snapshot part | The input of `covered` for one step | Many per member and step. The state goes into the first. |
| cut | For each open step: the unread input, `finished`, `sealed_sources` and the report | Replaces the kept snapshot and the step cache. It is the member's live data, so it costs no memory. A stopping node sends or writes it. |
| trace | A retained depth | Written by parts too |

The planner keeps its backward pass. It starts from each interval's next step instead of one open step: an interval that
runs step s needs each unsealed source from a snapshot part, from an output entry, or from a repeated task of s-1. It need not know
the neighbors, because it can treat all intervals as sources. The replay itself keeps its barriers, up to the oldest undecided step.
From there the lost intervals are ordinary laggards, which get their input from the logs.

## What a failure costs

T is the time since the last checkpoint, and N the number of members.

| event | today | with cuts |
| --- | --- | --- |
| One member is lost, at any point of a step | T/N, and the open step on all | T/N, and the running tasks |
| The same under memory pressure | T/N, and on all the time since their last snapshots | The same as above |
| A survivor's log has dropped an entry | Its intervals too, since its last snapshot | The same. They run beside its live ones, which needs their memory twice. |
| A member is lost while a band moves | T/N | The old or the new owner's share, from the log |
| A member is lost during a snapshot | T/N from the preceding checkpoint | The same, but only for the parts without a copy |
| A second member is lost during a replay | The replay starts again, with the output that it has logged | Replayed tasks are in the cut, and stay |
| SIGTERM | Up to two more steps | The running tasks, and sending the cut: about 3.7 bytes per position of its share |
| A digest differs | An older snapshot, for all | Per sender: it sends again from its log, once. Globally: as today. |
| All nodes lose power | The time since the last snapshot | The same, by parts |

## Bytes per position of the widest depth

These follow from the packed rows of `large-9-4-piece`: 1.0 per depth and 1.7 for the candidates. Tables and scratch memory are extra.

| state | memory | disk |
| --- | --: | --: |
| The cut: two depths and the candidates | 3.7 | |
| Today's kept snapshot, while memory is ample | + 2.7 | |
| Each further open step | + the candidates that arrive early, under 0.5 (estimate) | |
| A snapshot that waits for a slow disk | up to + 3.7; 1.9 without candidates | |
| Own snapshot and one copy, and both again while they are replaced | | 7.4 to 14.8; 3.8 to 7.6 without candidates |
| Output entries | | About 0.1 to 0.4 per position *searched* since the checkpoint |

**No schedule hides a snapshot.** Eight threads replace the whole input faster than a disk writes it. A consistent cut of S bytes then either
keeps nearly S in memory, or stops the search for its write. Staggering the parts over several steps does not help: the candidates that cross between
parts must be logged meanwhile, which is again faster than the disk. Only a smaller S helps.

So **snapshots should omit the candidates.** Two depths determine them. To restore step d, run a *seed step*: d-1 as the candidates, with no
known positions and no counting, and then add d-2 as the older depth. It costs about one step on the lost intervals, and the
neighbors' share comes from their output entries of d-1. That halves memory, disk and checkpoint traffic, and only this fits 9 bytes of disk. It needs no
new kernel, but is not modeled, and does not apply to labels.

## Build order

Each part is useful and testable alone.

| | part | gains | touches |
| --- | --- | --- | --- |
| 0 | Entries free their runs as they are written. The kept snapshot is evicted under pressure. **Done.** | Memory | `log`, `member` |
| 1 | Migration of bands, within today's rounds | Most of the speed on many machines | `balance` |
| 2 | Snapshots without candidates. **Done**, without a seed step: see [checkpoint-bytes.md](checkpoint-bytes.md). | Half of the snapshots' bytes | `replay`, `create_snapshot` |
| 3 | Source slots in routed runs, and digests per sender, beside the global ones. Reports that name their intervals. | Nothing yet; the simulator checks one against the other | `exchange`, `protocol` |
| 4 | The cut, with a window of 1: rules 3 to 6. Delete the kept snapshot, its eviction and `StepCache`. | 3.7 bytes always; no repeated step | `member`, `replay` |
| 5 | A suspension that only stops starting tasks, also in a replay; a cut on disk | Leaving in seconds | `driver` |
| 6 | Snapshot parts, and a replay that loads one step at a time | Recovery within `--memory` | `log`, `replay` |
| 7 | `deque<OpenStep>` with a window of 3, and the neighbor test in `Representation` | No barrier | `round`, `exchange`, `algorithm` |

Part 7 comes last because its recovery is then the same code as part 4's. The reverse order would need a recovery that
discards open steps, whose input is gone.

Traps:

- A run can span finished and unfinished intervals. Digests of a cut must count chunks inside the intervals, not runs.
- The lookahead is a task of step s+1 whose output map is unknown. Keep it for a window of 1, and outside `finished`.
- Recomputed candidates differ from the original ones, because pruning depends on the owners. Never compare them, and take each pair of
  source and destination interval whole from at least one execution.
- A resumed attempt must give each survivor its cut's intervals in every open step, whatever the width.

## Rejected

| option | why |
| --- | --- |
| Always drop the kept snapshot | Every failure would repeat up to `snapshot_interval` on all members. It is right only where the alternative is to spill. |
| Write each step's input to disk before freeing it | 2.7 bytes per position, or about 2 GB/s for eight threads |
| Log the local output too | The same volume |
| Roll back to the oldest unverified step | It needs that step's input, so three open steps would take three times the memory. |
| Watermarks per block | 5 to 7% in the prototype, for a second kind of message. Sealing by interval leaves room for them. |

## Limits of the model

It has one band per member, wipes a member in place, and plans a recovery atomically. `spec/replay.pml` covers the redistribution of lost ranges
and the choice among attempts, and `spec/depth_termination.pml` relays and lost frames. The eviction of part 0 is that model's failure that keeps the disk. The first version had over 17 million states,
nearly all in logs that nothing reads after the last failure; it now has 650,000.
