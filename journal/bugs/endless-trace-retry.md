# A trace without a path was retried forever

A trace that finds no path counts as a digest mismatch, and the search resumes from an older snapshot. That repairs corrupt data, but a
wrong key encoding, found in [a lot with stops](../rule-speed.md#wrong-guesses), failed in the same way each time. The job stayed running,
and the log dropped the error's text.

The recovery policy now fails a job at the eighth mismatch without progress, with the last cause. Digest mismatches count too, since
they can be as deterministic. A driver with a storage fault hands the job over first. The count is the driver's, so a new driver starts
at 0.

With an exception planted in the trace, jobs on one and three nodes failed within 1 to 2 s, with and without `--solution-only`.
