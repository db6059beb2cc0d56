# Journal

Each entry records one design decision: the problem, the options with their figures, and what failed. An entry
describes the code of its time, so its names and figures can be outdated. [The manual](../README.md#documentation)
describes the current release.

## Searching on one core

| entry | question |
| --- | --- |
| [Key layout](key-layout.md), [bit planes](bit-planes.md) | Which bits encode a position, and in which order? |
| [Bit matrices](bit-matrices.md) | How does a matrix apply the moves of both halves, and what does it gain? |
| [Matrix choice](matrix-choice.md) | When does a search convert to bit matrices? |
| [Matrix kernel](matrix-kernel.md) | What limits the speed and memory of bit matrices on one machine? |
| [Matrix bands](matrix-bands.md), [matrix density](matrix-density.md) | How do bit matrices hold trillions of positions, and why are they not faster? |
| [Matrix sides](matrix-sides.md), [table spill](table-spill.md) | Which side does a band store, and where do tables go when memory is short? |
| [Rule table](rule-table.md), [rule keys](rule-keys.md), [rule speed](rule-speed.md) | Where is a move defined, and what do thin walls, stops and groups cost? |
| [Sliced groups](sliced-groups.md) | How are carried and pushed pieces moved in vectors? |
| [Goal depth](goal-depth.md) | Must the last depth of a solution be expanded? |
| [Wide keys](wide-keys.md) | What do large boards and many goals cost? |
| [Weighted positions](weighted-positions.md) | Which positions can be counted without being stored? |
| [Move generation](move-generation.md), [lane generator](lane-generator.md) | How are moves generated in vectors? |
| [Lane labels](lane-labels.md) | How is a parking lot searched without enumerating its positions? |
| [Omitted successors](omitted-successors.md) | Which moves need not be generated? |
| [Block table](block-table.md), [block filter](block-filter.md), [bitmap records](bitmap-records.md) | How are duplicates removed? |
| [Block sort](block-sort.md), [run codec](run-codec.md) | How are keys sorted and compressed? |

## Searching on many machines

| entry | question |
| --- | --- |
| [Ownership and balancing](ownership-and-balancing.md) | Who owns a position, and how does the load stay even? |
| [Distributed matrices](distributed-matrices.md) | Why do bit matrices lose their gain on many machines? |
| [Band migration](band-migration.md), [rounds on 64 machines](rounds-on-64-machines.md) | When do bands move, and where does the time go on real machines? |
| [Direct frames](direct-frames.md), [messages of a round](messages-of-a-round.md), [balance at 600](balance-at-600.md) | Which messages does a round need, and what limits hundreds of members? |
| [Traffic-aware balance](traffic-aware-balance.md) | Which bands should share an owner, and how fast should a slow member lose them? |
| [Measured width](measured-width.md), [steal time](steal-time.md) | How many machines does a depth use, and which? |
| [Conversion width](conversion-width.md), [reversion](reversion.md) | How does a wide search enter and leave bit matrices? |
| [Tiles at scale](tiles-at-scale.md) | How many bytes does the fifteen puzzle send? |
| [Job bursts](job-bursts.md) | Why were a hundred jobs slow on 600 machines? |
| [Small jobs on a grid](small-jobs-on-a-grid.md) | Why did a small job take half a second on 500 machines? |
| [Depth exchange](depth-exchange.md), [lookahead](lookahead.md) | How does a depth end, and what runs during the wait? |
| [Search phases](search-phases.md) | How does one engine run several kinds of search? |
| [Resumption](resumption.md) | Which layer repeats the frames of a failed connection? |
| [Transport](transport.md), [packets](packets.md), [hedged frames](hedged-frames.md) | What does a message cost, and what if one link stalls? |
| [Machine shares](machine-shares.md) | How do jobs share nodes and workers? |
| [Single machine](single-machine.md), [threads and allocator](threads-and-allocator.md) | What does the engine cost on many cores? |
| [Step life](step-life.md), [open steps](open-steps.md) | How do steps overlap, free their input and survive a failure? |
| [Step memory](step-memory.md), [measured allocations](measured-allocations.md), [idle threads](idle-threads.md) | Where do the memory and the time of a large search go? |
| [Admission queue](admission-queue.md) | Which phase of which job runs next? |
| [Slowdown against 0.4.0](slowdown-against-0.4.0.md) | What did the fixes of 0.4.1 cost, and what came back? |
| [Job overhead](job-overhead.md) | What does a small job pay beside its search? |
| [Memory and task limits](memory-and-task-limits.md), [replies](reply-memory.md), [requests](request-memory.md) | How does `--memory` hold? |

## Proving an optimum

| entry | question |
| --- | --- |
| [Bounded search](bounded-search.md) | When does a job leave the exhaustive search? |
| [Additive tables](additive-tables.md), [anonymous cells](anonymous-cells.md), [lane intervals](lane-intervals.md) | Which lower bounds suit tiles, trays and lots? |
| [Table floors](table-floors.md) | How far can the bound of a deep tray be raised? |
| [Beam search](beam-search.md) | How is a good solution found without a proof? |

## Failures

| entry | question |
| --- | --- |
| [Checkpoints and trace](checkpoints-and-trace.md), [checkpoint cost](checkpoint-cost.md), [checkpoint bytes](checkpoint-bytes.md), [logging and leaving](logging-and-leaving.md) | What is saved during a search, and at what cost? |
| [Sent bytes](sent-bytes.md) | What do hundreds of members send each other, and what makes it less? |
| [Stragglers](stragglers-and-recovery.md), [repeated failures](repeated-failures.md) | How does a search advance despite slow and failing nodes? |
| [Recovery policy](recovery-policy.md) | Does a job run, move, wait or fail? |
| [Peer health](peer-health.md) | When is a silent node dead? |
| [Timeout backoff](timeout-backoff.md) | How does a search advance on a congested network? |
| [Promise check](promise-check-0.4.0.md) | Do recorded histories under faults keep the promises? |
| [Replay](replay.md), [at width](replay-at-width.md) | How does a failure cost only what it lost? |
| [Streamed replay](streamed-replay.md), [rented workers](rented-workers.md) | Which recovery is cheapest, and where do copies survive? |
| [Draining](draining.md), [release rule](release-rule.md) | How does a member leave without a pause, which ones should, and when may it exit? |
| [Full disks](full-disks.md) | What happens when a spill finds no space? |
| [Leaving within a step](leaving-within-a-step.md), [sequential spill](sequential-spill.md) | What if a depth takes minutes, or exceeds the memory and the disk? |
| [Job records](job-records.md), [claims](claims.md), [proven solution](proven-solution.md) | How is a job stored on hundreds of nodes? |
| [Catch-up](catch-up.md), [damaged and foreign data](damaged-and-foreign-data.md) | When can a node trust its disk, or an import? |
| [Store notes](store-notes.md) | What shows that a store was not rolled back? |
| [Bootstrap permission](bootstrap-permission.md), [undetected old stores](undetected-old-stores.md) | When may empty, old or partial stores serve? |
| [Roles](roles.md), [deletion](deletion.md), [absent holders](absent-holders.md) | Who sees a job, and how does it leave every file? |
| [Resizing](resizing.md) | How do the voters change while jobs run? |
| [Epoch markers](epoch-markers.md) | Can a restored `cluster.toml` form a second cluster? |
| [One data directory](one-data-directory.md) | Which store does a node start, and which process does a command signal? |

## Checks

| entry | question |
| --- | --- |
| [Reference solver](reference-solver.md) | What are results compared with? |
| [Simulation](simulation.md), [checking the catch-up](checking-catch-up.md) | Which bugs do the simulator and the models find? |
| [Promise check](promise-check.md), [on separate machines](separate-machines-check.md) | Do real processes keep the guarantees? |
| [Cuts and lookaheads](cut-and-lookahead-check.md), [analyses and rule keys](design-check.md) | What did faults and a second solver that were aimed at them find? |
| [Late changes](late-changes-check.md) | Did changes that only their authors had tested hold? |
| [Privacy](privacy-check.md), [resizes](resize-check.md) | Do roles, deletions and resizes hold under faults? |
| [Endurance in simulation](endurance-check.md), [on processes](endurance-process-check.md) | Do stops, spills, replays and copies hold together? |
| [Promises of 0.5.0](promise-check-0.5.0.md), [its last changes](release-changes-check.md) | Do results stay exact where its mechanisms meet? |
| [Changed fault tests](changed-fault-tests-check.md) | Are they as strict as those of 0.5.0? |
| [Upgrades to 0.5.0](upgrade-check-0.5.0.md) | Do earlier releases upgrade whole, and do their bugs stay fixed? |
| [Interface review](interface-review.md) | What did a model that had not written the code find? |
| [Deployment](deployment.md) | How are containers, ARM and the Python client checked? |
| [Tooling](tooling.md) | How is the program linked, and what does CI cost? |

## Tools for designers

| entry | question |
| --- | --- |
| [Ambiguous input](ambiguous-input.md), [outer lines of a grid](outer-lines-of-a-grid.md) | What if a file has two readings? |
| [Generation](generation.md), [box packs](box-packs.md), [analysis](analysis.md), [booklet](booklet.md), [printer's booklet](printer-booklet.md) | How are packs made, checked and printed? |
| [Forecast](forecast.md) | How large is a puzzle, and how long will it take? |
| [Command line](command-line.md) | How does `solve` start a cluster, submit a pack and retry? |
| [Finding jobs](finding-jobs.md) | How is a list selected from a million jobs? |

## Bugs

Each `bugs/*.md` file records one bug: who found it, how it showed, its cause, its fix with any failed attempt, its cost and
its test. [The first](bugs/ans-1-mixed-attempts.md) is the worst: two attempts of one search could mix their positions.

## Figures of releases

| entry | content |
| --- | --- |
| After 0.5.0 on [one machine](figures-after-0.5.0.md) and on [clusters](figures-after-0.5.0-cluster.md) | The cost of the fixes, and where the time of a deep tray goes |
| 0.5.0 on [one machine](figures-0.5.0.md) and on [clusters](figures-0.5.0-cluster.md) | Targets, limits, and where the time goes |
| [0.4.1](figures-0.4.1.md) | Its cost against 0.4.0 |
| 0.4.0 on [a cluster](figures-0.4.0-cluster.md) | Targets, predictions and misses |
| 0.3.0 on [one machine](figures-0.3.0-one-machine.md) and on [a cluster](figures-0.3.0-cluster.md) | Times, targets, misses, and comparisons with other solvers |
