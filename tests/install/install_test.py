"""Installs the program outside the checkout, and solves a puzzle on three nodes with that copy."""

import json
import os
import re
import shutil
import subprocess
import tempfile
import unittest
from pathlib import Path

SOURCE_DIRECTORY = Path(__file__).resolve().parents[2]
BUILD_DIRECTORY = Path(os.environ["NEROLI_BINARY"]).parent


class InstallTest(unittest.TestCase):
    def setUp(self):
        self.directory = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.prefix = self.directory / "root/usr"

    def run_command(self, *arguments):
        process = subprocess.run(arguments, cwd=self.directory, capture_output=True, text=True)
        self.assertEqual(process.returncode, 0, f"{arguments}\n{process.stdout}{process.stderr}")
        return process.stdout

    def assert_solves_example(self, program, puzzle_path):
        job = json.loads(self.run_command(program, "solve", puzzle_path, "--nodes", "3", "--json"))
        self.assertEqual(job["result"]["reachable_positions"], 25955)
        self.assertEqual(job["result"]["optimal_moves"], 81)

    def assert_installation_works(self):
        self.assertTrue((self.prefix / "lib/systemd/system/neroli@.service").is_file())
        notice = self.prefix / "share/doc/neroli/licenses/libcsv-dev"
        self.assertIn("Lesser General Public", notice.read_text())
        manual_directory = self.prefix / "share/doc/neroli"
        for path in [*manual_directory.glob("*.md"), *manual_directory.glob("docs/*.md")]:
            for target in re.findall(r"\]\(([\w./-]+\.md)[)#]", path.read_text()):
                self.assertTrue((path.parent / target).exists(), f"{path.name} links to {target}")
        self.assert_solves_example(
            self.prefix / "bin/neroli", self.prefix / "share/neroli/examples/huarong-dao.toml"
        )

    def test_cmake_install(self):
        self.run_command("cmake", "--install", BUILD_DIRECTORY, "--prefix", self.prefix)
        self.assert_installation_works()

    def test_debian_package(self):
        self.run_command(
            "cpack", "--config", BUILD_DIRECTORY / "CPackConfig.cmake", "-B", self.directory
        )
        [package] = self.directory.glob("neroli_*.deb")
        dependencies = self.run_command("dpkg-deb", "--field", package, "Depends")
        for name in ("libcsv3", "libhwy1", "libhpdf", "fonts-dejavu-core", "procps"):
            self.assertIn(name, dependencies)
        self.run_command("dpkg-deb", "--extract", package, self.prefix.parent)
        self.assert_installation_works()

    def test_git_clone(self):
        clone = self.directory / "clone"
        self.run_command("git", "clone", SOURCE_DIRECTORY.as_uri(), clone)
        # The first scripts/run builds. Its standard output must still be only the job, and the
        # relative path must resolve against the caller's working directory.
        self.assert_solves_example(clone / "scripts/run", "clone/examples/huarong-dao.toml")
        self.run_command("cmake", "--install", clone / "build", "--prefix", self.prefix)
        shutil.rmtree(clone)
        self.assert_installation_works()


if __name__ == "__main__":
    unittest.main()
