# A large lot exceeded a small member's memory, and delayed its stop

**Found by** a model that killed, paused and stopped three nodes with 1 GiB, 256 MiB and 512 MiB on two cores, during `--solution-only` jobs of the 12×12 course board.

**Memory.** Once, the node with 256 MiB peaked at 292 MiB. The driver had handed over a search of labels at depth 19, and that member then reported a bucket of 241 MB. It was not the driver, so it ran no probe.
The likely cause is that the stepper checks a bucket's size only after it has expanded its labels. Without faults, that node peaked at 209 MiB, and at 200 MiB with 0.4.1.

**Fix.** The stepper decoded a bucket and all its candidates, with their duplicates, before its first check. It now checks the payload's size first, and joins the candidates whenever they outnumber
the labels and exceed its scratch memory. Smaller buckets are processed as before. The cause was read from the code: the peak was not reproduced, before or after.

**Stop.** SIGTERM took 51 and 60 s on that member while the search was still exhaustive. The depths grow 4 to 5 times. In the first case, the logs show about 25 s until the handover, 5 s of replay, and 21 s for the next depth.

**Tests.** `LabelStepperTest`. The stop has none, because it depends on the speed of the cores.
