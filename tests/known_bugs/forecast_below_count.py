"""The forecast of `check` must be an upper bound. --control checks a small lot."""

import json

import rig


def check_promise(arguments):
    workload = "small-parking" if arguments.control else "parking-slide-2g"
    process = rig.run_neroli("check", rig.WORKLOAD_DIRECTORY / f"{workload}.toml", "--json")
    estimate = json.loads(process.stdout)["estimated_positions"]
    count = rig.read_expected_result(workload)["reachable_positions"]
    return estimate < count, f"estimated_positions={estimate}, reachable_positions={count}"


rig.run_case(check_promise)
