"""A search must not start again without a fault.

One bucket of this lot's labels exceeds a node of 64 MiB within seconds. --control gives it 2 GiB.
"""

import harness

ROWS = (
    "....RRff...FF. ..e..Dhh...... Iie..D.QQHH.GG Iid.........J. M.d....WWW.ZJ. "
    "M...PP..VV.ZA. ........EE..A. XXb.k.......A. ..b.k.....LLT. UUgg.YYY....T. "
    "ccaa....B..O.. .....S..Bj.O.. ...CCS..Bj.O.. ..KK.....NN..."
)


def check_promise(arguments):
    rows = ROWS.split()
    cluster = harness.Cluster(["2GiB" if arguments.control else "64MiB"])
    text = f'kind = "parking"\ntarget = "X"\nstart = {rows}\n'
    job_id = cluster.submit_job(0, text)["id"]

    def has_restarted_or_ended():
        state = cluster.get_job(0, job_id).get("state")
        return state in harness.ENDED_STATES or cluster.search_logs("starting again")

    harness.wait_until(has_restarted_or_ended, 30)
    lines = cluster.search_logs("starting again")
    return bool(lines), f"restarts without a fault: {lines}"


harness.run_case(check_promise)
