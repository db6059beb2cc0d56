# The solution before the counts

`solomon`'s optimum was traced after a fraction of a second and shown after 87 s, and a job that reached
`max_positions` discarded a solution that it already had.

## Where to store it

| Option | Verdict |
| --- | --- |
| A field of the job's record | Not built. Records merge by taking the maximum, so a cancellation or a new generation that was derived from an older copy would drop the field. Merging field by field would change the protocol that Spin has checked. |
| A record of its own, complete from its creation | Chosen. Replication, catch-up, backup and the quarantine of differing results apply unchanged. It also answers later `solution_only` submissions. Lists skip it by one bit of the index. |

A read of an unfinished job asks for both records in one round. The write waits 50 ms, so a small job writes nothing
more than before. A failure is written only after the solution, because clients stop polling at the failure.

## `--solution-only`

Four threads on a loaded machine, from submission to result, three runs:

| Puzzle | Whole search in 0.3.0 | Now |
| --- | --- | --- |
| `solomon` | 87 s | 0.52 to 0.62 s |
| `course-9x9-6` | over 41 s | 0.64 s (one run after the fix below; 0.54 to 0.60 s before it) |

The first version reported `course-9x9-6` as unsolvable. The outcome took solvability from the goal count, and labels
count a goal position some depths after they select it. The simulator's small lots had not reached that case; the timing
run did. Solvability now comes from the selected goal, and the check of each representation includes a `solution_only`
job. For the same reason, `max_positions` can count some positions beyond the goal's depth.

With bit matrices, `solomon` converted at 2 million positions, built tables, and ended at 3.4 million: 4.5 to 5.8 s
instead of 0.57 s. A `solution_only` search therefore [converts late](matrix-choice.md). A whole search still converts
early, which delays its `proven_solution` by that much.
