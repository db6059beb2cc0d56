"""Three small nodes with 90 large jobs must stay within --memory while one gets SIGTERM.

--control submits 3 jobs.
"""

import signal
import time

import harness

MEMORY_MEBIBYTES = 64
# A lot with about 30 billion positions.
PUZZLE = """
kind = "parking"
target = "A"
start = [
  "TPdXFFFLL", "TPdXE..cc", "bUU.EVeDG", "bBBBRVeDG", "AAH.R..D.",
  "YYH.MM.Q.", "OW.CCNaQI", "OWJZZNaQI", "..JSSKK..",
]
"""


def check_promise(arguments):
    cluster = harness.Cluster([f"{MEMORY_MEBIBYTES}MiB"] * 3)
    for index in range(3 if arguments.control else 90):
        cluster.submit_job(index % 3, PUZZLE)
    time.sleep(8)
    cluster.processes[1].send_signal(signal.SIGTERM)

    def get_peak_mebibytes():
        return max(map(cluster.get_peak_rss_mebibytes, (0, 2)))

    is_violated = harness.wait_until(lambda: get_peak_mebibytes() > MEMORY_MEBIBYTES, 45)
    return bool(is_violated), f"the peak RSS is {get_peak_mebibytes():.1f} MiB"


harness.run_case(check_promise)
