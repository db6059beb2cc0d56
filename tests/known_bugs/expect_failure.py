"""Runs a script that shows an open bug, and passes if the script reports that bug's symptom.

A script exits with 1 if it shows its bug, with 0 if it does not, and with 2 if its setup fails.
"""

import argparse
import os
import re
import subprocess
import sys
import tempfile
from pathlib import Path

SKIPPED_STATUS = 77
TIMEOUT_SECONDS = 840
# The kernel ends all processes of the PID namespace when `sh` or this process ends.
NAMESPACE_PREFIX = [
    *("setpriv", "--pdeathsig=KILL", "unshare", "--user", "--map-root-user", "--net"),
    *("--pid", "--mount-proc", "--kill-child"),
    *("sh", "-c", 'ip link set lo up || exit 2; "$@"; exit', "sh"),
]


def run_script(script, script_arguments):
    """Returns the exit status, which is None after TIMEOUT_SECONDS, and the output."""
    command = [sys.executable, "-B", "-u", Path(__file__).parent / script, *script_arguments]
    with tempfile.TemporaryDirectory(prefix="neroli-", ignore_cleanup_errors=True) as directory:
        process = subprocess.Popen(
            [*NAMESPACE_PREFIX, *command],
            env={**os.environ, "TMPDIR": directory},
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )
        try:
            output, _ = process.communicate(timeout=TIMEOUT_SECONDS)
        except subprocess.TimeoutExpired:
            process.kill()
            return None, process.communicate()[0]
        return process.returncode, output


def evaluate_outcome(status, output, symptom, is_deterministic):
    """Returns the test's exit status and the reason for it."""
    if status == 1 and re.search(f"^VIOLATION: .*(?:{symptom})", output, re.MULTILINE):
        return 0, "failed as expected"
    if not is_deterministic and status == 0:
        return SKIPPED_STATUS, "skipped: the bug depends on timing, and did not show"
    if status == 0:
        return 1, "fixed: remove it from docs/known-issues.md, and make this a regular test"
    return 1, f"unexpected outcome: {status=}, expected status=1 and {symptom=}"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("kind", choices=["deterministic", "timing"])
    parser.add_argument("symptom", help="a regular expression for the script's VIOLATION line")
    parser.add_argument("script")
    parser.add_argument("script_arguments", nargs=argparse.REMAINDER)
    arguments = parser.parse_args()
    if subprocess.run([*NAMESPACE_PREFIX, "true"]).returncode != 0:
        print("skipped: unprivileged user namespaces are unavailable")
        return SKIPPED_STATUS
    status, output = run_script(arguments.script, arguments.script_arguments)
    is_deterministic = arguments.kind == "deterministic"
    test_status, reason = evaluate_outcome(status, output, arguments.symptom, is_deterministic)
    print(output + reason)
    return test_status


if __name__ == "__main__":
    sys.exit(main())
