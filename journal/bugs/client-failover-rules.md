# The clients followed different rules

**Found by** a model that tested 0.5.0; the last two rows by a comparison of both clients.

| symptom | cause | fix |
| --- | --- | --- |
| `delete PREFIX` exited with 3 beside a connected majority. | It sent one batch, and a cut-off node answers a batch with 200 and its entries with 503. | Deletions use the retry loop of submissions and cancellations. |
| `cancel --tag` left the duplicate checks of `solve --strict --tag` running. | Only `delete` knew their tag. | Both select through one function. |
| The command line failed behind an ingress. | It sent no TLS server name. | It sends every host that is not an address. |
| `submit_job(wait=3600)` blocked on a paused node, and `wait_for_job(timeout=10)` timed out on a complete job. | One attempt took the whole wait. | A wait is a series of 2 s polls, and a timeout applies after a pass over the nodes. |
| Python rejected an intermediate or own certificate in `http_ca_file`. | It required a chain to a root. | It permits a partial chain. |
| Python refused `ferry-6x6.csv`. | It dropped the file's name, which has the board's size. | The name is the default of `name`. |
| A Python client stopped working after `rotate token` or `rotate certificate`, or after a resize that removed its nodes. | It read the files once. | It reads them again after a pass without an answer. |
| Python retried for 60 s when every proxy refused a request with 413. | It took that for another server. | A majority of such replies is a refusal. |

**Cost.** A waiting Python client sends a request every 2 s instead of every 10 s.

**Tests.** `tests/install/client_faults_test.py` runs each command and each call against each fault. Also `test_cancellation_of_a_tag_includes_its_duplicate_checks`
and `test_file_name_gives_the_name_and_the_size_of_a_car_list`.
