# An independent check of roles, revocations and deletion

A model that wrote none of this code listed the promises of the manual, read the code, and then used real clusters of three to seven
nodes with one thread each. Every name, tag, key and piece label had a marker, and each check of an erasure searched every byte of the
data and cluster directories for it.

## Faults found

| fault | how it was found | fix |
| --- | --- | --- |
| **A deleted job stayed in `jobs.db.salvaging`,** although the node confirmed the deletion. | The code removed that file only in the next salvage. A first attempt, SIGKILL during the salvage of a deleted database, left nothing, because the next start salvaged again. If only an empty log was deleted, the next start finds an intact store, and 13,248 markers stayed. | Each open of the store removes the partial copy. |
| The manual said that `*.corrupt` files keep deleted jobs, but that pattern misses `*.corrupt-wal`. | Reading | It names both. |
| The Python client's `submit_job(wait=...)` took a node's long poll for a hang after 3 s, and could report a healthy cluster as unavailable. | Reading | The wait extends the response timeout. |
| `wait_for_job(timeout=1)` ignored its timeout while no node answered. | It took 12 s with three paused nodes and `retry_timeout=8`. | The timeout bounds the retries and each socket. |
| The page showed a deleted job of a pack as `invalid`, and counted it as an error. | Screenshot | It is `deleted`. |
| The tab's title kept a job's name after its token was revoked. | Browser | The title is reset. |
| The only Kubernetes service includes unready pods, so an ingress would send requests to them. | Reading | A second service; no cluster has run it. |

## Promises that held

| promise | trial |
| --- | --- |
| Another's job looks like an unknown ID. | Equal replies on each route and batch, by ID and prefix, before and after its deletion. A single read is also equal on a node that is cut off. |
| One key and puzzle of two designers give two searches. | Different IDs, and no stored result |
| Stores of 0.3.0, 0.4.0 and 0.4.1 erase. | 300 jobs each, with one node killed; 200 deleted after the upgrade; then an import of the old backup, and the old disk on one node. No marker stayed. Position files of 0.4.1 go too. |
| A deletion survives faults. | Two designers submitted and deleted 699 jobs on three nodes and 641 on five, running ones too, each during 60 s of kills, pauses, stops and old disks, and one wipe. No confirmed node showed or held one. |
| A rolled-back volume, a full disk, and a worker that is killed or paused | The node answers 410 or 503. The full node is named until it has space. The worker erases within 4 s of its return. |
| A partition | The node is named. It showed the result until 1.7 s after the partition, the last 1.1 s as a healthy node, which the manual allows. It refused a revoked token before it was healthy. |
| `cluster recover` without one of the two nodes that had a tombstone | The third erased the job. |
| `waiting_reason` names no job of another owner. | Three jobs queued behind four of another designer |
| Scripts for 0.4.1 work. | Its own tests of credentials, revocations and backups pass, except one assertion of the backup's version number. Its CSV columns are a prefix of today's. |
| A resize from 3 to 7 nodes, and on to 3 new ones | 181 deletions meanwhile, and a revocation that no file had, held on the new nodes. |
| Imports in either order | Tombstones first: 11,212 jobs stay deleted. Tombstones last: each is refused by its ID, in 4 s. |
| A client token is as available as the main one. | With one of three nodes paused or killed, ten concurrent clients had no error and no request over 40 ms. With two paused, a designer's read of a stored result waited 2.5 s once, and the main token's did not. |

The simulator now has two designers in every fifth seed, who also read, cancel and delete each other's jobs. Seeds 1 to 1,000 pass.

## Times

Single runs with 13,000 jobs on three nodes, which shared three cores of a machine with a load of 60 on 32 cores:

| request | time |
| --- | --- |
| `jobs --limit 0` of a designer with 3,000 or 10,000 | 0.3 s, 1.3 s |
| a designer's first page, also sorted | 9 ms |
| `POST /v1/batch/delete` of 1,000 | 0.3 s |
| `delete --tag` of 10,000, beside four clients that delete single jobs | 5.1 s |

## Left as documented

- `delete` exits with 0 although a worker that has been absent for over 5 s has position files of the job, or a node has it in a
  `*.corrupt` file. Naming the worker needs a stored list of former workers, and a way to forget rented machines.
- A node that is cut off, and whose `client_tokens` is old, serves stored results to a revoked token.
- A token that only `POST /v1/cluster/revocations` has revoked still appears in `list-tokens`, which reads the file.
