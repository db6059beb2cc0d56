# The walls of a generated lot were read as a vehicle

**Found by** a model that tested 0.5.0.

**Symptom.** `generate --board-size 9 --walls 2` printed a card that `solve` gave 103,164,184 positions instead of 51,888. It refused cards whose walls were apart.

**Cause.** `generate` wrote each wall as `x`, and labels in lower case from the 26th vehicle on. Beside those, the readers took `x` for a label.

**Fix.** Such a card has `#`. Beside lower-case labels, the readers take `x` for walls if it can be no vehicle, and refuse it if it can be one other than the target.

**Cost.** A lot with a vehicle `x` that is not its target, and without `#`, needs another label. A bare grid can pass `--format grid` instead.

**Test.** `TakesNoWallsBesideLowerCaseLabelsForAVehicle` in `ambiguous_input_test.cc`.
