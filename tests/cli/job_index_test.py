"""A name filter stays exact when the names of the jobs exceed the memory of their index."""

import json

from support import CommandTest, run_tests

PACK_COUNT = 20
PACK_SIZE = 1000


def format_name(index):
    return f"job-{index}-end".rjust(1000, "n")


class JobIndexTest(CommandTest):
    def test_name_filter_matches_the_end_of_a_truncated_name(self):
        config = self.start_cluster("main", 1, ("--threads", 1, "--memory", "64MiB"))
        self.environment["NEROLI_CONFIG"] = str(config)
        for first_index in range(0, PACK_COUNT * PACK_SIZE, PACK_SIZE):
            indexes = range(first_index, first_index + PACK_SIZE)
            pack = [{"name": format_name(index), "start": "A.", "goal": ".A"} for index in indexes]
            self.run_neroli(
                "solve", self.write_file("pack.json", json.dumps(pack)), "--config", config
            )
        # The index holds the first name whole. More than 20 pages of truncated names precede it.
        for index in (0, PACK_COUNT * PACK_SIZE - 1):
            jobs = self.run_json("jobs", "--name", f"job-{index}-end")
            self.assertEqual([job["name"] for job in jobs], [format_name(index)])


if __name__ == "__main__":
    run_tests()
