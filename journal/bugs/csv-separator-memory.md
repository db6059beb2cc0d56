# A CSV of 1 MB took 97 of 64 MiB

**Found by** a model that tested the unreleased 0.4.1: `/v1/check` of 30,000 rows with 32 semicolons each.

**Cause.** Only commas and brackets were limited and reserved for. The limit of 4,000 lines had bounded the other
separators, until it rose to 40,000.

**Fix.** A CSV of over 4,000 lines may have 200,000 semicolons and tabs.
Limiting them in every body would refuse tab-indented JSON and wide tables that 0.4.0 accepts.

**Failed attempt.** Reserving memory for them made an idle node of 64 MiB answer 503.

**Cost.** Such a table must be split, as in 0.4.0.

**Test.** `test_long_csv_is_limited_with_each_separator` in `tests/http/request_isolation_test.py`.
