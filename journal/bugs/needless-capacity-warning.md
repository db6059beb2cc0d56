# A search of numbered tiles warned of a capacity that it did not need

**Found by** its author, a model, on 4×4 tiles.

**Symptom.** `tiles-2x7-44g` peaks at 5.2 GB. Its forecast was 49 GB at 0.06% of the positions, 16 GB at 1%, and within a factor of 2 from 1.7% on.

**Cause.** The count of placements included both parities. The bytes per position come from thin depths, which take up to five times as many as the widest.

**Fix.** The count is halved if two tiles can take the same cells. Until 1% of the positions are searched, a warning needs six times the capacity.

**Cost.** A smaller shortage is reported later. The early figure itself stays up to five times too high: nothing measures a dense depth before one exists.

**Tests.** `PlacementCountTest.CountsOneParityOfNumberedTiles` and `JobForecasterTest.WarnsOnceThePeakExceedsMemoryAndDiskTogether`.
