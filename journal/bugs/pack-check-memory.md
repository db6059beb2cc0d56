# Checking a pack exceeded `--memory`

**Found by** a model that tested 0.4.1 before its release.

**Symptom.** `/v1/check` of 1,000 tile puzzles of 12×12 took a node with `--memory 64MiB` to 107 MiB. A pack sent to `/v1/jobs` took 82 MiB.

**Cause.** Both kept every resolved puzzle, and the check reserved at most 12 MiB for those and its reply.

**Fix.** Both hold one puzzle at a time. A reply of over 4 MiB is first only measured, and then built with a reservation of its size.

**Cost.** Such a pack is parsed twice, and gets 503 if the node cannot free the reply's size, as for these 46 MiB on that node.

**Test.** `test_pack_of_large_puzzles_is_read_one_at_a_time` in `peak_memory_test.py`.
