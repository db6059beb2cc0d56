# A box with a yard gave only easy cards

**Found by** a model that tested the packs of 0.5.0.

**Symptom and cause.** Daisy needs 28 moves, but its best card had 11. With all pieces it has 5.3 million positions, and a card could have 2 million.

**Fix.** A card of a box can have 8 million, which still fits an attempt's 64 MiB, and a larger design gets a warning.

| 12 cards | hardest three, before | after | CPU seconds, before | after |
| --- | --- | --- | --: | --: |
| Daisy | 5, 10, 11 | 5, 23, 34 | 585 | 587 |
| Huarong Dao | 45, 72, 93 | the same | 190 | 194 |

**Not removed.** The limit itself: a card's ID needs its whole component, and an attempt's work allows only a few searches of this size.

**Test.** `TrayAttemptTest.FindsACardOfMillionsOfPositions`.
