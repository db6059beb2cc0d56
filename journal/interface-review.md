# Using the interfaces as a newcomer, and reading them against their libraries

The review is of af1c36a, by a model that had not written the code. The machine was shared, at a load
average of 5 to 45.

## Results against the format's definition

The engine and the reference solver share the parser, so their agreement does not check it. A throwaway
Python solver was written from the definition of the format alone, with its own classes of identical
pieces, goals and canonical solution. It drew boards of up to 32 × 32 cells with every key of the format.
All six fields were equal on 2,927 puzzles (2.2 million positions; 484 with a solution of at least one move).
After the later changes to the kernels, they were equal on those and on 2,202 new ones. Twelve drawn puzzles of 2 to 12
million positions equalled the reference on 1, 5 and 9 nodes, the last with 64 MiB each.

The eight examples were saved again in 224 ways (line endings, encodings, separators, extra rows). None was
misread, and every rejection named its cause.

## Faults found

| fault | fix |
| --- | --- |
| Errors over HTTP and in the page suggested `--kind`, `--target` and `--board-size`, which only the command line had. A car list could not be pasted. | All three interfaces have the same read options. |
| With `?name=a/b`, a puzzle named `a_b c` became `a/b c`: the default name was passed as a file name and patched afterwards. | `ReadOptions::default_name` |
| `solve --config ""`, as from an unset variable, silently used a temporary cluster. | A usage error |
| `render` found a bad output directory only after the search. | It creates the directory first. |
| A pack of 100,000 rows showed nothing for 110 s, because the queue takes 50,000 jobs. | Progress during the submission |
| A rolling restart cannot cross a change of the wire protocol: the first new node never becomes healthy. | `cluster restart` then restarts all nodes. Three nodes of af1c36a with 60,020 jobs were upgraded in 1.3 s, and listed the same table afterwards. |
| `--memory 128MiB` reached 374 MB and failed a puzzle of a million positions with 2,044 moves each; 255 distinct tiles reached 260 MB. | Tasks are sized by their measured output (f5d6da2): 117 MB and 58 MB. |

## Upgrading during a search

The move generators were rewritten while `kKeyEncodingVersion` stayed 5, and no test would have noticed a
changed key. The keys of af1c36a and of 0.2.0 were compared along a random walk of 30 moves in each of 6,154
puzzles, and were equal. `sliding-step-2g` and `parking-slide-2g` were upgraded halfway on three nodes, resumed
from the old checkpoints and gave the expected results. A test now fixes six start keys.

## Libraries

| subject | source | outcome |
| --- | --- | --- |
| SQLite durability | `pragma.html`, `wal.html`, `howtocorrupt.html` and `lang_transaction.html` of sqlite3-doc; the library's compile options; a trace of the system calls | No mismatch. Each commit syncs the log, and the directory is synced after the log is created. A corrupt database is moved together with its log. The store relies on SQLite's default assumption of powersafe overwrite. |
| fsync and rename | A trace of the system calls | No mismatch: file, rename, directory, and the parent of each new directory. |
| Beast's reads | `read_size.hpp` | The client read 512 bytes per system call, because its buffer had no capacity: 133,000 calls for one export. With 64 KiB, exporting 60,000 jobs fell from 4.7-5.2 s to 3.6-3.8 s (three alternating runs). |
| TLS shutdown | Asio's `ssl::stream` | The HTTP server closed without `close_notify`, which a client that reads to the end reports as a truncated stream. It now sends one. |
| Asio cancellation | The timer, resolver and socket handlers, read for a completion that is already queued | No mismatch. |
| Certificate verification | Asio's `host_name_verification`, with the tests of a wrong issuer and a wrong name | No mismatch. |

## Times that were left alone

10,000 small parking lots take 3 s through the command line, and as long from stored results; listing costs
0.1 to 0.16 ms per job. `ordered_json` copies an object's members whenever its vector grows, which is the largest
single item of the client's profile, but the client has only a third of the time. A goal list is tested
linearly: 900 alternative goals slow a search of a million positions from 0.4 to 3.3 s.
