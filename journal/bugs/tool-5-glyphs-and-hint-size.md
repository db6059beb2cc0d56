# TOOL-5: the booklet dropped letters, and `hints` ran out of memory

**Found by** a model that tested 0.4.0.

**Letters.** `Київ` printed without its `ї`. libharu 2.3 embeds the components of a composite glyph, but not the components of
those. The canvas now follows the `glyf` table to its end. Embedding the whole font would add megabytes for a large one.

**Hints.** A table that counted as 0.56 GiB ended in `bad_alloc`. A row of over 1,002 bytes takes an overflow page of 4 KiB, and
`sqlite3_serialize` fails at 2 GiB. The page size now follows the row size. That alone left the pages half empty, 2.1 times
the counted size, so a database of over 1 GiB is compacted first.

**Cost.** The compaction takes time and temporary space, only for tables near the limit.

**Tests.** `test_booklet_prints_a_composite_of_composite_glyphs` and `test_hints_of_a_large_board_take_about_their_counted_size`
in `tests/cli/design_output_test.py`.
