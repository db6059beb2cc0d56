# A replacement node never caught up with large records

**Found by** a model that tested 0.4.0.

**Symptom.** With 185 MB of long solutions, a node with an empty disk stayed unready, and the nodes exceeded `--memory`. Behind a link of 6 Mbit/s, 5 MB sufficed.

**Cause.** A source read all 512 requested records for each reply, and sent only the first 1 MiB. The requester kept all records of an inventory in memory, and lost them with any timeout. That was 2 s for 1 MiB.

**Fix.** The source selects the records of a reply by their sizes in its index. The requester learns the sizes from the inventory, asks for as much as the link delivers in 0.5 s, and syncs that before it asks for more. A record that is larger than that extends the timeout.

**Cost.** One sync per 64 KiB to 1 MiB of a transfer.

**Tests.** `StoreFaultTest.CatchUpReadsEachRecordOnceAndWritesItInParts` and `NodeCatchesUpOverASlowLink`.
