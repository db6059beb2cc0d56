# Deep trays on separate machines

**The questions, written before the tests.** Each needs separate machines: on one host, processes share idle cores, and have no tunnel and no hypervisor between them.

1. 64 × 1, a rehearsal of question 2: what do 0.3.0, 0.5.0 and main spend on a deep tray, by thread and function, and why is the exchange slower than that of 0.3.0?
2. 499 × 1: where does the time of a deep tray go, stage by stage? How does a round's time depend on the width, the representation, the grid, checkpoints and retirements?
