"""The page over TLS, in a private network namespace, because loopback addresses use no TLS."""

import os
import subprocess
import sys

from page_case import PageTest
from support import NODE_RESOURCES, PARKING, SKIPPED_EXIT_STATUS, run_tests

ADDRESS = "192.0.2.1"
NAMESPACE_MARKER = "NEROLI_IN_TEST_NAMESPACE"


class TlsTest(PageTest):
    url_scheme = "https"

    def start_cluster(self, name, node_count):
        hosts = self.write_file("hosts", f"{ADDRESS}\n" * node_count)
        self.run_neroli("cluster", "init", "--dir", name, "--hosts", hosts)
        selection = ("--dir", name, "--this-host", "--id", 0)
        self.addCleanup(self.run_neroli, "cluster", "down", *selection)
        self.run_neroli("cluster", "up", *selection, *NODE_RESOURCES)
        return self.directory / name / "cluster.toml"

    def test_puzzle_is_solved_and_downloaded(self):
        self.browser.wait_for_text("#cluster-summary", "healthy")
        self.browser.type_text("[name=textName]", "Lot")
        self.submit_text(PARKING.read_text())
        self.assertTrue(self.browser.driver.current_url.startswith(f"https://{ADDRESS}:"))
        self.assertIn("in 25 moves", self.download_file("#download-solution", "Lot-solution.svg"))


def restart_in_namespace():
    namespace = ["unshare", "--user", "--map-root-user", "--net"]
    if subprocess.run([*namespace, "true"], capture_output=True).returncode != 0:
        sys.exit(SKIPPED_EXIT_STATUS)
    script = f'ip link set lo up; ip address add {ADDRESS}/32 dev lo; exec "$@"'
    os.environ[NAMESPACE_MARKER] = "1"
    os.execvp("unshare", [*namespace, "sh", "-ec", script, "sh", *sys.orig_argv])


if __name__ == "__main__":
    if NAMESPACE_MARKER not in os.environ:
        restart_in_namespace()
    run_tests()
