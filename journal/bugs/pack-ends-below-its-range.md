# A pack of lots silently ended below `--max-moves`

**Found by** a model that tested 0.5.0.

**Symptom.** 60 cards of 5 to 45 moves ended at 40, although one of 45 takes a few seconds.

**Cause.** After a second, an attempt accepts any lot from `--min-moves` on, so that a small board still gets its pack.

**Fix.** With an explicit `--max-moves`, each card that has missed its share of the range gets up to 8 attempts that accept only that share. The hardest card goes first: if it fails,
the range is too high, the others stay, and a warning says where the pack ends.

**Rejected.** Strict attempts from the start. An impossible range would cost 4 s for each attempt of each card, instead of about 32 s in all.

**Cost.** That pack now ends at 45, after 101 instead of 36 CPU seconds. A pack whose cards meet their targets is unchanged.

**Test.** `test_lots_reach_the_top_of_their_range_or_a_warning_says_so`.
