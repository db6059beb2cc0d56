"""`hints -o` and `export` must not replace a cluster's files. --control writes to new files."""

import rig


def check_promise(arguments):
    cluster = rig.Cluster(["256MiB"])
    puzzle_path = cluster.directory / "lot.txt"
    puzzle_path.write_text("ooooooooooooAAoBoooooBoooooooooooooo\n")
    rig.run_neroli("solve", puzzle_path, "--config", cluster.config_path)
    commands = {
        cluster.config_path.parent / "token": ["hints", puzzle_path, "-o"],
        cluster.get_data_directory(0) / "identity": ["export", "--config", cluster.config_path],
    }
    replaced_names = []
    # The export is first, since it needs the token.
    for path, command in reversed(commands.items()):
        content = path.read_bytes()
        output_path = path.with_suffix(".new") if arguments.control else path
        rig.run_neroli(*command, output_path, check=arguments.control)
        if path.read_bytes() != content:
            replaced_names.append(path.name)
    return bool(replaced_names), f"{replaced_names=}"


rig.run_case(check_promise)
