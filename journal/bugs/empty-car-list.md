# A car list without cars crashed the node

**Found by** a model that tested the fixes of the readers. It was never released.

**Symptom.** The header `car,orientation,x,y,length` alone, with a board size, ended every process that read it. The page checks while a user
types, and a client retries on the next node.

**Cause.** The new error for [two readings of the coordinates](ans-6-car-list-coordinates.md) took the position of the first car.

**Fix.** A list without cars is an error before any coordinate is interpreted. The fuzzer had not reached this input in its 20 s, so it now
also reads its input's first line alone, and tries the readers' options.

**Test.** `AmbiguousCarListTest.RejectsAHeaderWithoutCars`.
