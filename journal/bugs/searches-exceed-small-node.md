# Several searches exceeded a node of 64 MiB

Testers (models) found it with designs of about 200 distinct pieces, and with one large job beside 1,500 smaller ones. It also failed `cli_limits` now and then.
Puzzles and move generators were not charged, admission ignored them, and free pages stayed resident until a timer.
[Measured allocations](../measured-allocations.md) has the fixes, their figures, costs and tests.
