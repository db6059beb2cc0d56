# Deleting a job

## Problem

Removing an unreleased design meant filtering a backup by hand and starting a new cluster. A deletion must survive old disks,
late drivers and imports, and the bytes must leave every machine's files.

## A highest state

A tombstone is the highest `RecordState`, so the quorum write, the catch-up and anti-entropy spread it unchanged, and merging by
maximum makes it permanent. The ordered comparisons of states became three predicates first; otherwise a deleted job would have
counted as complete in about half of them.

| question | options | choice |
| --- | --- | --- |
| A node serves a committed result without a round, so one that missed the tombstone keeps serving it. | A round for every read, which ends reads without a majority; or name that node. | Name it. The guarantee about cut-off nodes stays. |
| The solution record has the puzzle too, and a late driver can write it. | The deleting node writes two tombstones, and a crash between them leaves the solution forever; or every replica derives one from the other. | Derive, in one transaction. It costs a second index entry of 88 bytes per deleted job. |
| A repeated `delete --tag` finds no job, and would exit with 0 beside a cut-off node. | Keep a hash of the tag, which a dictionary reverses; ask each node for its jobs with the tag, which misses one that has only a solution record or position files; compare digests of all tombstones. | Digests, against those of a ready majority. A deletion by ID does not use them, because concurrent deletions would make nodes differ. |
| An import has the tombstone of a job that exists. | Delete; skip; refuse. | Refuse and name it. The converse is skipped and counted, because a refusal makes the client bisect its batch. |

`spec/deletion.pml` has 36,648 states. Each of five rules has a counterexample when it is omitted.

## SQLite's `secure_delete` is not enough

Debian's SQLite has it on, and it zeroes freed cells and pages. But when rows grow, SQLite rebuilds their pages and leaves copies
of the moved cells between the cell pointers and the content. With 3,000 rows that were rewritten four times, 146 of 2,700
replaced rows were still in the file after a truncating checkpoint (SQLite 3.40.1).

| option | cost |
| --- | --- |
| `VACUUM` | It rewrites the whole store for each deletion, needs as much free disk, and breaks the check that a store never shrinks. Not built. |
| Zeroing in the VFS during checkpoints | It misses the pages that earlier releases wrote. Not built. |
| Zeroing those gaps after a checkpoint | Chosen; it leaves none of the 2,700. The monitor already reads each page at a start and each frame at a checkpoint, so it knows the affected pages without further reads. It zeroes them early once there are 4,096, so that a deletion cannot look like a hung store. |

## What else held users' text

- Log entries of searches have piece labels and solutions. A removed file stayed under an anonymous temporary name while a task
  used it. It now keeps its job's ID in that name, and a machine confirms only when it is gone.
- Three log lines could quote a puzzle through an exception. They now omit the cause.
- `solve --config --tag` checked duplicates through jobs without a tag, which `delete --tag` would have left behind.

## A wrong guess

A read of a committed result seemed safe, because the index says that it is committed. Seed 160 of the simulator reported a
deletion that 1 of 7 stores held: the read was queued behind the tombstone's write, and returned the store's newer row. A
quarantine could be reported early in the same way. Such a read now takes a round.

## Times

Three nodes with one thread each on three cores, durability on, on a machine with a load of 50 on 32 cores:

| request | three runs |
| --- | --- |
| `delete ID` of a complete job, with the start of the command | 36, 49, 41 ms |
| `delete --tag` of 10,000 jobs | 2.6, 2.5, 3.1 s |
| solving that pack, for comparison | 4.3, 4.8, 4.2 s |

Tracking the pages costs writes nothing measurable. Solving the pack twice took 8.9, 8.0 and 7.3 s at 5f97a023, and 8.1, 7.4 and
7.5 s at 3df2fb67, alternately; the later commit has other changes too.

## A worker that returns

A worker that was killed, stayed away for 8 s and missed a deletion was listed again 0.03 s after its start, with the job's position file.
It now lists its files before each request to join, and sends the request only if a ready node has no tombstone for them. It was then
listed after 0.56 s, without the file; with a file of a running job, after 0.08 s as before. A paused worker already erased within the 2 s
before it asked to join. These are single runs. If that node lacks the tombstone yet, the sweep of ended jobs removes the files seconds later.

Ignoring invitations until the check ends was rejected: a driver would wait for the listed worker, and then exclude it.

## Left open

- A worker is dropped from the roster after 5 s of silence, so a reply could not name one that had been absent for longer. The [holder record](absent-holders.md) now does.
- A list can omit a job whose tombstone only a minority holds. An exact list would need the erased sort keys.
- The `proven_solution` of a job that is imported as failed or cancelled is replayed, but not proven again. Every field that could
  support it is as editable as the solution, and a new cluster has no key of the old one. A fix needs a search after the import,
  with the solution shown as `best_known_solution` until then. Nothing would start that search, and 0.4.1 documents that a restore keeps the
  solution, so it stays. An imported result's optimum and an imported `lower_bound` are trusted alike. `RecordValidationTest` covers what is checked.

## The protocol in full

A **tombstone** keeps a job's ID, owner and submission time, and has generation 1 if the job was quarantined. It stays forever, because an old disk of any age can return. A replica stores it in one transaction with a tombstone for the solution record. Before it acknowledges that, and at every load, it empties the store's log and zeroes the unallocated space of the pages, which SQLite's `secure_delete` misses.

After the commit, the node sends the tombstones to every node and worker. Each confirms once it has no position file of the jobs, and ignores their drivers from then on. An unlisted worker asks to join only once a ready node has no tombstone for its files. A request without IDs confirms the nodes that have the same tombstones as a ready majority; a repeated `delete --tag` needs it, because the tags are gone. A node with a `*.corrupt` file does not confirm.

The **holder record**, of state 0, has a range of submission times for each removed node and each worker's data directory, which has a random ID in its file `directory-id`. The coordinator adds a job when it grants the worker to it, and narrows the range once the worker lists no such file. A deletion names each absent machine whose range has one of its jobs.
