# `hints` takes more than twice its file's size in memory

**Found by** a model that tested the design tools. Open.

**Symptom.** The guide promised twice the file's size. A file of 192 MiB keeps that, but one of 964 MiB took 2,354 MiB.

**Cause.** The database is built in SQLite's page cache, and `sqlite3_serialize` then copies it. If it exceeds 1 GiB before its
`VACUUM`, the freed pages probably add to those two copies.

**Fix.** None was tried. One copy suffices only if SQLite writes the output file itself, which needs another way to replace that
file atomically.

**Test.** `known_bug_hints_memory`.
