"""Shows where the time of a job goes, from each machine's debug log and processor samples."""

import argparse
import collections
import itertools
import re
import statistics
from dataclasses import dataclass
from datetime import UTC, datetime
from pathlib import Path

from end_to_end.cpu_samples import CATEGORIES, CpuSamples, Shares, print_samples
from end_to_end.latency import get_percentile

ROUND_PATTERN = re.compile(
    r"\[(?P<time>[^]]+)\] .* job (?P<job>\w+): attempt=(?P<attempt>\w+) round=(?P<round>\d+) "
    r"replay=(?P<replay>\d) depth=(?P<depth>\d+) expanded=(?P<expanded>\d+) "
    r"round_us=(?P<round_us>\d+) busy_us=(?P<busy_us>\d+) blocked_us=(?P<blocked_us>\d+) "
    r"sent_us=(?P<sent_us>\d+)"
)
WAIT_COLUMNS = ("idle: sending", "idle: own tasks", "idle: others")
SHARE_COLUMNS = (*CATEGORIES[:-1], *WAIT_COLUMNS)

PositionCosts = dict[CpuSamples, float]


@dataclass(frozen=True)
class MemberRound:
    samples: CpuSamples
    depth: int
    is_replay: bool
    expanded_count: int
    start_time: float
    report_time: float  # When the member had finished its tasks.
    finish_time: float  # When it had also sent their output.
    end_time: float
    blocked_seconds: float


def load_rounds(directories: list[Path], job_id: str) -> list[list[MemberRound]]:
    """Returns the members of each round of the job, in the order of time."""
    rounds = collections.defaultdict(list)
    for directory in directories:
        samples = CpuSamples(directory / "samples")
        for match in ROUND_PATTERN.finditer((directory / "log").read_text()):
            if not job_id.startswith(match["job"]):
                continue
            end_time = datetime.fromisoformat(match["time"]).replace(tzinfo=UTC).timestamp()
            start_time = end_time - int(match["round_us"]) / 1e6
            rounds[match["attempt"], match["round"]].append(
                MemberRound(
                    samples,
                    int(match["depth"]),
                    match["replay"] == "1",
                    int(match["expanded"]),
                    start_time,
                    start_time + int(match["busy_us"]) / 1e6,
                    start_time + max(int(match["busy_us"]), int(match["sent_us"])) / 1e6,
                    end_time,
                    int(match["blocked_us"]) / 1e6,
                )
            )
    return sorted(rounds.values(), key=lambda members: members[0].end_time)


def divide_time(member: MemberRound, start_time: float, end_time: float) -> Shares:
    """Returns seconds by SHARE_COLUMNS."""
    shares = member.samples.divide_interval(start_time, end_time)
    own_times = [
        min(max(unix_time, start_time), end_time)
        for unix_time in (member.start_time, member.report_time, member.finish_time)
    ]
    task_idle, send_idle = (
        member.samples.divide_interval(*pair)["idle"] for pair in itertools.pairwise(own_times)
    )
    blocked = min(task_idle, member.blocked_seconds)
    waits = (send_idle + blocked, task_idle - blocked, shares.pop("idle") - task_idle - send_idle)
    return shares | dict(zip(WAIT_COLUMNS, waits, strict=True))


def measure_position_costs(rounds: list[list[MemberRound]]) -> PositionCosts:
    """Returns each machine's seconds of compute per position, over all rounds."""
    counts: collections.Counter[CpuSamples] = collections.Counter()
    for member in itertools.chain.from_iterable(rounds):
        counts[member.samples] += member.expanded_count
    interval = rounds[0][0].start_time, rounds[-1][0].end_time
    return {
        samples: samples.divide_interval(*interval)["compute"] / max(count, 1)
        for samples, count in counts.items()
    }


def explain_last_member(members: list[MemberRound], start_time: float, costs: PositionCosts) -> str:
    """Returns what the last member had most in excess of the mean one, until each had finished."""
    members = sorted(members, key=lambda member: member.finish_time)
    shares = [divide_time(member, start_time, member.finish_time) for member in members]
    means = {name: statistics.mean(share[name] for share in shares) for name in SHARE_COLUMNS}
    excess = {name: shares[-1][name] - means[name] for name in SHARE_COLUMNS}
    mean_count = statistics.mean(member.expanded_count for member in members)
    median_cost = statistics.median(costs.values())
    last = members[-1]
    more_work = median_cost * (last.expanded_count - mean_count)
    more_cost = (costs[last.samples] - median_cost) * last.expanded_count
    # The others have run a part of this step while they waited for the end of the previous one.
    excess["less lookahead"] = excess.pop("compute") - more_work - more_cost
    excess |= {"more positions": more_work, "slower per position": more_cost}
    return max(excess, key=excess.__getitem__)


def format_phase(
    name: str, rounds: list[list[MemberRound]], start_time: float, costs: PositionCosts
) -> list[str]:
    """Returns the cells of consecutive rounds. Each time is a sum over them."""
    times = [0.0] * 4
    shares: Shares = collections.defaultdict(float)
    causes: Shares = collections.defaultdict(float)
    for members in rounds:
        finish_times = sorted(max(member.finish_time, start_time) for member in members)
        half, most, last = (get_percentile(finish_times, rank) for rank in (50, 90, 100))
        end_time = statistics.median(member.end_time for member in members)
        for index, unix_time in enumerate((half, most, last, end_time)):
            times[index] += unix_time - start_time
        for member in members:
            for column, seconds in divide_time(member, start_time, most).items():
                shares[column] += seconds / len(members)
        causes[explain_last_member(members, start_time, costs)] += last - most
        start_time = end_time
    main_causes = sorted(causes, key=causes.__getitem__, reverse=True)[:3]
    return [
        name,
        f"{sum(member.expanded_count for members in rounds for member in members) / 1e9:.1f}",
        str(max(map(len, rounds))),
        *(f"{seconds:.1f}" for seconds in times),
        *(f"{shares[column] / (times[1] or 1):.0%}" for column in SHARE_COLUMNS),
        ", ".join(f"{cause} {causes[cause]:.1f}" for cause in main_causes),
    ]


def print_report(rounds: list[list[MemberRound]], phase_depth_count: int) -> None:
    headings = ["depths", "billions", "members", "half, s", "90%, s", "last, s", "end, s"]
    headings += [*SHARE_COLUMNS, "tail by its cause, s"]
    rows = [headings, ["---"] * len(headings)]
    costs = measure_position_costs(rounds)
    start_time = first_time = min(member.start_time for member in rounds[0])
    for index, group in itertools.groupby(
        rounds,
        lambda members: None if members[0].is_replay else members[0].depth // phase_depth_count,
    ):
        phase = list(group)
        name = "replay" if index is None else f"{phase[0][0].depth}–{phase[-1][0].depth}"
        rows.append(format_phase(name, phase, start_time, costs))
        start_time = statistics.median(member.end_time for member in phase[-1])
    rows.append(format_phase("all", rounds, first_time, costs))
    for row in rows:
        print("|", " | ".join(row), "|")


def main() -> int:
    parser = argparse.ArgumentParser(prog="bench/profile", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    sample = commands.add_parser("sample", help="print samples of this machine until PID ends")
    sample.add_argument("process_id", type=int, metavar="PID")
    report = commands.add_parser("report", help="print a table in Markdown")
    report.add_argument("job_id")
    report.add_argument("directories", nargs="+", type=Path, help="each has `log` and `samples`")
    report.add_argument("--depths", type=int, default=20, help="depths per row (default: 20)")
    arguments = parser.parse_args()
    if arguments.command == "sample":
        print_samples(arguments.process_id)
    elif rounds := load_rounds(arguments.directories, arguments.job_id):
        print_report(rounds, arguments.depths)
    else:
        parser.error(f"no log has a round of job {arguments.job_id}; use --log-level debug")
    return 0
