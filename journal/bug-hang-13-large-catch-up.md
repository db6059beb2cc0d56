# A replacement node never caught up with large records

**Found by** a model that tested 0.4.0.

**Symptom.** With 185 MB of long solutions, a node with an empty disk stayed unready, and the nodes exceeded `--memory`.

**Cause.** A source read all 512 requested records for each reply, and sent only the first 1 MiB. The requester kept all records of an inventory in memory, and lost them with any timeout.

**Fix.** The source selects the records of a reply by their sizes in its index. The requester syncs each reply before it asks for the next.

**Cost.** One sync per 1 MiB or 512 records of a transfer.

**Test.** `StoreFaultTest.CatchUpReadsEachRecordOnceAndWritesItInParts`.
