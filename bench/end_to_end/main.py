"""Times workloads from submission to the final result, and checks every answer."""

import argparse
import contextlib
import json
import signal
import statistics
import subprocess
import sys
import time
from pathlib import Path

from end_to_end.cluster import BenchmarkError, Cluster, Json, Session, run_local_cluster
from end_to_end.latency import LatencyProbe
from end_to_end.workload import WORKLOAD_DIRECTORY, Workload, check_job, load_workload

# Heading, key of the measurement, format.
COLUMNS = (
    ("run", "run", "d"),
    ("seconds", "seconds", "9.3f"),
    ("M positions/s", "million_positions_per_second", ".2f"),
    ("bytes/position", "bytes_per_position", ".3f"),
    ("messages/position", "messages_per_position", ".2e"),
    ("expanded/reachable", "expansions_per_position", ".3f"),
    ("recoveries", "recoveries", "d"),
    ("imbalance", "load_imbalance", ".2f"),
    ("peak MiB", "peak_node_memory_mib", ".0f"),
    ("answer", "answer", "s"),
)
NAME_WIDTH = 24
MIN_COLUMN_WIDTH = 9


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="bench/run", description=__doc__)
    add = parser.add_argument
    add("workloads", nargs="*", metavar="WORKLOAD", help="a name in workloads/, or a TOML file")
    add("--binary", type=Path, default=WORKLOAD_DIRECTORY.parent / "build" / "neroli")
    add("--config", type=Path, help="use this running cluster instead of a temporary one")
    add("--nodes", help="nodes of the temporary cluster (default: 1)")
    add("--threads", help="search threads per node (default: a share of the cores)")
    add("--memory", help="memory per node, such as 512MiB (default: a share of the memory)")
    add("--repeats", type=int, default=1, help="runs of each workload (default: 1)")
    add("--node", type=int, default=0, help="the node that receives the workloads (default: 0)")
    add("--timeout", type=float, default=3600, help="seconds until a job is cancelled")
    add("--save", type=Path, metavar="DIR", help="write each job, with its timeline, to DIR")
    add("--json", action="store_true", help="print one JSON object per run instead of a table")
    add("--latency", metavar="WORKLOAD", help="also submit this puzzle at a fixed rate")
    add("--rate", type=float, default=10, help="jobs per second of --latency (default: 10)")
    add("--duration", type=float, default=10, help="seconds of --latency alone (default: 10)")
    arguments = parser.parse_args()
    if not arguments.workloads and not arguments.latency:
        parser.error("give a WORKLOAD or --latency")
    if arguments.config and (arguments.nodes or arguments.threads or arguments.memory):
        parser.error("--config excludes --nodes, --threads and --memory")
    if min(arguments.repeats, arguments.rate, arguments.duration, arguments.timeout) <= 0:
        parser.error("--repeats, --rate, --duration and --timeout must be positive")
    arguments.binary = arguments.binary.absolute()
    return arguments


def open_cluster(arguments: argparse.Namespace) -> contextlib.AbstractContextManager[Cluster]:
    if arguments.config:
        return contextlib.nullcontext(Cluster(arguments.config))
    options = {
        "local": arguments.nodes or 1,
        "threads": arguments.threads,
        "memory": arguments.memory,
    }
    up_arguments = [f"--{name}={value}" for name, value in options.items() if value]
    return run_local_cluster(arguments.binary, up_arguments)


def print_row(name: str, cells: list[str]) -> None:
    widths = [max(len(heading), MIN_COLUMN_WIDTH) for heading, _, _ in COLUMNS]
    padded_cells = [cell.rjust(width) for cell, width in zip(cells, widths, strict=True)]
    print(name.ljust(NAME_WIDTH), *padded_cells, flush=True)


def measure_run(
    arguments: argparse.Namespace, cluster: Cluster, workload: Workload, run_number: int
) -> Json:
    with contextlib.closing(Session(cluster, arguments.node, arguments.timeout)) as session:
        session.send_request("GET", "/v1/cluster")  # Opens the connection outside the timed part.
        start_time = time.monotonic()
        job = session.solve_puzzle(workload.name, workload.puzzle)
        seconds = time.monotonic() - start_time
    if arguments.save:
        arguments.save.mkdir(parents=True, exist_ok=True)
        (arguments.save / f"{workload.name}-{run_number}.json").write_text(json.dumps(job) + "\n")
    check_job(arguments.binary, workload, job)
    position_count = job["result"]["reachable_positions"]
    counters = job["statistics"]
    return {
        "workload": workload.name,
        "run": run_number,
        "node_count": len(cluster.addresses),
        "seconds": seconds,
        "reachable_positions": position_count,
        "million_positions_per_second": position_count / seconds / 1e6,
        "bytes_per_position": counters["bytes_sent"] / position_count,
        "messages_per_position": counters["messages_sent"] / position_count,
        "expansions_per_position": counters["positions_expanded"] / position_count,
        "recoveries": counters["recoveries"],
        "load_imbalance": counters["load_imbalance"],
        "peak_node_memory_mib": counters["peak_node_memory_bytes"] / 2**20,
        "answer": "exact" if workload.expected else "replayed",
    }


def run_workload(arguments: argparse.Namespace, cluster: Cluster, workload: Workload) -> bool:
    """Prints each run and their range. Returns False at the first run that fails."""
    durations = []
    for run_number in range(1, arguments.repeats + 1):
        try:
            measurement = measure_run(arguments, cluster, workload, run_number)
        except BenchmarkError as error:
            print(f"FAILED {workload.name}, run {run_number}: {error}", file=sys.stderr)
            return False
        durations.append(measurement["seconds"])
        if arguments.json:
            print(json.dumps(measurement), flush=True)
        else:
            print_row(workload.name, [format(measurement[key], spec) for _, key, spec in COLUMNS])
    if not arguments.json:
        print(
            f"{workload.name}: median {statistics.median(durations):.3f} s, "
            f"best {min(durations):.3f} s, worst {max(durations):.3f} s"
        )
    return True


def run_benchmark(arguments: argparse.Namespace) -> bool:
    workloads = [load_workload(name) for name in arguments.workloads]
    small_workload = load_workload(arguments.latency) if arguments.latency else None
    with open_cluster(arguments) as cluster, contextlib.ExitStack() as stack:
        probe = None
        if small_workload:
            probe = LatencyProbe(cluster, small_workload, arguments.rate, arguments.timeout)
            probe.start()
            stack.callback(probe.stop)
        if not workloads:
            time.sleep(arguments.duration)
        elif not arguments.json:
            print_row("workload", [heading for heading, _, _ in COLUMNS])
        outcomes = [run_workload(arguments, cluster, workload) for workload in workloads]
    if probe:
        summary = probe.summarize_samples(arguments.binary)
        template = (
            "{latency_workload}: {job_count} jobs at {jobs_per_second:g}/s, "
            "p50 {p50_ms:.1f} ms, p99 {p99_ms:.1f} ms, max {max_ms:.1f} ms"
        )
        print(json.dumps(summary) if arguments.json else template.format_map(summary))
    return all(outcomes)


def main() -> int:
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # Stops the temporary cluster too.
    try:
        return 0 if run_benchmark(parse_arguments()) else 1
    except (BenchmarkError, subprocess.CalledProcessError) as error:
        print(f"FAILED: {error}", file=sys.stderr)
        return 1
    except OSError as error:
        print(f"error: {error}", file=sys.stderr)
        return 2
    except KeyboardInterrupt:
        return 128 + signal.SIGINT
