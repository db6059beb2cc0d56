# The state grew with every interruption, and a tag wrapped

**Found by** a model that read the code, after another had measured the listings of 500 machines.

**Symptom.** Each interrupted step added its unfinished intervals to the state: about 100 KB at 500 members, in every snapshot, offer and join. After 670 of them, a
message would have exceeded 64 MiB and ended its process. A new driver without those snapshots received the intervals from every member.

**Fix.** A span keeps a digest of its intervals, which suffices for the history IDs. Beyond 512 KiB, the oldest continuations lose the intervals themselves, and no replay may run
those steps. A checkpoint is requested once the later ones take half of that. Listings omit all intervals, and the driver repeats its invitation with one source for those that it lacks.

Dropping them at each confirmed checkpoint would have been simpler, but unbounded with disks that confirm none, and worse for the loss of both copies of a part.

**Cost.** After five interruptions at 500 members, the loss of both copies of a checkpoint's part can start the search again. A new driver that was no member invites twice.

**The tag** of a copied entry was `(slot + 1) * 2^20 + index` in 32 bits. From slot 4,095 on it wrapped, and the copy would have been read as the input of a step. It is now
`2^20 + index * width + slot`, and checked.

**Tests.** `SearchHistoryTest.OldContinuationsLoseTheirIntervalsAndKeepTheirIds`, `EntryListingTest`, `RoutedRunTest.CopiesOfTheWidestRoundHaveDistinctCopyTags`, and a quarter of the seeds of `--stops`, which keep only two continuations.
