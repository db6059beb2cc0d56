# The loss of many workers repeated a third of a search

**Found by** a model that [checked the changed fault tests](../changed-fault-tests-check.md), in the simulator.

**Symptom.** When 20 workers vanished beside three nodes, up to 0.38 of the positions were expanded again.

**Cause.** Each worker's part of a checkpoint, and each of its trace entries, took one turn of a node's file thread. Those threads were saturated, so a checkpoint took 17 depths to confirm.

**Fix.** The parts that have arrived meanwhile share one turn, up to 256 KiB. Over three seeds and nine depths, the worst loss now repeats 0.19.
Removing a checkpoint's files in one turn as well gave 0.17, and alone 0.40. It was dropped, because a long turn looks like a hung disk.

**Limit of the evidence.** A simulated turn takes 150 ms whatever its size. A real node is limited by its bytes, so its gain is smaller, and was not measured.

**Cost.** None.

**Test.** `WorkerLossTest.NodesResumeFromTheLastCheckpoint`, with its bound of 0.3 again.
