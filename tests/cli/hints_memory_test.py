"""`hints` takes at most twice the size of its file in memory, beyond that of a tiny file."""

import json
import resource

from support import CommandTest, run_tests

BOARD_SIDE = 11


class HintsMemoryTest(CommandTest):
    def measure_hints(self, labels):
        """Returns the file's size and the highest peak RSS of the commands so far, in bytes."""
        empty_rows = ["." * BOARD_SIDE] * (BOARD_SIDE - 1)
        puzzle = {
            "name": "n" * 1000,
            "metric": "step",
            "start": [labels.ljust(BOARD_SIDE, "."), *empty_rows],
            "goal": [*empty_rows, "A".rjust(BOARD_SIDE, ".")],
        }
        output_path = self.directory / "hints.sqlite"
        puzzle_path = self.write_file("puzzle.json", json.dumps(puzzle))
        self.run_neroli("hints", puzzle_path, "-o", output_path)
        peak_bytes = resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss << 10
        return output_path.stat().st_size, peak_bytes

    def test_largest_file_takes_at_most_twice_its_size(self):
        _, base_bytes = self.measure_hints("A")
        file_bytes, peak_bytes = self.measure_hints("ABC")
        self.assertLessEqual(peak_bytes - base_bytes, 2 * file_bytes)


if __name__ == "__main__":
    run_tests()
