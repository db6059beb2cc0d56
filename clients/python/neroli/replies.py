"""The types of the replies. docs/openapi.yaml defines each field, and further ones."""

from typing import Any, Literal, NotRequired, TypedDict

JobState = Literal["queued", "running", "complete", "cancelled", "failed"]
Move = TypedDict("Move", {"piece": str, "path": str, "with": NotRequired[list[str]]})


class Solution(TypedDict):
    optimal_moves: int
    solution: list[Move]


class Result(TypedDict):
    """The counts are None after a submission with `solution_only`."""

    solvable: bool | None
    optimal_moves: int | None
    solution: list[Move] | None
    reachable_positions: int | None
    goal_positions: int | None
    depth_histogram: list[int] | None


class Job(TypedDict):
    """Only a job whose state is `complete` has a `result`."""

    id: str
    name: str
    state: JobState
    submitted_at: str
    submitted_by: NotRequired[str]
    tag: NotRequired[str]
    progress: NotRequired[dict[str, Any]]
    proven_solution: NotRequired[Solution]
    lower_bound: NotRequired[int]
    best_known_solution: NotRequired[dict[str, Any]]
    result: NotRequired[Result]
    statistics: NotRequired[dict[str, Any]]
    analysis: NotRequired[dict[str, Any]]
    hardest_start: NotRequired[dict[str, Any]]
    error: NotRequired[str]


class Deletion(TypedDict):
    """The lists name the machines whose files may still hold the job."""

    id: str
    state: Literal["deleted"]
    unconfirmed_nodes: list[int]
    unconfirmed_workers: list[int]
