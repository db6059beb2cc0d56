"""`cluster down` must stop a node whose host has lost the remote directory.

The test's ssh runs its command on this machine. --control deletes nothing.
"""

import os
import shutil
import tempfile
from pathlib import Path

import rig


def check_promise(arguments):
    directory = Path(tempfile.mkdtemp())
    ssh = directory / "ssh"
    ssh.write_text('#!/bin/sh\nshift $(($# - 1))\nexec sh -c "$1"\n')
    ssh.chmod(0o755)
    os.environ["PATH"] = f"{directory}:{os.environ['PATH']}"
    (directory / "hosts").write_text("127.0.0.1")
    directory_option = ["--dir", directory / "cluster"]
    options = ["--hosts", directory / "hosts", "--remote-dir", directory / "remote"]
    rig.run_neroli("cluster", "up", *directory_option, *options, "--memory", "256MiB")
    if not arguments.control:
        shutil.rmtree(directory / "remote")
    process = rig.run_neroli("cluster", "down", *directory_option, check=False)
    return process.returncode != 0, f"{process.returncode=}: {process.stderr}"


rig.run_case(check_promise)
