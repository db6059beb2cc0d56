# Waiting batch submissions keep reused results

**Found by** a model that tested the HTTP API of 0.4.1 before its release.

**Symptom.** 90 concurrent batches, each with 10 repeats of the stored `parking-deep`, take a node of 64 MiB to 135 MiB while 12
clients stall on `/v1/batch/get`. Without stalled clients, it reached 62 to 134 MiB.

**Cause.** The last step of a submission kept its jobs with their results. Its reservation ended before the response had one, so
nothing counted or bounded those results while the response waited for its queue, or for the batch's other jobs.

**Fix.** No step keeps a result. The response reads them under its own reservation, as it did for all earlier steps. The case
takes 26 MiB. Holding the step's reservation instead was not built: the response can need the same queue, which would deadlock.

**Cost.** One more read of each reused result. A batch of 1,000 small repeats took 0.18 s on three nodes, before and after. If
that read fails, the entry gets 503 although the job exists. So a node that refuses to read a result
(`known_bug_long_solution_reply`) now also refuses it in the reply to a repeated submission, which has a smaller estimate: on 64 MiB,
65,000 moves with labels of 32 characters.

**Test.** `SlowReaderTest.test_waiting_batch_replies_keep_no_reused_results` in `tests/http/bulk_reply_test.py`.
