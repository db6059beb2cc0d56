"""CSV rows must not be skipped without an error. --control omits the triggers."""

import tempfile
from pathlib import Path

import rig

TABLES = (
    'name,board,note\na,12/34/50,"open\nb,12/03/45,fine\nc,12/04/35,5"\n',
    "name,board\n# 1,12/03/45\nb,12/34/05\nc,12/04/35\n",
    "a,12/03/45\nname,board\nb,12/34/05\nc,12/04/35\n",
)


def check_promise(arguments):
    puzzle_counts = []
    path = Path(tempfile.mkdtemp()) / "pack.csv"
    for text in TABLES:
        lines = text.replace('"', "").replace("# ", "").splitlines(keepends=True)
        lines.sort(key=lambda line: not line.startswith("name,"))
        path.write_text("".join(lines) if arguments.control else text)
        process = rig.run_neroli("check", path, "--json", check=arguments.control)
        if process.returncode == 0:
            puzzle_counts.append(len(process.stdout.splitlines()))
    return any(count != 3 for count in puzzle_counts), f"{puzzle_counts=}, expected 3 each"


rig.run_case(check_promise)
