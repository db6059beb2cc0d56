# An underline was read as a row

**Found by** a model that tested 0.4.1 before its release.

**Symptom.** `------` below a title became a seventh row of a lot whose empty cells are `_`: 59 positions instead of 29.

**Cause.** The check for rules passed if other rows had either `-` or `_`, whichever the rule used.

**Fix.** They must have the rule's own symbol. Otherwise the line is the documented error.

**Test.** `TakesNoRuleOfTheOtherEmptySymbolForARow` in `ambiguous_input_test.cc`.
