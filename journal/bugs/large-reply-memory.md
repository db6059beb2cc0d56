# Reads of a large result exceeded `--memory`

**Found by** a testing model.

**Symptom.** Reads of a 5 MB result beside a search took a node with 64 MiB to 91 MiB. A list or an export that began with a result of
68 MB took 540 MiB.

**Cause.** One read added 20 to 30 MiB for a record of 2.2 MB. Every parse of the record allocated each move, the store's row was copied
for its check, the JSON was built in pieces and then joined, and an offer held its records four times. A page reserved only its usual
size, however large its first job was.

**Fix.** A record's solution stays serialized, in the same bytes, and its moves are parsed one at a time. The moves are written directly into
the reply. Rows, offers and gathered payloads are moved, or released after their last use.
The first case now takes 53 to 60 MiB, and the second 282 MiB.

**Failed attempt.** A page with a large first job started again with a reservation for that job, which was never refused. A testing model
found that it then waited behind one slow download of a large job, so that `jobs` and `export` failed, and that it took the memory of a
lone analysis. That part was undone.

**Still open.** A node holds a record three times to check it, and four times to export it. One of 68 MB, which only 0.4.0 could
store, therefore exceeds a node below 300 MiB, even at its start: `known_bug_large_reply_memory`. A fix must stream records from the store.
A page reserves only its usual size, however large its first job is.

Refusing such a page was considered again, and rejected: one old job would then fail every list and every backup.

**Tests.** `peak_memory_test`: `test_long_solution_fits_beside_a_search` and `test_page_with_a_result_of_65_mebibytes_takes_few_copies`;
`bulk_reply_test`: `test_unread_large_job_delays_no_list_or_export`;
`JobRecordTest.SolutionHasTheBytesOfAMessageAndMustParse`.
