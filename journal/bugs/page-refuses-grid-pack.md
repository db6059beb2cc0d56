# The page refused a pack of 600 grids

**Found by** a model that tested the fixes for 0.4.0.

**Symptom.** `/v1/check` answered "the text has more than 4000 lines", although the page takes packs of 1,000 puzzles in any format.

**Cause.** The limit on lines stood in for a limit on entries, but a grid has several lines.

**Fix.** The parser counts the entries as it reads them. The limit on lines is 40,000, which fits 1,000 of the tallest boards.

**Test.** `request_isolation_test`: `test_public_path_and_long_json_text`.
