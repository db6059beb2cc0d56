# LOSS-6: `render` and `hints` overwrote their input

**Found by** a model that tested 0.4.0: `render pack.csv --booklet pack.csv` and `hints pack.json -o pack.json`.

**Cause.** `render` had no check. `hints` compared the output with each entry's path, which for an element of a JSON array
ends in `[1]`.

**Fix.** Both compare the output with the files that the command reads, also those under a directory.

A second model found that a `-wal` file of the replaced database gave readers the previous design's hints. `hints` now
removes SQLite's journal files.

A third model passed the check with `out/../lots.txt`, where `out` did not exist yet, and made that removal delete an input named
`spring-journal`. The output is now resolved first, and the journal files are checked too.

A model that tested the unreleased 0.4.1 found that an SVG path could still be a link to an input. `render` now checks
those paths too (`test_no_image_replaces_an_input`).

Another found that `--booklet DIR/token` replaced the token of the cluster in `--config`. `render` and `export` now
share one check, which includes the cluster's files (`test_no_output_replaces_a_file_of_the_cluster`).

`export DIR/client_tokens` still passed while that file did not exist, and then no node started. The check now compares
paths too (`test_no_output_creates_the_client_tokens_of_the_cluster`).

**Cost.** None.

**Tests.** `OutputFileTest` in `tests/cli/design_output_test.py`.
