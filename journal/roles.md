# Roles, owners and revocations

**Problem.** A model that tested 0.4.1 as an operator gave a freelancer a token. With it, the freelancer read an unreleased
design, exported every job and cancelled another's. Also, a token was valid on any node whose `client_tokens` still had it.

## Where the scope is enforced

| Option | Why, or why not |
| --- | --- |
| Each route compares the job's owner. | The 14 job routes reach jobs through nine service methods, some only for a size or a wait. A long poll would wait for a foreign job before its 404, and a refusal for memory would state the job's size. |
| A principal parameter in each method of `JobService` | Every caller changes, and a method can ignore it. |
| **`JobAccess`, with one implementation per owner** | A route gets only that interface, and a new method does not compile until the owner's implementation has it. |

That implementation replaces a foreign ID by one that no job has, and calls the ordinary code. The replies are then equal by
construction. They must be, because an ID is a hash that a designer can compute from a guessed name, key and puzzle. A route's
roles have no default, and `tests/http/roles_test.py` fails for a route that its table lacks.

The index keeps the owner in its text, behind one spare bit, so an entry still has 80 bytes and an admin's job costs nothing.

## What else told one owner about another

Reading the code found these. None is an access to a job.

| Channel | Fix |
| --- | --- |
| `from_stored_result`, `source_job_id`, and the time of a reused result | The owner enters the hash of the lookup. Filtering afterwards would fail: the store returns one record per hash, which could be another's. |
| A *solution record* is reusable too, and had no owner. | It has its job's. |
| The same key gave the same job. | The owner enters the ID, and so the claim. |
| `waiting_reason` names the blocking job. | A foreign ID is replaced. |
| A 429 counts all unfinished jobs; `useful_worker_count` and `/metrics` show their size. | Omitted, or 403. |
| A cursor has the digest of a snapshot of IDs, so a forged one tests a guess. | An owner's snapshots have an element of their own. |
| Concurrent searches of one puzzle share tables that take seconds to build. | The cache's key has the owner. A key by job was simpler, but would slow an admin's concurrent duplicates. |

The cost is that two owners search one puzzle twice. Admins do not reuse a designer's result either, so deleting that leaves no copy.
Load remains visible: designers share the queue and the machines.

## Revocations

| Option | Why, or why not |
| --- | --- |
| Only a replicated record | Catch-up delivers it after a restart. A node that was paused or cut off becomes healthy without a catch-up. |
| The set of revocations in heartbeats | A new coordinator must first merge it from a majority, and health gains a condition. |
| Each node reads all revocations once a second. | N gathers per second, even without clients |
| **A read when the token is used, with a lease of 1 s** | No change to membership or replication, and no cost for the main token |

The record has the form of a claim record, which replication already copies and every list already omits.
`spec/revocation.pml` (1.0 million states) shows that the lease must count from the start of the read, that the command must wait
for it if a node has not confirmed, and that a healthy node must refuse when the read fails.

A first design let an unhealthy node skip the read for every request. When a partition heals, a node reaches a majority before it
is healthy, and would have served an export. It now skips the read only for what must work without a majority.

The main token has no revocation record. Under systemd, the nodes would refuse the old one before they have the new one.

Median time of `GET /v1/jobs/ID` for a committed result, from Python, with three nodes on three cores of a loaded machine:

| Request | Three runs of 1,500 | One per second, 7 in all |
| --- | --- | --- |
| Main token | 435, 358, 446 µs | 1.5 ms |
| Designer, own job | 417, 423, 515 µs | 2.1 ms, with the read |
| Designer, foreign job | 562, 654, 591 µs | |
| Designer, unknown ID | 631, 616, 587 µs | |

## The record of a revocation

`revoke-token` commits a record whose ID is a hash of the token, in the form of a claim record, so no list or export has it. A node that finds a revocation in its `client_tokens` also writes that record.
