"""Ended jobs must not take a node beyond --memory. --control repeats the same 1,000 jobs."""

import harness

MEMORY_MEBIBYTES = 64


def check_promise(arguments):
    cluster = harness.Cluster([f"{MEMORY_MEBIBYTES}MiB"])
    for job_count in range(1000, 400_001, 1000):
        keys = range(1000) if arguments.control else range(job_count - 1000, job_count)
        entries = [
            {
                "text": 'start = ["A.", ".."]',
                "name": str(key).rjust(128, "n"),
                "idempotency_key": str(key),
            }
            for key in keys
        ]
        cluster.submit_batch(0, entries, wait=60)
        if (peak := cluster.get_peak_rss_mebibytes(0)) > MEMORY_MEBIBYTES:
            break
    return peak > MEMORY_MEBIBYTES, f"peak RSS {peak:.1f} of {MEMORY_MEBIBYTES} MiB, {job_count=}"


harness.run_case(check_promise)
