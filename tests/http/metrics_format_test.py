"""Checks /metrics and the alert rules with promtool."""

import re
import shutil
import subprocess
import unittest

from api_case import ClusterTestCase
from support import REPOSITORY, run_tests


@unittest.skipUnless(shutil.which("promtool"), "needs promtool of the Debian package prometheus")
class MetricsFormatTest(ClusterTestCase):
    def test_metrics_pass_promtool_and_include_the_documented_ones(self):
        self.start_cluster(1)
        text = self.call_api("GET", "/metrics", 200)
        subprocess.run(["promtool", "check", "metrics"], input=text, text=True, check=True)
        # Plain HTTP has no certificate.
        names = {*re.findall(r"# TYPE (\w+)", text), "neroli_certificate_expiry_timestamp_seconds"}
        for path in ("docs/operations.md", "packaging/neroli.rules.yml"):
            self.assertLessEqual(
                set(re.findall(r"neroli_\w+", (REPOSITORY / path).read_text())), names
            )

    def test_alert_rules(self):
        rule_tests = REPOSITORY / "tests/http/alert_rules_test.yml"
        subprocess.run(["promtool", "test", "rules", rule_tests], check=True)


if __name__ == "__main__":
    run_tests()
