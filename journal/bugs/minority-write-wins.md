# A write of a minority overrode a confirmed job

**Found by** models that tested 0.5.0 on real processes. The last three rows were their leads, and were reproduced in the simulator.

| what only a cut-off node had stored, after a 503 | effect when it returned |
| --- | --- |
| An imported tombstone, cancellation or false result | It deleted, cancelled or completed the job that a client had since submitted with that key. |
| A submission | It replaced its repetition's name, tag and priority, or its search failed the job for `max_seconds`. |
| A record of 0.4.1 | It changed `submitted_at`. |
| An imported solution record | It quarantined the confirmed one, and `proven_solution` vanished. |
| None: two imports gave a cancelled job different results at once. | Both passed the check of all nodes, and the job was quarantined. |
| None: a superseded process confirmed a ballot. | Its promise counted, although its successor could have promised another ballot. |

**Cause.** A claim chose only the submission time, and the merge ranked the rest. Imported solutions and results had no claim, and promises carried no boot records.

**Fix.** [The claim chooses the whole first record](../claims.md). Promise replies are checked against the boot records like offers, and each catch-up discards the promises.

**Cost.** The job store has version 6, and the wire protocol changes. See the decision for the times.

**Tests.** `ClaimsTest` and `CatchUpTest.PromiseOfASupersededProcessChoosesNoRecord`; all but `JobOfAnEarlierReleaseCanBeCancelledAndDeleted` fail on 0.5.0. The simulator's clients and `tests/faults/load.py`
change the tag of each repetition, and the former import cancelled and deleted jobs. `faults_refused-requests` failed on 0.5.0 with two of three seeds.
Tests that dropped every message with a job's puzzle, to let only its claim through, now drop by the record's state.

## What the fix broke

**Found by** a model that tested it.

| symptom | cause | fix | test in `ClaimsTest` |
| --- | --- | --- | --- |
| An import that lost the claim of a result got 400, and its other jobs appeared 10 s later. | They were claimed in the same ballot. | Results are claimed first. | `ImportThatLosesTheClaimOfAResultAddsNoOtherJob` |
| An import that raced a submission of one of its keys got 400, but had added its other records. | A chosen claim cannot be withdrawn. | It gets 503, and its repetition 400. | `ImportThatASubmissionContradictsIsInvalidOnlyIfItAddsNothing` |
| An import of 84 MiB in one request got 503 at 100 Mbit/s. | The coordinator took its first claims for abandoned after 10 s. | It also waits for the bytes of all pending claims. | `CoordinatorDoesNotInterruptTheClaimsOfALongImport` |

That import takes 44 s instead of 26 s, because each record is sent twice.
