# TOOL-1: clients gave up while a majority was healthy

**Found by** a model that tested 0.4.0, in four forms.

| form | cause | fix |
| --- | --- | --- |
| A cut-off node's 503 for an entry used up `--timeout`. | The retries of entries had a deadline, but no count of nodes. | They also need a failed pass over the nodes. |
| After two minutes behind a pager, the first 503 ended `solve`. | The outage was timed from the last success. | It is timed from the first failure. |
| `cancel` reported an entry's 503 at once. | Only submissions had a retry loop. | Both use `resolve_entries`. |
| One node with an old token ended a command. | Any 401 was final. | 401 and 421 are final once most nodes agree. |

**Cost.** A wrong token is sent to a majority of the nodes, at most 20, before the command exits. If only a minority answers, the
command waits for `--timeout` first.

**Tests.** `tests/cli/failover_test.py`. Its `test_refusal_is_not_retried` asserted that one 401 is final, and now uses 405. `cli_blocked_output`
checks the pager's case, and `cli_slow_link` an import whose upload exceeds the timeout of other requests.
