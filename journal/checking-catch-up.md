# Checking the catch-up rule

Release 0.3.0 lost completed jobs inside its fault model, although its Spin model and its simulator
passed. Both had the rule's own assumption built in. The model let a node finish after the timeout
only if the absent and the stale nodes together were a minority, which a node cannot know. The
injector started no fault that would break the same condition.

## Spin

`catch_up.pml` states the rule as a node evaluates it. With the timeout rule, it loses every copy of
a reported record: on 3 nodes through restarts and wipes, and on 5 through wipes and absent nodes.

| new rule | states |
| --- | ---: |
| 3 nodes: first start, restarts, wipes, drops, recovery | 168,310 |
| 3 nodes: first start, restarts, wipes, old disks | 512,056 |
| 4 nodes: restarts, wipes, drops, recovery | 386,851 |
| 5 nodes: wipes | 529,098 |
| `fencing.pml`: 3 nodes, 4 processes | 1,159,240 |

Spin has no symmetry reduction, so the client, the catch-up and the second process are three models,
and only one catch-up at a time interleaves. Without a bound on the boot number, the mutant that
does not unmark an outranked store did not finish: its two processes outrank each other for ever.

## Simulator

The table counts the seeds that lose a job under the timeout rule, without a rolled-back store.

| injector | failing seeds |
| --- | --- |
| Faults on random nodes as soon as all are healthy | 0 of 1,000 |
| The same on a largest minority, ordered by record count | 3 of 1,000; 15 of 5,000 |

Random targets rarely hit exactly the holders of a record before anti-entropy has spread it. Most
failing seeds wipe one minority while another is cut off; one stops all nodes and starts the last
holder late. The new rule passed 7,000 seeds.

Twelve of its first 1,500 seeds failed through the simulator's own mistake: an overwritten store did
not report the change in `verify_files`, as the SQLite store does.

## Planted bugs

| bug | first failing seed |
| --- | ---: |
| `no_founder_mark` | 1 |
| `no_catch_up` | 6 |
| `damage_needs_no_catch_up` | 15 |
| `hung_store_is_never_detected`, `store_files_are_never_verified` | 37 |
| `no_quorum_of_marked_stores` | 82 |
| `every_store_counts_as_marked` | 94 |
| `ready_quorum_is_one_node_short` | 281 |

`damage_needs_no_catch_up` first survived 1,500 seeds. It was found once a damaged node had 1 s
instead of 5 s to turn unhealthy, and had to hold every earlier record when healthy again. Counting
unmarked stores in `choose_catch_up_action` alone survived 1,000 seeds; the survey also declines to
try the absent nodes without enough marks.

Five bugs survived 1,500 seeds: `lost_data_keeps_mark`, `minority_founds_cluster`,
`survey_ignores_boot_id`, `sources_skip_silent_nodes` and `damage_keeps_boot_id`. Each has a
counterexample in Spin, and fails a scripted test on the simulator, which `planted_bugs.toml` names.

So do the two bugs of the confirmation round, which random seeds found in release 0.3.0. They now
survive 6,000 seeds each, even if the offer also keeps its superseded acknowledgements. Boot records
may make that round redundant: a node that has lost an acknowledged record either gets it back from
another acknowledging node, or has left a higher boot record there. No model checks this, so the
round stays.

## Real processes

Each of the eight scenarios of `tests/faults/record_scenarios.py` fails with release 0.3.0. A killed
node's kernel still delivers its queued records when a cut heals within about 17 s, which hides the
loss. The scenarios replace the node's network namespace instead of waiting.

`sliding-step-2g` on 9 nodes was exact while four minorities of 4 nodes were wiped in turn. Each wipe
set the search back to depth 0, so it expanded 3.1 times its positions.
