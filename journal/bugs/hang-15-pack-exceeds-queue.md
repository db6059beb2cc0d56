# HANG-15: a pack that exceeded the queue hung `solve`

**Found by** a model that tested 0.4.0: `solve --memory 64MiB` of 1,000 easy puzzles printed nothing.

**Cause.** A node admits a batch whole or not at all, and the client repeated the same batch, which never fits an empty queue.

**Fix.** The client halves a batch that gets 429, 413 or 400 as a whole, and lets it grow by a quarter after each success. A single
entry that is too large is reported as invalid.

That did not end the hang: the node then answered 503, "cannot free 3 MiB", although the same pack passed on a running cluster. A
temporary node is forked, and had inherited the parsed pack, which counts toward its `--memory`. The cluster now starts before any
input is read.

A model that tested 0.4.1 found the same for a node that lacks the memory to parse a batch: it answers 503, and a pack of 1.4 MB exited with 3
on idle nodes of 64 MiB. A submission, cancellation or import is now halved for that error too.

**Cost.** `solve` starts its cluster even if no input is valid. While the queue is full, a pack takes more and smaller requests.

**Tests.** `test_nodes_do_not_inherit_the_memory_of_the_inputs` in `tests/cli/solve_process_test.py`,
`test_pack_whose_batch_exceeds_a_node_is_solved` there, and `test_batch_that_is_refused_whole_is_split` in `tests/cli/failover_test.py`.
