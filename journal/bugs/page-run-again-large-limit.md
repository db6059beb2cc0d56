# Run again failed for a limit above 2^53

**Found by** a model that tested the fixes after 0.4.0.

**Symptom.** For a job with `--max-positions 1e18`, **Run again** showed "Do not know how to serialize a BigInt".

**Cause.** Replies were parsed into BigInt, but requests were written by `JSON.stringify`.

**Fix.** `formatExactJson` writes the digits, and the editor reads a long limit as a BigInt.

**Cost.** None.

**Tests.** `test_position_limit_above_double_precision_is_kept` in `tests/page/options_test.py`.
