# The page ignored the extension of an opened file

**Found by** a model that tested 0.4.1 before its release.

**Symptom.** The page refused files that the command line reads: a `.toml` file with quoted keys, and a `.csv` or `.tsv` pack below a
title such as `name = Spring` or `Wall: part 1`.

**Cause.** The page sent every text as `text/plain`.

**Fix.** It sends the media type of the extension. A node treats `text/csv` like the extension `.csv` if the text has a CSV header.
`format=csv` was no alternative, because it also confirms ambiguous tables.

**Second fix.** A model that tested the first found that the extension outlived edits that left a bare grid. `.toml` now applies only to a text with a
line that sets a key, and `.json` to one that begins with `{` or `[`.

**Tests.** `test_extension_of_an_opened_file_selects_its_format` and `test_extension_does_not_apply_to_a_text_of_another_format` in `tests/page/text_test.py`.
