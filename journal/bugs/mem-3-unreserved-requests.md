# MEM-3: three kinds of request exceeded `--memory`

**Found by** two models that tested 0.4.0.

**Symptom.** With 128 MiB, 100 concurrent retries of one submission took 242 MiB, a batch that cancels one job 1,000 times 539 MiB, and a long label with `hardest_start` 874 MiB.

**Cause.** A submission read the existing job or the stored result without a reservation, and estimates left out solution records. A cancellation copied the record once per entry. A grid pads every cell to its longest label.

**Fix.** A submission whose stored record is large reports that size, and starts again under a reservation. Estimates count the solution record. A cancellation handles each ID once. Labels have at most 64 characters.

**Cost.** A submission that meets a result above 16 KiB looks it up twice, and reads it again for the reply. A stored job with a very long label and `hardest_start` can still exceed the limit.

**Test.** `request_isolation_test`: `test_repeated_submissions_and_cancellations_stay_within_the_memory_limit`.
