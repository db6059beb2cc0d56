# HANG-6: one host name that timed out kept the majority apart

**Found by** a model that tested 0.4.0.

**Symptom.** With one lost host whose DNS lookups timed out, the other nodes answered 503 for good after a restart.

**Cause.** Asio runs all lookups on one thread. Each dial of the lost host queued another lookup of 10 s, and the dials
of the live hosts timed out behind them.

**Fix.** `HostResolver` gives each name its own thread, and dials of one name share a lookup. A node no longer waits
for a lookup when it stops.

**Cost.** One short-lived thread per lookup.

**Test.** `test_lookup_that_times_out_delays_no_other_name` of `tests/cli/connection_test.py`.
