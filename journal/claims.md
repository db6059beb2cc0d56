# A claim chooses the whole first record

**Problem.** A claim chose only a job's submission time. Each request then wrote its own record with that time, and the merge ranked them by state,
generation and digest. So a record that one cut-off node had stored won later, if its state or its digest was higher ([bug](bugs/minority-write-wins.md)).
Two earlier fixes had each moved one more field under Paxos.

**Decision.** The accepted value is the whole first record, inside the claim record. A later request writes that record or none, so all records of
a job descend from one. A record of an earlier release has no such claim, so a version now starts with a *claim version*, and every later job outranks it.

| option | outcome |
| --- | --- |
| The claim holds the whole record. | Chosen. It adds bytes to one write, and no round or sync. |
| The claim holds the record's digest. | A later request cannot write a record that only an absent node has, so the key would be unusable until that node returns. |
| Each record carries its ballot's term, and the highest term wins. | A read can commit and show the record of a lower term between a higher ballot's read and its write. Every write-back would need a ballot. |
| The claim also holds the name, tag and priority. | It does nothing about an import's state or result. |

The others were not built. The claim version is a separate part of the version because a bit of the generation ranks below the state.

## What follows from it

- **A refused request can win.** If a majority has accepted its claim, the repetition gets that name and tag, or the import's 410, in its *first* reply. A 503 has always meant that.
- **The loser takes over as the driver.** The chosen record can name a cut-off driver that has searched alone until `max_seconds`. It fails the job only after a read of a majority shows no successor.
- **A claim holds a puzzle.** If its request died, no client could list or delete it. The coordinator therefore finishes claims that are 10 s old, and they become ordinary jobs.
- **An imported result of an existing job** is not a first record. Its claim has an ID of its own, which no tombstone replaces, so it holds only a digest. If that import dies, one with another result is refused until the first is repeated.
  Mutual exclusion by the existing check of all nodes was rejected: an offer of a crashed importer can still be in flight.
- **A state can fall,** from the end of claim version 0 to a job of version 1. The replica's sets of unsynced ends, and the digest of the tombstones, assumed that it could not.

## What no order can fix

Let L be an unconfirmed record of an earlier release on node 2, which was absent from the upgrade. A claim succeeds on nodes 0 and 1, and its job record reaches only node 0, which is then cut off.
Node 2 returns, a read commits and shows L, and node 0's record later replaces it. If the claim record outranked L, the mirror case would lose a shown L to a claim on a minority. A reader that sees
the claim on one node and L on another cannot tell the cases apart, because the earlier release's write obeyed no promise. It takes two interrupted requests of one key, one on each side of an upgrade without all nodes.
Three further designs fail by argument, and were not built. A reader that raises L above the job record replaces a job that was committed just after its read. A reader that refuses until node 0 returns
denies a connected majority its job, and has no evidence once anti-entropy has replaced the claim by L. A write-back that obeys the promises needs them on disk, which adds a sync to every submission with a key.
`spec/claims.pml` excludes exactly this window (`IS_READABLE`).

An import that cancels a job which exists with the same submission time can also take effect after its 503, like a cancellation. That is the request's own effect, and was allowed when it was made.

## The model

These sizes are from before [the promises replaced the read](small-jobs-on-a-grid.md), which tripled them.

| configuration | states | counterexample without |
| --- | --- | --- |
| restarts and expiry | 2.4 million | the term record, the term floor, the confirmation |
| job records, and one of an earlier release | 0.7 million | the whole record, the claim version |
| a superseded process | 4.4 million | boot records in the replies, a new floor at each catch-up |

## Cost

Three nodes and the client shared four cores of a machine with a load of about 50, in three alternating runs. A job is `small-parking` with `force`, a new key and `wait`.
The differences are within the noise. A submission without a key takes no claim.

| | 0.5.0 | now |
| --- | --- | --- |
| median latency, ms | 5.0, 7.6, 5.1 | 5.4, 5.5, 5.4 |
| jobs/s of 16 clients | 337, 391, 392 | 344, 393, 338 |
| jobs/s in batches of 1,000 | 1,170, 1,141, 1,293 | 1,233, 985, 1,390 |
| import of 8,000 results, s | 0.98, 1.08, 0.92 | 1.29, 1.19, 0.82 |

## The protocol in full

If the request has `wait`, or above 32 nodes, the submitted record waits up to 25 ms for the result (250 ms with both), so that a small job needs one write.
With up to 32 nodes, only the submission whose record is chosen may share that write. Any other driver commits the submitted record first, and gives its result the next generation.

The node gets a majority's promises, reads the job if one of those nodes stores any record of it, and writes a **claim record** that holds the proposed record.
That write's confirmation round also confirms the promises; only nodes that store the record do. The claim record has the job's ID,
and the ballot's term as its generation. No client sees it, and the job record replaces it.

A request that loses waits 1 s for that record, and then writes it as the next driver. The coordinator finishes a claim that is 10 s old, or older while many bytes are claimed.
An imported result of a failed or cancelled job is claimed by its digest, under a hash of the job's ID.

Promises are only in memory. So each term is first committed in the **term record**, the claim record of ID 0, and after a catch-up a node refuses all terms up to it. A node reuses the term of any ballot that it has seen.
