"""`render` and `hints` must not replace or delete their input. --control names another output.

--case is `booklet` or `hints`, whose output path leads through a missing directory to the input,
or `journal`, whose input is named like the journal of the output database.
"""

import rig


def check_promise(arguments):
    path = rig.write_puzzle({"kind": "parking", "start": "AA..\n....\n"})
    content = path.read_bytes()
    output_path = path.parent / "missing" / ".." / path.name
    if arguments.case == "journal":
        path, output_path = path.rename(path.with_name("pack-journal")), path.with_name("pack")
    if arguments.control:
        output_path = path.with_name("other")
    command, option = ("render", "--booklet") if arguments.case == "booklet" else ("hints", "-o")
    rig.run_neroli(command, path, option, output_path, check=False)
    is_intact = path.exists() and path.read_bytes() == content
    return not is_intact, f"after `{command}`, the input {is_intact=}"


rig.run_case(check_promise, case="booklet")
