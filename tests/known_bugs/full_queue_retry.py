"""A batch entry whose job exists must get that job, also after an entry that the queue refuses.

--control omits the refused entry.
"""

import rig


def check_promise(arguments):
    cluster = rig.Cluster(["64MiB"])
    new_entry = {"text": rig.read_workload("sliding-step-40g"), "representation": "positions"}
    known_entry = {**new_entry, "idempotency_key": "known"}
    rig.require_condition(
        cluster.submit_batch(0, [known_entry])[0]["status"] == 202, "no first job"
    )
    is_full = any(
        cluster.submit_batch(0, [new_entry] * 1000)[-1]["status"] == 429 for _ in range(50)
    )
    rig.require_condition(is_full, "the queue is not full")
    entries = [known_entry] if arguments.control else [new_entry, known_entry]
    status = cluster.submit_batch(0, entries)[-1]["status"]
    return status == 429, f"the entry of an existing job gets {status=}"


rig.run_case(check_promise)
