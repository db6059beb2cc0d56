# Goals with very many placements exceeded `--memory`

**Found by** a testing model. Another found the refused import.

**Symptom.** 900 goals of 255 pieces took a driver with 64 MiB to 95 MiB. A puzzle of 0.97 MiB with 12,400 goals had a record of
12 MB in a backup, whose import got 503 on the nodes that had exported it. A batch accepted a `puzzle` of 4 MiB.

**Cause.** A heap profile showed two copies of the `Puzzle`, with a vector and an allocation per placement (29 MB), and 18 copies of
the stored text, with 9 bytes per placement. The limit of 1 MiB applied only to text that the node parsed.

**Fix.** An `AnchorList` holds one cell without an allocation, and the catalog refers to the prepared puzzle. Above 10,000 placements,
the compact form has three bytes for each. A gather moves its replies. That driver now takes 41 MiB. A batch refuses an entry whose
goals have over 1 MiB of cells.

**Cost.** A third spelling of placements in stored puzzles. Records of 0.4.0 keep the long form, and can need a larger node for their import.

**Still open.** Labels of one character allow 800,000 placements in 1 MiB. A driver with 64 MiB takes 63 MiB for 340,000 and 93 MiB for
630,000: `known_bug_goal_placement_memory`. The puzzle and the goal tree take 15 MB each there, and are each held twice at times.

**Tests.** `peak_memory_test`: `test_goals_with_230_000_placements`; `request_isolation_test`:
`test_puzzle_with_the_most_placements_is_restored_and_a_larger_one_refused`; `CanonicalFormTest.CompactFormPacksVeryManyPlacements`.
