# SEC-4: withdrawn credentials stayed valid

**Found by** a model that tested 0.4.0.

| Symptom | Cause | Fix |
| --- | --- | --- |
| One of two concurrent `revoke-token` was lost. | Both rewrote `client_tokens`. | Commands that change or copy credentials lock the directory. |
| A token that was revoked during a rolling restart returned. | The restart kept copying the files that it had read at its start. | It reads them for each start, under the lock. |
| `reload` kept a token whose line was commented out. | The node rejected the whole file, and the command never learned that. | `#` starts a comment. The command validates the files first. On SIGHUP, a node skips only a malformed line. |
| `reload` over ssh kept the tokens of a deleted file. | The hosts' copies stayed. | They are deleted. |
| `rotate token` never succeeded under systemd, or with a host down. | It gave up unless every node had accepted the new token. | It always rotates, and exits with 3 while a node may have the old files. |
| A worker with the old secret kept searching. | Open connections outlived their secret. | A node closes all connections when its secret changes. |

The common cause was that no command confirmed its effect. A node now also accepts a digest of the credentials that it has
loaded in place of the main token, and each command probes with the digest of the directory's files. Reporting the digest
in `/v1/cluster` was rejected, because every holder of a token could then test guesses of the secret offline.

A review found two more cases: `rotate token` kept an old main token that was also in `client_tokens`, and `revoke-token` kept
a token that had a second name.

**Failed attempts.** A lock for the whole restart delayed an urgent revocation. The first confirmation verified the certificate's dates, so no reload succeeded with an expired one.
It also required `http.key` in the directory, although only the hosts need it.

**Cost.** `rotate secret` is a short partition: running searches recover, and requests can get 503 until a majority has the
new secret.

**Tests.** `tests/cli/revocation_test.py`, `TcpNetworkTest.ChangedSecretClosesOpenConnections`, and the tests of a deleted
token file, of a failing host and of a revocation during a restart in `tests/cli/ssh_test.py`.
