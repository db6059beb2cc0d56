# Naming the machines that a deletion cannot reach

**Problem.** A deletion asked the machines of the roster. A worker leaves that after 5 s of silence, and a removed node for good, so `delete` exited with 0
while their disks held the job ([bug](bugs/deletion-confirmed-beside-copies.md)). The cluster must remember them, also through a restart of all nodes, without naming them for every job.

**Decision.** One replicated record has a range of submission times per machine. A tombstone keeps that time, so a repeated `delete --tag`, which no longer knows its jobs, can use the record too.

| option | why not |
| --- | --- |
| A removed node erases its own store. | One that is down never learns of its removal, and an automatic erasure destroys what may be the last copy after a mistaken resize. |
| The coordinator notes a worker when it drops it. | Nobody drops a worker that dies during an outage of the nodes. |
| A list of job IDs per worker | It grows with every lost worker of every job. Ranges can be combined without losing a job. |
| Name every departed worker for every job. | With rented workers, nearly every deletion would fail. |
| Search a `*.corrupt` file for the job's ID. | The damage can have destroyed the ID and left the puzzle. |

None of these was built. The cluster cannot see that a disk is gone, so the operator states it with `--forget-absent`.

**A wrong guess.** The first poll of the workers had a timeout of 500 ms, and blocked the write of new grants. On a simulated disk with 200 ms per operation, the polls
queued up and none was answered in time, so the entry stayed. Polls and writes now overlap, which `spec/external_holders.pml` (152 states) covers.

The first version also knew a worker by its address. A tester, a model, showed that one with a new address was named forever, and that an empty directory at the old address
cleared the entry. The key is now a random ID in the data directory (`test_worker_is_known_by_its_data_directory_and_not_its_address`).

**Cost.** A deletion takes one more round. The coordinator writes the record when a worker gets a new job, and when it has removed that job's files. A share with a new worker waits for the first write: a read, two rounds and a sync. Clusters without workers write nothing.

**Limits.** A range also has the jobs between its ends, and a worker that leaves within about 2 s of a job's end can be named although it has no file. Copies of one data directory share an entry.

**The share waits for the commit.** At first it did not, and the entry was missed if the coordinator failed during its write and the worker left before the next one had the share
(`WorkerHolderTest.WorkerThatLeavesWithItsCoordinatorHasNoFileOrIsNamed`). A successor that adds all listed workers would miss one that had just joined, and a restart of all nodes.
A new coordinator's first write also skips a generation, so that the last write of a cut-off predecessor cannot replace it.

**No fix exists for a worker that left before the upgrade.** Release 0.5.0 stored its roster nowhere, so the stores equal those of a cluster that never had a worker, where a deletion must be confirmed.
The changelog says to erase such directories, and a worker that returns erases its files.
