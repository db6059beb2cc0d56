# ANS-14: two different puzzles had one `component_id`

**Found by** a model that tested 0.4.0: four tiles whose goals are the rotations of the corners, and four whose goals are
the reflections.

**Cause.** Classes are hashed without labels, by their rules and goal cells. Classes with equal hashes were taken for
interchangeable, although the goals can relate them differently.

**Fix.** If two classes that the goals name have equal hashes, the positions with the least hash also add the goals, with
each class identified by its cells in that position. One position and those goals determine the component, so no
canonical order of the classes is needed.

**Rejected.** More rounds of refinement cannot separate these two goal lists. Binding the goals at every position would cost
a pass over all goals per position.

**Cost.** The ID of such a puzzle differs from that of 0.4.0. All other IDs are unchanged.

**Test.** `PuzzleAnalyzerTest.SeparatesGoalListsThatGiveEachTileTheSameCells`.
