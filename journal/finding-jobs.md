# Finding jobs among a million

A list must select by tag, part of a name and state, in four orders, within 100 ms. Release 0.3.0 had one
SQLite index, by submission time. All figures are from a shared 32-core machine at a load of 20 to 50.

| option | result |
| --- | --- |
| Scan a narrow SQLite table, 1,000,000 rows | 52 to 123 ms before any record is read, and it blocks the store's writes |
| One SQLite index per filter and order | Not built. No index finds a substring, and each adds random writes to every pack and import. |
| Scan the replica's index in memory | 11 to 62 ms per HTTP request, over 9 queries, 3 runs each, on 1 and on 3 nodes with 1,010,000 jobs |

The index was a `std::map` of about 100 bytes per job. Flat buckets hold the sort keys, the name and the tag in
about 120. The scan yields the event thread after every 50,000 jobs. An ID prefix takes 3 to 6 ms, because the
order by ID skips whole buckets; that also keeps an export linear. A list of *all* jobs in another order scans
once per page of 500.

## Packs, backups and restarts

| measure | 0.3.0 | now |
| --- | --- | --- |
| Client, 10,000 random lots | 1.3 CPU s, 71 MiB | 0.9 s, 45 MiB |
| Client, 100,000 | 22.6 s, 617 MiB | 12.7 s, 56 MiB |
| Client, 250,000 | 100 s, 1.4 GiB* | 24.7 s, 72 MiB |
| Export of 1,010,000 jobs, 1.2 GB | 2 GiB* | 58 to 62 s, 18 MiB |
| Import into 3 nodes | 377 s, 2 GiB* | 86 to 98 s, 51 MiB |
| Restart | 24 s* | 9.4 to 10.5 s |
| Catch-up of an empty node | 105 s* | 57 to 62 s |

Single runs, or two where a range is given. Figures with * were reported for other data, and not measured again.

The client rescanned all replies for each batch and held every row. It now keeps eight chunks of 1,000.

The restart took 19 s with one sequential scan and no index by time. `PRAGMA integrity_check` was 8.8 s of that,
because it looks up every row in each index. `quick_check` with an order-independent checksum of each index
against its table takes 2.7 s. The load fell from 10.5 to 6.6 s with three changes that were measured only
together: one hash of each record instead of two, a cached OpenSSL algorithm, and ID prefixes in the buckets'
search arrays. The rest is parsing and hashing on one thread. Those changes did not speed up the import.
