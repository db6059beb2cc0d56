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

**Second fix.** Labels of one character allow 800,000 placements in 1 MiB, and a driver with 64 MiB took 86 MiB for 630,000. Each candidate layout had a copy of the goal tree;
sharing it left 80 MiB. The validation of the result decodes a second puzzle, and halving a placement would save only 10 MB more. So a driver now treats such goals like matrices that it cannot hold:
the job moves to a larger node, or fails with its cause. At 64 MiB, 313,000 placements take 50 MiB, and 370,000 are refused.

**Tests.** `peak_memory_test`: `test_goals_with_230_000_placements` and `test_goals_that_exceed_the_node_fail_their_job`; `request_isolation_test`:
`test_puzzle_with_the_most_placements_is_restored_and_a_larger_one_refused`; `CanonicalFormTest.CompactFormPacksVeryManyPlacements`.
