"""The promises that a history is checked against. docs/guarantees.md gives their fault model."""

import dataclasses
import enum


class Promise(enum.Enum):
    DURABILITY = "A job that a reply has shown is known to every later read."
    EXACT_RESULT = "A complete job has the count and histogram of the reference."
    OPTIMAL_SOLUTION = "A solution replays, is optimal and is the canonical one."
    FINAL_RESULT = "A result never changes, and only a complete job has one."
    PROVEN_SOLUTION = "A proven solution equals that of the result, and later replies show it."
    SINGLE_EXPANSION = "Each position is expanded once; only a counted recovery repeats work."
    MONOTONIC_STATE = "States only ascend: queued or running, failed, cancelled, complete."
    IDEMPOTENCY = "One key and puzzle give one job, time, tag and priority; another pair, another."
    JUSTIFIED_STATE = "A job is cancelled only on request, and fails only over max_positions."
    DELETION = "A job is deleted only on request; then only an unconfirmed node shows its result."
    MINORITY_REFUSAL = "A minority accepts nothing and answers only with committed results."
    HEALTH = "A node whose store lacks accepted jobs, is damaged or hangs does not stay healthy."
    LIVENESS = "Once a majority is connected, it answers and every job ends."
    DOCUMENTED_REPLY = "Every reply has a documented status, and 429 and 503 have Retry-After."
    RESUMPTION = "Failures of one node after another do not set a search back to its start."
    NO_CRASH = "A node process ends only when it is signalled."
    MEMORY_LIMIT = "The peak RSS of a node stays within --memory."
    FILE_REMOVAL = "The position files of an ended job are removed."


@dataclasses.dataclass(frozen=True)
class Violation:
    promise: Promise
    message: str

    def __str__(self) -> str:
        return f"{self.promise.name}: {self.message}"
