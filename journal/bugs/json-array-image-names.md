# Images of a JSON array were named like duplicates

**Found by** a model that tested 0.4.1 before its release.

**Symptom.** `render` wrote `STEM-start.svg` and `STEM.2-start.svg`.

**Cause.** An element of an array has an index, but no line number.

**Fix.** The names are `STEM-INDEX`, as its puzzles are named `STEM[INDEX]`. Several elements can share a line.

**Cost.** The names of these files change.

**Tests.** `test_images_of_a_json_array_are_named_by_index` in `render_test.py`.
