# `--strict` passed figures that it could not read

**Found by** a model that tested 0.5.0.

**Symptom.** A pack with `8 moves` or `"1,234"` in its `moves` or `positions` column passed unchecked. `1,000` was read as 1.

**Cause.** One value stood both for "unknown" and for "no integer".

**Fix.** `StatedFigure` keeps the text and its values. Grouped digits are read, and `8.000` matches 8 and 8,000. Other text is a finding.

**Cost.** `n/a` now fails `--strict`; an unknown figure is empty, `?`, `-` or negative.

**Tests.** `stated_figure_test.cc`, and `test_each_finding_fails_the_pack_and_keeps_its_row` in `pack_records_test.py`.
