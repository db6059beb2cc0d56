# MEM-4: a large puzzle on a small node

**Found by** a model that tested 0.4.0.

**Symptom.** A puzzle of 940 KiB took a node with 64 MiB to 109 MiB. With 128 MiB its job could not be read, and it truncated a batch reply.

**Cause.** Its canonical form has 3.6 MB. The estimate for a reply treated those bytes like a long solution, at 26 times their size. A refused reservation for a later part of a batch closed the connection.

**Fix.** The index knows which share of a record is the puzzle, and the estimate counts that four times. The reader of canonical puzzles no longer lists all tokens. A refused part of a batch answers its entries with 503.

The driver still peaked above 100 MiB. A heap profile showed about 20 copies of the puzzle at once, in the gather's messages, the invitations and the records, and 11 MB in each goal tree. A puzzle above 64 KiB is now stored with bit masks for its lists of cells, which here takes a sixteenth. Its job ID still comes from the canonical form. A goal's long list of empty cells is one condition of the tree.

**Rejected.** Shared buffers in every layer that copies the puzzle. Deflate: its output can differ between versions, and records are compared as bytes.

**Cost.** Records, and so backups of version 2, can have a second form of puzzle text. The records of earlier releases keep the long form, and their memory use.

**Test.** `request_isolation_test`: `test_largest_puzzle_is_read_and_restored_on_the_smallest_node`; `CanonicalFormTest.CompactFormHasCellMasks`.
