"""Which runs of run_faults.py count as missed faults, and which get their final reads."""

import sys
import unittest
from unittest import mock

import run_faults
from scenarios import LargeJob, MissedFaultError, ScenarioError


class ScenariosTest(unittest.TestCase):
    def get_recovery_error_type(self, fault_times):
        """The search ends at time 110.5, without a recovery or a log line."""
        cluster = mock.Mock(node_ids=[0, 1, 2], fault_times=fault_times)
        cluster.find_log_lines.return_value = []
        job = {
            "id": "0",
            "state": "complete",
            "submitted_at": "1970-01-01T00:01:40.500Z",
            "statistics": {"elapsed_seconds": 10, "recoveries": 0},
        }
        cluster.client.submit_job.return_value = mock.Mock(status=202, body=job)
        cluster.client.get_job.return_value = mock.Mock(status=200, body=job)
        submission = mock.Mock(puzzle=mock.Mock(expected={"depth_histogram": [1]}))
        large = LargeJob(cluster, mock.Mock(), submission, mock.Mock(), timeout_seconds=600)
        with self.assertRaises(ScenarioError) as context:
            large.require_recovery()
        return type(context.exception)

    def test_fault_is_missed_only_after_the_end_of_the_search(self):
        self.assertIs(self.get_recovery_error_type([110.6]), MissedFaultError)
        self.assertIs(self.get_recovery_error_type([110.4]), ScenarioError)
        self.assertIs(self.get_recovery_error_type([110.4, 110.6]), ScenarioError)

    def test_final_reads_follow_a_known_violation(self):
        command = ["run_faults.py", "wipe-periodically", "--seed=1", "--known-violation=in time"]
        error = ScenarioError("the job did not end in time")
        with (
            mock.patch.object(sys, "argv", command),
            mock.patch.object(run_faults, "LargeJob", side_effect=error),
            mock.patch.object(run_faults, "Load") as load_type,
        ):
            run_faults.run_scenario(run_faults.parse_arguments(), mock.MagicMock())
        load_type.return_value.read_final_state.assert_called_once()


if __name__ == "__main__":
    unittest.main()
