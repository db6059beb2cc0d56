# HANG-3: frequent failures kept a search from advancing

**Found by** a model that tested 0.4.0: with one of 3 nodes killed or wiped every 2 s, `sliding-step-2g` stayed at 3.5%.

## Cause

- The conversion to matrices at that point takes as long as 25 to 60 steps, and every attempt began it again.
- An attempt spent its time on checkpoints and their repairs ([REDO-1](redo-1-routine-checkpoints.md)).
- A failure discarded the survivors' finished tasks, so a step that outlasted the interval never ended.
- A crashed driver was excluded for 4 s, although it was back after 50 ms. The next attempt then had one member, and lacked its log.

## Fix

- From the second recovery on, an interrupted conversion is abandoned, in a new history.
- `StepCache` keeps finished tasks across attempts. It compares runs by identity, so any other input discards them, and the
  round's digests verify the sum as usual.
- While attempts are short, every step is a checkpoint, so that the next attempt only loads it.
- A crash excludes a node for 125 ms, and up to three members wait 0.3 s for it.

## Failed attempts

- One unanswered message per copy gave about 25 MB/s on busy cores, and lost a checkpoint to two wipes. Copies now have a window.
- Spreading the lost ranges over 3 members fragmented every snapshot, and loading then took 1.2 s of the 2 s.

## What remains

With kills, the original case reaches 82% in its 170 s. With wipes, it loses no work, but stalled at 37% on busy cores: reading
and distributing the lost third of a wide depth then takes the whole interval (`known_bug_frequent_wipes`).

## Cost

A search whose conversion is abandoned can end with single positions, about four times as slowly. For four steps after
a recovery, members store their output twice, and have no lookahead.

## Tests

`ReplayTest.StepThatTakesLongerThanTheIntervalOfTheWipesEnds` needs 9 wipes for four steps, and over 60 without the cache.
`ConversionThatFailuresInterruptTwiceIsAbandoned`, and the scenarios `kill-in-turn`, `wipe-in-turn` and `lose-sole-member`.
