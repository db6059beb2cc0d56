"""`solve --strict --csv` must name the original of a duplicate that it reports.

--control passes --analyze instead.
"""

import csv

import harness


def check_promise(arguments):
    starts = {"first": "A..", "second": ".A."}
    pack = [{"name": name, "start": start, "goal": "..A"} for name, start in starts.items()]
    option = "--analyze" if arguments.control else "--strict"
    process = harness.run_neroli("solve", harness.write_puzzle(pack), "--csv", option, check=False)
    harness.require_condition("duplicate of" in process.stderr, f"{process.stderr=}")
    duplicate_of = list(csv.DictReader(process.stdout.splitlines()))[1]["duplicate_of"]
    return duplicate_of != "first", f"the second row has {duplicate_of=}"


harness.run_case(check_promise)
