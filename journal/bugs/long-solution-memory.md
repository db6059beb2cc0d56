# A solution of 65,000 moves exceeded a small node, which then refused to return it

**Found by** a testing model, and the excess by the model that fixed the refusal.

**Symptom.** A node with 64 MiB took 94 MiB to solve a ring of 254 pieces with labels of 64 characters, and answered 503 for the job.

**Cause.** The derivation of the moves and their verification each held all positions of the solution, 33 MB. The scheduler kept the proven solution as moves, and
copied it. The reply's reservation charged a byte of a label 8.7 times, to cover the labels in `with`, which it did not count.

**Fix.** Both passes hold one position at a time. The scheduler keeps the solution serialized, and releases the outcome before its verification. The index counts the
labels in `with`, so a byte of a label is charged about four times. The node now takes 55 MiB, and returns the job.

**Limit.** A longer solution is still refused with `insufficient_memory`, and the driver does not reserve the memory for its moves, 170 bytes each in two copies.

**Cost.** None measured.

**Test.** `test_smallest_node_finds_and_returns_65_000_moves_with_the_longest_labels` in `tests/http/peak_memory_test.py`.
