# LOSS-5: one record made a backup unrestorable

**Found by** two models that tested 0.4.0.

**Symptom.** `import` stopped at the record of an accepted puzzle of 0.6 MiB, and left 3,038 of 10,001 jobs out.

**Cause.** A canonical puzzle is up to four times its text, and a backup holds it in hexadecimal, so it exceeded the 4 MiB limit of an import's body. Any refusal ended the whole import, as did an invalid record that a release had written.

**Fix.** The body of an import has room for the largest record. `import` sends large records last and one at a time. It bisects a refused batch, names each refused record, restores the rest and exits with 1. A truncated file or a wrong checksum still imports nothing. Batches have 512 KiB and a timeout that grows with their size, because a tester found that a link of 5 Mbit/s ended an import too.

**Cost.** Only the nodes validate records now, so an invalid record is found during the import and not before it. A single node of 0.4.0 could store a record above 62 MiB; `import` names it and leaves it out.

**Tests.** `cli_backup`: `test_largest_puzzle_is_restored` and `test_import_names_an_invalid_record_and_restores_the_others`.
