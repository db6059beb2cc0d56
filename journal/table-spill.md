# Spilling the tables of matrices

**Problem.** Tables were evicted before runs, and built again at their next visit. A band's tables take about 300 µs to
build and 15 µs to use, so a search with little memory ran 2 to 12 times slower than with positions. `auto` avoided some of
those cases with a limit of 4 bytes per line, and then lost up to 6 times where matrices would have won.

| option | verdict |
| --- | --- |
| A higher limit for the conversion | It gives up the gain, and leaves forced matrices slow. |
| Restart with positions when the rebuilding is measured | It repeats the search, and positions are slow with little memory too. |
| Evict runs before tables | It helps only while all tables fit. A run is also written at every depth, and a table once. |
| Store tables as runs | A spill file is freed with its last run, so tables would pin all of them. |
| **A temporary file of their own** | Built. It is a cache: a failed write or a wrong checksum only means another build. |

CPU seconds of one thread, in single runs on an overloaded machine. The file was in the page cache, as were spilled runs.

| design | `--memory` | matrices | with 3 GiB | positions |
| --- | --: | --: | --: | --: |
| `tray-2-2-piece` | 64 MiB | 17 | 10 | 99 |
| `sliding-step-2g` | 64 MiB | 33 | 17 | |
| `tray-2-3-slide` | 96 MiB | 27 | 15 | |
| `tray-2-0-piece` | 128 MiB | 53 | 37 | |
| `sliding-piece-2g` | 256 MiB | 92 | 66 | 91 |
| A 25×3 tray of four squares | 64 MiB | 2.1 | 1.5 | |

Before, `sliding-piece-2g` reached 64% of its positions in 100 s with twice that memory, and the last tray 61% in 5.1 s.
Now the former builds 27,451 tables for 27,136 bands, and reads 2.3 million. On three nodes of 512 MiB, `auto` takes 28 s, and
positions 41 s. So the choice no longer looks at the memory for tables, unless the search has no disk.

**Left.** The file takes at most an eighth of the free space, and no band of more than 2 MiB. Its bytes are not in
`spilled_bytes`. A disk that must serve every read, without a page cache, was not measured.
