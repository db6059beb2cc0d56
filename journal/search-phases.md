# Search phases

## Problem

A design review found that a bounded search and a backward count of solutions would each add another flag to the engine.
It already branched on `solution_only`, `hardest_start` and `is_measuring_distance` in five files, and a search that ran
out of positions could only end the job or start at the goals. The history ID did not contain `is_measuring_distance`; it
differed only because an action lay between the two searches.

## Options

These were compared by reading, and only the last was built.

| option | assessment |
| --- | --- |
| A table of Boolean traits per phase | Enough for three phases, but the branches would stay, under new names. A rising limit needs code at the end of a phase. |
| Phase objects with their own data | Snapshots, joins and replays carry only `SearchState`, so that data would need a second serialization. |
| Stateless `SearchPhase` classes, with their parameters in a `Phase` message of the state | Chosen. The history hashes the serialized message, so a new parameter cannot be left out of the ID. |

The options now choose only the first phase. `collects_goals` is a parameter, because it changes a step's runs.
A phase begins with a seed round, which resets the depth. `START` reads no role, so it can follow another phase.

There is no successor filter yet, because no phase has one. It belongs in `StepOptions`, derived from `Phase` and the depth.

## Checks

300 simulator seeds passed, and the six planted bugs of the changed files were detected. Snapshots hold the phase, so
the segment files went to version 5. Speed was not measured: the change adds a few virtual calls per round.
