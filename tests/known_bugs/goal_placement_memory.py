"""A puzzle whose 11,000 goals each place 57 pieces must not take a node beyond --memory.

--control has 1,000 goals.
"""

import json
import random
import string

import harness

MEMORY_MEBIBYTES = 64
LABELS = list(string.ascii_letters + string.digits)[:56]


def format_grid(labels):
    cells = "".join(labels) + "#" * 14 + "9."
    return "\n".join(cells[index : index + 8] for index in range(0, len(cells), 8))


def check_promise(arguments):
    generator = random.Random(1)
    goal_count = 1000 if arguments.control else 11_000
    goals = [format_grid(generator.sample(LABELS, len(LABELS))) for _ in range(goal_count)]
    text = json.dumps({"metric": "step", "start": format_grid(LABELS), "goal": goals})
    cluster = harness.Cluster([f"{MEMORY_MEBIBYTES}MiB"] * 3)
    cluster.submit_job(0, text, wait=20)
    peak = cluster.get_peak_rss_mebibytes(0)
    return peak > MEMORY_MEBIBYTES, f"peak RSS {peak:.0f} of {MEMORY_MEBIBYTES} MiB"


harness.run_case(check_promise)
