"""`sort=name` must order names that share their first 128 bytes. --control shares 100."""

import rig


def check_promise(arguments):
    cluster = rig.Cluster(["256MiB"])
    for suffix in "cab":
        name = "x" * (100 if arguments.control else 128) + suffix
        cluster.submit_job(0, 'start = ["A.", ".."]', name=name)
    jobs = cluster.send_request(0, "GET", "/v1/jobs", sort="name")[1]["jobs"]
    order = "".join(job["name"][-1] for job in jobs)
    return order != "abc", f"sort=name gives {order=}"


rig.run_case(check_promise)
