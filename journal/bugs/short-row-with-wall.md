# A short database row with `#` was refused

**Found by** a model that tested 0.4.1 before its release.

**Symptom.** `1 ..#.AA..........` was read as a row of a grid, and refused.

**Cause.** A board of up to 32 characters was recognized only without `#`.

**Fix.** A 4x4 or 5x5 board beside a count can have `#`.

**Tests.** `ReadsAShortDatabaseRowWithAWall` in `ambiguous_input_test.cc`.
