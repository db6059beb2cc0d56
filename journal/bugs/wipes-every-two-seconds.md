# A wipe every 2 s: met on idle cores, and still open on busy ones

**Found by** the testers of 0.4.0 and 0.5.0, which were models. The goal is 3 times the undisturbed time, with one of three one-thread nodes wiped every 2 s in `sliding-step-2g`.
All runs had four cores of a machine that other builds and tests shared, and every finished result was exact. "Before" is the program before these fixes.

| load average | representation | program | undisturbed, s | with wipes |
| --- | --- | --- | --- | --- |
| 5 | `auto` | before | 10.0 | 20.2 s |
| 130 | `auto` | before | not timed | 61% after 60 s |
| 130 | `auto` | after | 11.7 to 12.8 | 54 s; 55 s; 69% and 71% after 60 s |
| 20 to 50 | `positions` | before | 45 | 33% after 120 s |
| 80 to 320 | `positions` | after | not timed | 22% after 100 s, and two restarts at depth 0 |

On an idle machine with `auto`, in three alternating runs, the program before took 18, 17 and 24 s with wipes, against 9, 9 and 12 s. After the fixes it took 18, 20 and 27 s, against 11, 10 and 12 s.
Both meet the goal, and the fixes show no gain there. At a load of about 130, the program after them reached no new depth for 45 s in one more run.

## What changed

- A wiped node took 400 to 700 ms to return, and the members waited 300 ms. Most attempts then had two members, and the next wipe took half of the search. They now wait up to 1 s, and nearly every attempt has three.
- The spreading of lost ranges over the survivors never applied, because it tested the members of a listed state, which has none. With it, four steps of `StepThatTakesLongerThanTheIntervalOfTheWipesEnds`
  take 5 to 7 wipes instead of 7 to 17, over eight seeds.

## What failed

- **A wait in proportion to the search time per recovery** shrank to 400 ms during a stall, because the search time excludes the outages.
- **Waiting among nine members too** was tried while the spreading did not apply, and gave no gain. It was not tried again.

## What remains

- At a wide depth on busy cores, the return, the replay and the open step together take over 2 s. No checkpoint is then confirmed, and each wipe lengthens the replay until the search returns to the last one.
  With single positions, the event and file threads, which carry the copies, took more processor time than the search.
- Both restarts at depth 0 followed a stall of the shared disk for about 2 s. The inferred cause is that the repair of the copies waits behind a sync on the one file thread.
- `CheckpointSurvivesTheLossOfTwoNeighborsOnceFailuresRecur` repeated 52 to 84% over 12 seeds. In the seed that was read, the first three wipes came before any checkpoint was confirmed, with 150 ms per write,
  and replayed 41 to 67% of the work so far. The four losses of pairs replayed 1 to 14%. No fix was tried.
- A kill of all nodes in a search's first second starts it again. An earlier snapshot would save under 1 s, and cost every search of that length a write and a sync. It was not built.
