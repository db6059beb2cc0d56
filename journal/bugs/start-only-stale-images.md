# `render --start-only` left an earlier design's solution beside the new start

**Found by** a model that tested the unreleased 0.4.1.

**Cause.** Without a result, `write_card_images` returned before it removed the other two images.

**Fix.** They are removed first, unless the start image is unchanged. Only a file with the header of neroli's SVGs is removed.

**Cost.** After a change that no image shows, such as an `allowed` mask, all three images stay those of the earlier design.

**Test.** `test_start_only_removes_the_images_of_an_earlier_version` in `tests/cli/design_output_test.py`.
