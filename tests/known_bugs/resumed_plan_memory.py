"""Nodes must stay within --memory while the driver of 12 searches of matrices gets SIGTERM.

--control omits the signal.
"""

import json
import signal
import time

import harness

MEMORY_MEBIBYTES = 64


def create_entry(index):
    """Returns "Kuroko and Dairu" (https://github.com/Xuth/js2), with a goal unique to `index`."""
    cells = "".join("_" if index >> bit & 1 else "." for bit in range(5))
    puzzle = {
        "metric": "piece",
        "start": ["AABBBCCCDDDJJ", "II##.....JJJJ", "IIEEFFFGGHHHH"],
        "goal": ["EEFFFGGHHHHJJ", f"II##{cells}JJJJ", "IIAABBBCCCDDD"],
    }
    return {"text": json.dumps(puzzle), "format": "json", "representation": "matrices"}


def check_promise(arguments):
    cluster = harness.Cluster([f"{MEMORY_MEBIBYTES}MiB"] * 3)
    cluster.submit_batch(0, [create_entry(index) for index in range(12)])
    time.sleep(25)
    if not arguments.control:
        cluster.processes[0].send_signal(signal.SIGTERM)

    def get_peak_mebibytes():
        return max(map(cluster.get_peak_rss_mebibytes, (1, 2)))

    is_violated = harness.wait_until(lambda: get_peak_mebibytes() > MEMORY_MEBIBYTES, 45)
    return bool(is_violated), f"the peak RSS is {get_peak_mebibytes():.1f} MiB"


harness.run_case(check_promise)
