#!/usr/bin/env python3
"""Prints the end of each failed test's output in the logs of failed CI stages.

For a log without a failed test, it prints the end of that log. The output has at most MAX_BYTES.
"""

import re
import sys
from pathlib import Path

# A CI service may keep only the last 12 KB of the output, which must include the summary.
MAX_BYTES = 9000
MAX_SECTION_COUNT = 12
MAX_LINE_LENGTH = 600
# CTest prints the output of a failed test between its result line and the next line of its own.
CTEST_LINE = re.compile(r"^( *\d+/\d+ +Test +#\d+: .*| +Start +\d+: .*|\d+% tests passed.*)$", re.M)
FAILURE_LINE = re.compile(r"Test +#\d+: (\S+) .*\*\*\*(?!Skipped|Not Run \(Disabled)(.*)")


def find_failures(log_path: Path) -> list[tuple[str, str]]:
    """Returns the title and the output of each failure."""
    log = log_path.read_text(errors="replace")
    parts = CTEST_LINE.split(log)
    failures = [
        (f"{log_path.stem}: {match[1]}: {' '.join(match[2].split())}", output)
        for line, output in zip(parts[1::2], parts[2::2], strict=True)
        if (match := FAILURE_LINE.search(line))
    ]
    return failures or [(log_path.stem, log)]


def format_section(title: str, output: str, max_bytes: int) -> str:
    header = f"=== failure in {title}\n"
    text = "\n".join(line[:MAX_LINE_LENGTH] for line in output.strip().splitlines())
    tail = text.encode()[len(header) - max_bytes :]
    return header + tail.decode(errors="ignore")


def main() -> None:
    failures = [failure for path in sys.argv[1:] for failure in find_failures(Path(path))]
    del failures[MAX_SECTION_COUNT:]
    for title, output in failures:
        print(format_section(title, output, MAX_BYTES // len(failures) - 1))


if __name__ == "__main__":
    main()
