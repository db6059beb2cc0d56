# The memory of bulk replies

## Problem

The promise check found that reads alone exceed `--memory`. Pages and batches were limited by count, and their
concurrency not at all. A job of `parking-deep` is 18 KB as a record and 60 KB as JSON, and a reply held the records,
the `Job` objects and the text of all its jobs at once.

Peak RSS in MiB of one node with `--memory 64MiB` and 500 such jobs, with 1 / 8 concurrent requests, single runs:

| request | before | 5293c01 | cause of the gain |
| --- | --- | --- | --- |
| default list | 43 / 162 | 18 / 20 | pages end at a byte limit |
| list of 500 | 125 / 711 | 17 / 20 | the same |
| export | 61 / 290 | 16 / 17 | the same |
| batch read of 1,000 | 222 / 1,375 | 19 / 23 | the reply is read and sent in parts |

## Design

- The replica's index holds each record's size, in former padding, so a page or a part is sized before it is read.
- One FIFO budget covers a part from its read until its last byte is written. A long poll holds no part of it.
- A batch submission copies a stored result into each new record, 18 MB for 1,000 of these, several times over. So
  admission stops after a byte limit of stored results, and the API submits the rest in further steps.
- Bulk work has its own two threads. During each load below except the imports, a read of one job took at most 65 ms.

On 3 nodes with 64 MiB, the node that served the requests peaked at:

| concurrent requests | MiB |
| --- | --- |
| 8 submissions of 1,000 stored results | 45 |
| 100 batch reads of 50 / 100 lists / 100 single reads | 28 / 25 / 22 |
| 32 checks of 1,000 rows | 32 |
| 8 imports of 3.6 MB, of which the body limit admits 2 at a time | 52 |
| 100 batch reads of 1,000 IDs with `wait`, nearly all unknown | 56 |

The last two are not covered by the budget; `docs/guarantees.md` lists them.

## Cost

`neroli solve` of 10,000 random 6x6 rows on 3 local nodes of 2 threads, then the same pack again from stored results,
then `neroli export` of the 20,000 jobs. Seconds of 3 alternating runs, on a shared machine:

| `--memory` | version | solve | again | export |
| --- | --- | --- | --- | --- |
| 1 GiB | before | 5.50, 2.96, 3.26 | 3.10, 2.45, 2.88 | 1.08, 1.11, 1.42 |
| 1 GiB | after | 3.09, 3.15, 3.30 | 2.33, 2.84, 2.85 | 1.21, 1.18, 1.33 |
| 64 MiB | before | 3.27, 3.04, 3.24 | 2.57, 2.34, 2.79 | 1.25, 1.19, 1.32 |
| 64 MiB | after | 3.37, 3.33, 3.35 | 3.14, 2.92, 2.93 | 1.56, 1.58, 1.39 |

At 64 MiB the parts are small, and each costs a round or a transaction.

## Rejected without building

- A concurrency limit alone: one batch read already took 222 MiB.
- Sharing a record between repeated IDs: it does nothing for 1,000 distinct jobs.
- Streaming pages too: a page has no way to report a failed read after its status, while a batch entry has its own.
- 503 instead of waiting: a part in the middle of a reply cannot be retried by the client.

## A wrong guess

I assumed that a record is a tenth of its JSON, and planned to leave batch submissions in one step. It is nearly a third.
