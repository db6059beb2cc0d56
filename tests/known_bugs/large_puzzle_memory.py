"""One puzzle of 940 KiB must not take a node beyond --memory. --control has 50 KiB."""

import rig

MEMORY_MEBIBYTES = 64


def format_grid(piece_index, other_symbol):
    cells = other_symbol * piece_index + "A" + other_symbol * (1023 - piece_index)
    return (
        '"""\n' + "".join(cells[index : index + 32] + "\n" for index in range(0, 1024, 32)) + '"""'
    )


def check_promise(arguments):
    goal_count = 50 if arguments.control else 900
    goals = ", ".join(format_grid(1023 - index, "_") for index in range(goal_count))
    text = f'metric = "step"\nstart = {format_grid(0, ".")}\ngoal = [{goals}]\n'
    cluster = rig.Cluster([f"{MEMORY_MEBIBYTES}MiB"] * 3)
    status, _ = cluster.send_request(0, "POST", "/v1/jobs", text, wait=20)
    peak = cluster.get_peak_rss_mebibytes(0)
    return peak > MEMORY_MEBIBYTES, f"peak RSS {peak:.0f} of {MEMORY_MEBIBYTES} MiB, {status=}"


rig.run_case(check_promise)
