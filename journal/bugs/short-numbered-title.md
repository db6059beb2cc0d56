# The title `LV0001` became a row of the grid

**Found by** a model that tested 0.4.1 before its release.

**Symptom.** A 6×6 lot below it was read as a sliding puzzle of seven rows, with a warning.

**Cause.** To accept first rows such as `AB1` and `ABB1`, fewer than three letters or a doubled one never began a title.

**Fix.** That exception applies only before a single digit.

**Cost.** A first row such as `AB12` needs `--format grid` if no piece continues below it and no other row has a digit.

**Test.** `RejectsATitleWithAShortPrefixAndSeveralDigits` in `ambiguous_input_test.cc`.
