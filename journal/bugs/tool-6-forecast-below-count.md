# A forecast below the true count

**Found by** a model that tested 0.4.0.

**Symptom.** `check` gave half the positions of a lot with 14 columns as its upper bound. A running job of 2.1 billion positions showed "at most about 580 thousand".

**Cause.** A large design's placements are sampled, and one unbiased sample was shown as a bound. The priorities let the cars of a lane overlap, and corrected for crowding as if cars could go anywhere, so most samples were far too low. A running job's figure is an extrapolation, but had the label of a bound.

**Fix.** The priorities respect lanes and covered cells, and the crowding term omits cars. The figure is the greatest of five samples plus a quarter of their range. A running job says "about". On 25 lots of independent columns, the figure was 0 to 6.5 times the count, and is now 0.997 to 1.9 times.

**Failed attempts.** The margin alone left 0.0005 times the count on the widest lot. Priorities proportional to the share, instead of its square root, lost every sample on two workloads.

**Cost.** A sampled count takes about twice as long, and is higher.

**Test.** `PlacementCountTest.IsAnUpperBoundOfALotWithManyLanes`.

**A second margin.** `parking-slide-2g` still got 0.96 times its count, because all five samples were low. A sampled figure
of `check` is now multiplied by 1.5, which `SamplesLargeDesigns` checks, and every workload's is above its count. That is
still no proof. Bounds that need no samples ignore the overlaps of pieces or their numbers, and were not built: they
would be too high by orders of magnitude.
