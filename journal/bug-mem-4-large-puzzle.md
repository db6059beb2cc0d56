# MEM-4: a large puzzle on a small node

**Found by** a model that tested 0.4.0.

**Symptom.** A puzzle of 940 KiB took a node with 64 MiB to 109 MiB. With 128 MiB its job could not be read, and it truncated a batch reply.

**Cause.** Its canonical form has 3.6 MB. The estimate for a reply treated those bytes like a long solution, at 26 times their size. A refused reservation for a later part of a batch closed the connection.

**Fix.** The index knows which share of a record is the puzzle, and the estimate counts that four times. The reader of canonical puzzles no longer lists all tokens. A refused part of a batch answers its entries with 503.

**Not fixed.** The driver of such a job still peaks above 100 MiB. A heap profile shows about 20 copies of the puzzle at once, in the gather's messages, the invitations and the records, and 11 MB in the choice of the key layout. The import of its record is admitted on any node, and can exceed the limit too. They need shared buffers in all of these layers.

**Test.** `request_isolation_test`: `test_largest_puzzle_is_read_and_restored_on_the_smallest_node`.
