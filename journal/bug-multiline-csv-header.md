# A line break in a CSV header hid the header

**Found by** a model that tested 0.4.1 before its release.

**Symptom.** A file with the header `name,"Optimal` and, on the next line, `moves",board` was refused.

**Cause.** The header was searched line by line.

**Fix.** If no single line is a header, the first record of several lines that is one becomes one line.

**Tests.** `ReadsALineBreakInTheHeaderBeforeTheKeyColumn` in `ambiguous_input_test.cc`.
