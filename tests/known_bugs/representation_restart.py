"""A search must not start again without a fault.

The tables of one bucket of this lot's labels exceed a node of 64 MiB. --control gives it 2 GiB.
"""

import harness

ROWS = (
    "AA.. .B.. .B.. .B.. .... .... ..CC .... .D.. .D.. .EE. .... .... .... .... XX.. "
    "FF.. .... GG.H II.H ...H .JKK .J.. .... .... .... .... .... ...L ...L .... ...."
)


def check_promise(arguments):
    rows = ROWS.split()
    cluster = harness.Cluster(["2GiB" if arguments.control else "64MiB"] * 3)
    text = f'kind = "parking"\ntarget = "X"\nmetric = "step"\nstart = {rows}\n'
    job_id = cluster.submit_job(0, text)["id"]

    def has_restarted_or_ended():
        state = cluster.get_job(0, job_id).get("state")
        return state in harness.ENDED_STATES or cluster.search_logs("starting again")

    harness.wait_until(has_restarted_or_ended, 120)
    lines = cluster.search_logs("starting again")
    return bool(lines), f"restarts without a fault: {lines}"


harness.run_case(check_promise)
