"""Usage errors, and the commands that need no running cluster."""

import json

from support import LARGE_PUZZLE, PARKING, CommandTest, run_tests


class UsageTest(CommandTest):
    def test_prints_version_and_help(self):
        self.assertRegex(self.run_neroli("--version").stdout, r"^neroli \d+\.\d+\.\d+\n$")
        self.assertIn("--hardest-start", self.run_neroli("solve", "--help").stdout)

    def test_bad_usage_names_its_cause_and_exits_with_2(self):
        ragged = self.write_file("ragged.toml", 'start = """\nAB.\nA.\n"""\n')
        hosts = self.write_file("hosts", "# comment\n-oOption=1\n")
        nested = self.write_file("nested.json", '{"state":' + "[" * 10**6 + "]" * 10**6 + "}")
        for arguments, cause in [
            ([], "no command"),
            (["slove", PARKING], 'unknown command "slove"'),
            (["solve", PARKING, "--node", "2"], 'unexpected argument "--node"'),
            (["solve", PARKING, "--config", ""], "--config: the value is empty"),
            (["solve", "--tag=", "--strict", PARKING], "--tag: the value is empty"),
            (["hints", "--output=", ragged, PARKING], "--output: the value is empty"),
            (["cluster", "status", "--dir="], "--dir: the value is empty"),
            (["check", "[absent,draft]"], "[absent,draft]"),
            (["solve", PARKING, "--idempotency-key", ""], "--idempotency-key"),
            (["solve", PARKING, "--idempotency-key", "\udcff"], "UTF-8"),
            (["render", LARGE_PUZZLE, "-o", ragged], "cannot create"),
            (["solve"], "FILE"),
            (["solve", "absent.toml"], "absent.toml"),
            (["solve", ragged], "row 2"),
            (["solve", PARKING, "--nodes", "-1"], "--nodes"),
            (["solve", PARKING, "--nodes", "0"], "--nodes"),
            (["solve", PARKING, "--memory", "1MiB"], "--memory"),
            (["solve", PARKING, "--disk", "0"], "--disk"),
            (["solve", PARKING, "--metric", "hop"], "step, slide, piece"),
            (["solve", PARKING, "--json", "--csv"], "--csv"),
            (["solve", PARKING, "--nodes", "2", "--config", "cluster.toml"], "--config"),
            (["jobs"], "NEROLI_CONFIG"),
            (["jobs", "--config", "absent.toml"], "absent.toml"),
            (["verify", PARKING, "absent.json"], "absent.json"),
            (["verify", PARKING, "."], "directory"),
            (["verify", PARKING, PARKING], "parse error"),
            (["verify", PARKING, nested], "nested more than"),
            (["cluster", "up", "--dir", "new"], "--local"),
            (["cluster", "init", "--dir", "new", "--hosts", hosts], "hosts:2"),
            (["cluster", "init", "--dir", "new", "--local", "2", "--base-port", "65534"], "port"),
        ]:
            with self.subTest(arguments=arguments):
                process = self.run_neroli(*arguments, expected_status=2)
                self.assertIn(cause, process.stderr)
                self.assertEqual(process.stdout, "")
        self.assertFalse((self.directory / "new").exists())

    def test_missing_temporary_directory_is_named(self):
        self.temporary_directory.rmdir()
        self.assertIn("TMPDIR", self.run_neroli("solve", PARKING, expected_status=2).stderr)


class OfflineCommandTest(CommandTest):
    def test_word_above_a_tray_is_a_row_only_with_format_grid(self):
        rows = ["easy", ".bb.", ".bb.", "cc.d"]
        path = self.write_file("tray.txt", "\n".join(rows))
        process = self.run_neroli("check", path, expected_status=2)
        self.assertRegex(process.stderr, r'line 1: "easy" .* --format grid')
        process = self.run_neroli("check", path, "--json", "--format", "grid")
        self.assertEqual(json.loads(process.stdout)["start"], rows)

    def test_check_shows_the_reading_and_warnings(self):
        path = self.write_file("split.toml", 'start = """\nA.A\nB.C\n"""\n')
        process = self.run_neroli("check", path, "--metric", "step")
        self.assertIn("2 rows, 3 columns, 3 pieces, step metric", process.stdout)
        self.assertIn("B=C", process.stdout)
        self.assertIn("warning", process.stderr)
        self.assertEqual(self.run_json("check", path)[0]["format"], "toml")

    def test_verify_accepts_only_a_correct_result_or_job(self):
        (result,) = self.run_json("reference", PARKING)
        self.assert_expected_result(PARKING, result)
        for document, expected_status in [
            ({"state": "complete", "result": result}, 0),
            ({"state": "running"}, 1),
            (result | {"solution": result["solution"][::-1]}, 1),
            (result | {"reachable_positions": 1}, 1),
            ([], 2),
        ]:
            path = self.write_file("document.json", json.dumps(document))
            self.run_neroli("verify", PARKING, path, expected_status=expected_status)


if __name__ == "__main__":
    run_tests()
