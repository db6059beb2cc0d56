"""A puzzle whose 900 goals each place 255 pieces must not take a node beyond --memory.

--control has 50 goals.
"""

import string

import rig

MEMORY_MEBIBYTES = 64
LABELS = [first + second for first in "abcdefghij" for second in string.ascii_uppercase][:254]


def format_grid(piece_index):
    cells = LABELS + ["#"] * 34 + ["."] * piece_index + ["A"] + ["."] * (63 - piece_index)
    rows = (" ".join(cells[index : index + 32]) for index in range(0, len(cells), 32))
    return '"""\n' + "\n".join(rows) + '"""'


def check_promise(arguments):
    goal_count = 50 if arguments.control else 900
    # Each goal omits one piece, so that all differ.
    goals = ", ".join(
        format_grid(index % 64).replace(LABELS[index // 64], ".") for index in range(goal_count)
    )
    text = f'metric = "step"\nstart = {format_grid(0)}\ngoal = [{goals}]\n'
    cluster = rig.Cluster([f"{MEMORY_MEBIBYTES}MiB"] * 3)
    status, _ = cluster.send_request(0, "POST", "/v1/jobs", text, wait=20)
    peak = cluster.get_peak_rss_mebibytes(0)
    return peak > MEMORY_MEBIBYTES, f"peak RSS {peak:.0f} of {MEMORY_MEBIBYTES} MiB, {status=}"


rig.run_case(check_promise)
