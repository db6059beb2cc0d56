# REDO-1: failures in turn discarded a whole search

**Found by** a model that tested 0.4.0: four single wipes, 10 s apart, took a search from 99.5% to depth 0, and so did one
kill of a search's only member. CI later showed it in `wipe-periodically` on slower cores.

## Cause

- Nothing was copied before a job's second recovery, and never for a search with one member.
- Copies travelled inside the rounds, and counted only when the round ended. Any failure discarded them, repairs included.
- Each attempt made another checkpoint of the open step, and repaired all earlier unconfirmed ones. On 4 busy cores, a
  checkpoint took 0.5 s beside a step of 0.7 s, and the repairs grew from 0.5 to 1.4 s in five attempts. Then no repair ended
  between two wipes, both copies of a part were lost, and the replay went back to depth 0.

## Fix

- `CopySender` and `CopyReceiver` copy entries in the background, outside the attempts, to a node that need not be a member.
  The receiver writes the blocks directly, where a round had spilled them, read them and written them again.
- A copy counts once its receiver has written it. A node with a full disk refuses, and the next one takes it.
- Every large search makes checkpoints, at a fifth of its time so far. Only two are maintained: the confirmed and the pending one.
- A recovery that finds a whole checkpoint of its open step makes no other.
- After three interrupted long replays, the search goes on from its checkpoint, not from depth 0.

## Failed attempts

- Routine checkpoints inside the rounds helped neither a sole member nor frequent failures.
- One entry per exchange of messages: with slow disks, the repair of ten trace entries outlasted the interval of the
  wipes. A transfer now offers up to 256 entries, and fills each message.

## What remains

On 8 cores that two other scenarios shared, `wipe-periodically` went back to depth 0 in one of two runs. Two losses came before the
first one's copies were replaced, so 69% of the work had to be replayed, and each further wipe interrupted that replay. At a load average of 100,
an intermediate build did not end within 400 s. The scenario is an expected failure, with its limits unchanged.

## Tests

`ReplayTest.WipesThatInterruptEveryReplayDoNotRestartTheSearch` was an expected failure. New are
`SoleMemberResumesFromItsCopyAlthoughItsHolderWasWipedBefore`, `CheckpointIsCopiedPastFullDisks` and
`CheckpointWithoutCopiesIsNotConfirmed`. They replace the tests that asserted that nothing is copied.
