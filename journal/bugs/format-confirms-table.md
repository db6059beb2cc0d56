# Any `--format` confirmed an ambiguous CSV table

**Found by** a model that tested 0.4.1 before its release.

**Symptom.** With `--format fogleman`, ditto marks merged two rows without an error. The option also disabled the checks of boards with `/`.

**Cause.** Those checks ran only without `--format`.

**Fix.** Only `--format csv` disables them.

**Cost.** A table that needs both options takes `--format csv` and `--target`.

**Test.** `AcceptsOnlyFormatCsvAsConfirmation` in `ambiguous_input_test.cc`.
