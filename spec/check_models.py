#!/usr/bin/env python3
"""Checks the Spin models exhaustively, and that each omitted rule has a counterexample."""

import argparse
import re
import shutil
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

SPEC_DIRECTORY = Path(__file__).resolve().parent

ONE_TO_THREE = "OLD_NODES=1 NEW_NODES=14"
THREE_TO_ONE = "OLD_NODES=7 NEW_NODES=8"

# Each configuration is a list of preprocessor definitions. One with an OMIT_ definition must
# violate an assertion; every other one must have no error.
CONFIGURATIONS = {
    "job_records": [
        "REPLICA_COUNT=3 MAX_VERSION=2 MAX_RESTART_COUNT=3 POWER_LOSS",
        "REPLICA_COUNT=4 MAX_VERSION=1 MAX_RESTART_COUNT=2",
        "REPLICA_COUNT=5 MAX_VERSION=1 MAX_RESTART_COUNT=2",
        "REPLICA_COUNT=5 MAX_VERSION=1 MAX_RESTART_COUNT=1 OMIT_CONFIRMATION",
        "REPLICA_COUNT=3 MAX_VERSION=1 MAX_RESTART_COUNT=0 OMIT_WRITE_BACK",
        "REPLICA_COUNT=3 MAX_VERSION=1 MAX_RESTART_COUNT=1 OMIT_CATCH_UP",
        "REPLICA_COUNT=3 MAX_VERSION=1 MAX_RESTART_COUNT=1 OMIT_BOOT_ID_RENEWAL",
    ],
    "catch_up": [
        "REPLICA_COUNT=3 FIRST_START RESTARTS WIPES DROPS GOSSIP CHECK_RECOVERY",
        "REPLICA_COUNT=3 FIRST_START RESTARTS REBOOTS WIPES OLD_DISKS CHECK_RECOVERY",
        "REPLICA_COUNT=3 RESTARTS REBOOTS WIPES OLD_DISKS STALE_NOTE",
        "REPLICA_COUNT=3 REBOOTS OLD_DISKS OPERATOR CHECK_RECOVERY",
        "REPLICA_COUNT=3 STALE_NOTE OPERATOR",
        "REPLICA_COUNT=3 FIRST_START RESTARTS STALE_NOTE CHECK_RECOVERY",
        "REPLICA_COUNT=3 RESTARTS REBOOTS OLD_MAJORITY CHECK_RECOVERY",
        "REPLICA_COUNT=4 RESTARTS STALE_NOTE",
        "REPLICA_COUNT=4 RESTARTS WIPES DROPS GOSSIP CHECK_RECOVERY",
        "REPLICA_COUNT=5 WIPES",
        "REPLICA_COUNT=3 FIRST_START RESTARTS WIPES SALVAGES CHECK_RECOVERY",
        "REPLICA_COUNT=3 FIRST_START RESTARTS ANY_WIPES GOSSIP CHECK_RECOVERY",
        "REPLICA_COUNT=4 ANY_WIPES",
        "REPLICA_COUNT=3 ANY_WIPES OPERATOR CHECK_RECOVERY",
        "REPLICA_COUNT=3 RESTARTS TOTAL_DAMAGE",
        "REPLICA_COUNT=3 RESTORED_STORE RESTARTS",
        "REPLICA_COUNT=3 RESTORED_STORE FIRST_START RESTARTS",
        "REPLICA_COUNT=3 RESTORED_STORE FIRST_START OMIT_WAIT_FOR_LOAD",
        "REPLICA_COUNT=3 ANY_WIPES OMIT_END_OF_PERMISSION",
        "REPLICA_COUNT=3 ANY_WIPES OMIT_ONE_ESTABLISHED_STORE",
        "REPLICA_COUNT=3 TOTAL_DAMAGE OMIT_ESTABLISHED_STORES",
        "REPLICA_COUNT=3 RESTARTS OLD_DISKS OMIT_NOTE",
        "REPLICA_COUNT=3 RESTARTS OLD_DISKS OMIT_NOTE_BEFORE_ACKNOWLEDGEMENT",
        "REPLICA_COUNT=3 RESTARTS OLD_DISKS OMIT_CATCH_UP_BEFORE_NOTE",
        "REPLICA_COUNT=3 RESTARTS CHECK_RECOVERY OMIT_NOTE_BEFORE_WRITE",
        "REPLICA_COUNT=3 RESTARTS STALE_NOTE OMIT_STORE_NUMBERS",
        "REPLICA_COUNT=4 RESTARTS STALE_NOTE OMIT_ONE_MARKED_STORE",
        "REPLICA_COUNT=3 REBOOTS OPERATOR CHECK_RECOVERY OMIT_RECOVER_COMMAND",
        "REPLICA_COUNT=3 REBOOTS OLD_DISKS OPERATOR OMIT_RECOVERY_EXPIRY",
        "REPLICA_COUNT=3 WIPES OMIT_MARKS",
        "REPLICA_COUNT=3 WIPES OMIT_ONE_MARKED_STORE",
        "REPLICA_COUNT=3 WIPES OMIT_ONE_READY_SOURCE",
        "REPLICA_COUNT=3 FIRST_START WIPES OMIT_BOOT_RECORDS",
        "REPLICA_COUNT=3 WIPES OMIT_BOOTSTRAP_MAJORITY",
        "REPLICA_COUNT=5 WIPES OMIT_FIRST_REPLICA_QUERY",
        "REPLICA_COUNT=3 DROPS OMIT_UNMARKING",
        "REPLICA_COUNT=3 DROPS OMIT_ABORT",
        "REPLICA_COUNT=3 OMIT_KEEPING_HUNG_STORES",
        "REPLICA_COUNT=3 RESTARTS CHECK_RECOVERY OMIT_MARKED_QUORUM",
        "REPLICA_COUNT=3 REBOOTS CHECK_RECOVERY OMIT_ALL_NODES_QUORUM",
        "REPLICA_COUNT=3 FIRST_START CHECK_RECOVERY OMIT_BOOTSTRAP",
        "REPLICA_COUNT=3 FIRST_START WIPES CHECK_RECOVERY OMIT_RESUMED_BOOTSTRAP",
        "REPLICA_COUNT=3 FIRST_START CHECK_RECOVERY OMIT_BOOTSTRAP_HISTORY_FLAG",
    ],
    "claims": [
        "",
        "OMIT_TERM_FLOOR",
        "OMIT_TERM_RECORD",
        "OMIT_CONFIRMATION",
        "OMIT_HOLDER_CHECK",
        "JOB_RECORDS EARLIER_RELEASE",
        "JOB_RECORDS OMIT_WHOLE_RECORD",
        "JOB_RECORDS EARLIER_RELEASE OMIT_CLAIM_VERSION",
        "SUPERSEDED_PROCESS",
        "SUPERSEDED_PROCESS OMIT_BOOT_RECORDS",
        "SUPERSEDED_PROCESS OMIT_FLOOR_AT_EACH_CATCH_UP",
    ],
    "resize": [
        ONE_TO_THREE,
        THREE_TO_ONE,
        "OLD_NODES=7 NEW_NODES=14",
        f"{ONE_TO_THREE} OMIT_TRANSFER",
        f"{THREE_TO_ONE} OMIT_JOINT_COMMIT",
        f"{ONE_TO_THREE} OMIT_OLD_MAJORITY",
        f"{ONE_TO_THREE} OMIT_NEW_MAJORITY",
        f"{ONE_TO_THREE} OMIT_EPOCH_OF_REPLIES",
        f"{ONE_TO_THREE} OMIT_RESTART_OF_READ",
        f"{ONE_TO_THREE} OMIT_RESTART_OF_CATCH_UP",
        f"{ONE_TO_THREE} OMIT_NEW_SOURCES",
    ],
    "epoch_marker": [
        "REPLICA_COUNT=3",
        "REPLICA_COUNT=3 OMIT_MARKER_CHECK",
        "REPLICA_COUNT=3 OMIT_PHASE_CHECK",
        "REPLICA_COUNT=3 OMIT_MAJORITY",
        "REPLICA_COUNT=3 OMIT_MARKER_IN_BOOTSTRAP",
        "REPLICA_COUNT=3 OMIT_MARKER_IN_CATCH_UP",
    ],
    "resize_ballots": ["", "OMIT_TERM_READ", "OMIT_EPOCH_OF_BALLOT", "OMIT_JOINT_COMMIT"],
    "shared_write": ["", "OMIT_CLAIM", "OMIT_GENERATION"],
    "revocation": [
        "",
        "OMIT_READ",
        "OMIT_READ_ON_UNHEALTHY_NODE",
        "OMIT_LEASE_FROM_START",
        "OMIT_REFUSAL_AFTER_FAILED_READ",
        "OMIT_WAIT_FOR_LEASES",
    ],
    "fencing": [
        "MAX_RESTART_COUNT=1",
        "MAX_RESTART_COUNT=0 OMIT_OUTRANKED_REPLY_CHECK",
        "MAX_RESTART_COUNT=1 OMIT_UNMARKING",
        "MAX_RESTART_COUNT=1 OMIT_STORE_NUMBERS",
    ],
    "deletion": [
        "",
        "OMIT_SOLUTION_TOMBSTONE",
        "OMIT_REFUSAL_OF_INVITATIONS",
        "OMIT_ERASURE_AT_LOAD",
        "OMIT_FILE_REMOVAL_BEFORE_HEALTH",
        "OMIT_DIGEST_MAJORITY",
    ],
    "external_holders": [
        "",
        "OMIT_ENTRY",
        "OMIT_FILE_LIST",
        "OMIT_GRANTS_DURING_POLL",
        "OMIT_COMMIT_BEFORE_SHARE",
    ],
    "store_loss": ["", "OMIT_RAISE", "OMIT_LOSS_RECORD"],
    "seed_snapshot": ["", "OMIT_SEPARATE_ROLE", "OMIT_OLDER_DEPTH", "OMIT_FILTER_OF_PARTIAL_RUNS"],
    "drain": [
        "",
        "OMIT_EARLIER_ROUND_OF_COPIES",
        "OMIT_OPEN_TRACE_ENTRY",
        "OMIT_EMPTY_OUTPUT_MAP",
        "OMIT_NEW_CHECKPOINT",
        "OMIT_QUERY_BEFORE_RELEASE",
    ],
    "release": ["", "OMIT_QUERY_OF_COPIES", "OMIT_QUERY_OF_STEP"],
    "interrupted_step": [
        "",
        "OMIT_RESTRICTION_OF_TASKS",
        "OMIT_HISTORY_OF_OUTPUTS",
        "OMIT_PARTIAL_COUNTS",
    ],
    "replay": [
        "STEP_COUNT=3 FAILURE_COUNT=1",
        "STEP_COUNT=2 FAILURE_COUNT=2",
        "STEP_COUNT=2 OMIT_KEPT_CHECK",
        "STEP_COUNT=2 OMIT_OVERLAP_CHECK",
        "STEP_COUNT=2 OMIT_TRACE_REPLAY",
        "STEP_COUNT=2 OMIT_LOGGING_OF_UNSENT_OUTPUT",
        "STEP_COUNT=2 OMIT_LOGGING_OF_LOOKAHEAD",
        "BATCHES",
        "BATCHES OMIT_BATCHES_OF_SKIPPED_STEPS",
        "BATCHES OMIT_FULL_WIDTH_OF_PIPELINE",
        "PARTITION",
        "PARTITION OMIT_HISTORY_OF_SNAPSHOTS",
        "PARTITION OMIT_HISTORY_OF_SNAPSHOTS ONLY_SECOND_SEARCH",
        "PARTITION OMIT_HISTORY_OF_OUTPUTS",
        "PARTITION OMIT_HISTORY_OF_TRACES",
        "PARTITION OMIT_ORIENTATION",
        "PARTITION OMIT_EARLIER_ACTIONS",
    ],
    "verified_input": ["", "OMIT_DELIVERY_CHECK", "OMIT_HELD_CHECK", "OMIT_SOURCE_CHECK"],
    "bounded_search": ["", "OMIT_LIMIT_IN_HISTORY", "OMIT_STOP_AT_SEED", "OMIT_TRACE_RESET"],
    "resumption": [
        "",
        "OMIT_RESENDING",
        "OMIT_DUPLICATE_CHECK",
        "OMIT_SEQUENCE_OF_DISCARDED",
        "OMIT_INITIAL_SEQUENCE",
    ],
    "flow_control": ["", "OMIT_BACKPRESSURE", "OMIT_CREDIT_OF_LATER_STAGES"],
    "depth_termination": [
        "RADIX=3 STAGE_COUNT=1 MAX_FRAME_COUNT=2 FRAME_FAULTS",
        "RADIX=2 STAGE_COUNT=2 MAX_FRAME_COUNT=2 DIRECT_FRAMES",
        "RADIX=2 STAGE_COUNT=2 MAX_FRAME_COUNT=1 FRAME_FAULTS",
        "RADIX=2 STAGE_COUNT=2 MAX_FRAME_COUNT=1 FRAME_FAULTS OMIT_FRAME_COUNT",
        "RADIX=2 STAGE_COUNT=2 MAX_FRAME_COUNT=1 OMIT_STAGE_ORDER",
        "RADIX=2 STAGE_COUNT=2 MAX_FRAME_COUNT=1 WATERMARKS",
        "RADIX=2 STAGE_COUNT=2 MAX_FRAME_COUNT=1 WATERMARKS OMIT_MARKER_BEFORE_WATERMARK",
        "RADIX=2 STAGE_COUNT=2 MAX_FRAME_COUNT=1 WATERMARKS DIRECT_FRAMES",
        "RADIX=2 STAGE_COUNT=2 MAX_FRAME_COUNT=1 DIRECT_FRAMES OMIT_DIRECT_FRAMES_BEFORE_SEAL",
        "RADIX=2 STAGE_COUNT=2 MAX_FRAME_COUNT=1 DIRECT_FRAMES OMIT_DIRECT_FRAMES_BEFORE_END",
        "RADIX=3 STAGE_COUNT=1 MAX_FRAME_COUNT=2 OMIT_DEPTH_TAG",
    ],
}


def run_verifier(model: str, configuration: str) -> str:
    """Generates, compiles and runs the verifier, and returns its standard output."""
    definitions = [f"-D{definition}" for definition in configuration.split()]
    with tempfile.TemporaryDirectory() as directory:
        for path in SPEC_DIRECTORY.glob("*.pml"):
            shutil.copy(path, directory)
        for command in (
            ["spin", *definitions, "-a", f"{model}.pml"],
            ["gcc", "-O1", "-w", "-DSAFETY", "-DCOLLAPSE", "-DMEMLIM=2048", "-o", "pan", "pan.c"],
        ):
            subprocess.run(command, cwd=directory, check=True)
        return subprocess.run(
            ["./pan", "-m2000000", "-n"], cwd=directory, check=True, capture_output=True, text=True
        ).stdout


def check_configuration(model: str, configuration: str) -> bool:
    """Prints one line, and the verifier's output if it is not the expected one."""
    output = run_verifier(model, configuration)
    if "OMIT_" in configuration:
        violation = re.search(r"pan:\d+: (assertion violated.*)", output)
        is_expected = violation is not None
        summary = violation[1] if violation else "no counterexample"
    else:
        is_exhaustive = not re.search("Search not completed|search depth too small", output)
        is_expected = is_exhaustive and "errors: 0" in output
        summary = " ".join(re.findall(r"\S+ states, stored", output))
    details = "" if is_expected else f"\n{output}"
    print(f"{'ok' if is_expected else 'FAILED'} {model} [{configuration}]: {summary}{details}")
    return is_expected


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("model", nargs="?", choices=CONFIGURATIONS, help="default: every model")
    selected_model = parser.parse_args().model
    with ThreadPoolExecutor(max_workers=2) as pool:
        results = [
            pool.submit(check_configuration, model, configuration)
            for model, configurations in CONFIGURATIONS.items()
            if selected_model in (None, model)
            for configuration in configurations
        ]
    return 0 if all(result.result() for result in results) else 1


if __name__ == "__main__":
    sys.exit(main())
