# Invisible characters hid columns and sections

**Found by** a model that tested 0.4.1 before its release.

**Symptom.** A no-break space, a zero-width space or an inner byte order mark in a CSV header disabled `metric`, `exit` or
`target` without a diagnostic. Concatenated files with byte order marks lost RH-input sections, or were refused as CSV.

**Cause.** Keywords were compared with the raw text, and only the first byte order mark was removed.

**Fix.** `split_normalized_lines` normalizes the text once for format recognition, the request limits and all readers except TOML
and JSON.

**Cost.** Names in such files are normalized too, the text is copied once, and the column of an error does not count removed
characters.

**Regression.** A model that tested the fix found that a tab-separated grid lost cells with only a no-break space. Outside CSV, a
Unicode space beside a tab is kept now, so it is an error again.

**Tests.** `InvisibleCharacterTest` in `ambiguous_input_test.cc`.
