#include "puzzle/formats/puzzle_file.h"

#include <cstdlib>
#include <fstream>

#include "puzzle/test_helpers.h"

namespace neroli {
namespace {

namespace fs = std::filesystem;

class PuzzleFileTest : public testing::Test {
 protected:
  void SetUp() override {
    std::string pattern = testing::TempDir() + "neroli-puzzle-XXXXXX";
    ASSERT_NE(mkdtemp(pattern.data()), nullptr);
    directory = pattern;
  }
  void TearDown() override { fs::remove_all(directory); }

  fs::path write_file(const std::string& name, const std::string& text) {
    fs::path path = directory / name;
    fs::create_directories(path.parent_path());
    std::ofstream(path) << text;
    return path;
  }

  fs::path directory;
};

TEST_F(PuzzleFileTest, ReadsADirectoryInPathOrderAndSkipsOtherFiles) {
  write_file("c/nested.puz", "...\nAA.\n...");
  write_file("b.toml", "start = 1");
  write_file("a.toml", "name = 'First'\nstart = 'A.'");
  for (const char* name : {"README.txt", "notes.md", "a.expected.json", ".git/config"}) {
    write_file(name, "?");
  }
  std::vector<std::pair<std::string, bool>> summaries;
  for (const PuzzleEntry& entry : read_puzzle_entries(directory)) {
    summaries.emplace_back(entry.name, entry.parsed.has_value());
  }
  EXPECT_THAT(summaries,
              testing::ElementsAre(testing::Pair("First", true), testing::Pair("b", false),
                                   testing::Pair("nested", true)));
}

TEST_F(PuzzleFileTest, FollowsLinksExceptInACycleAndReportsBrokenOnes) {
  write_file("expert/a.toml", "start = 'A.'");
  write_file("pack/v2/z.toml", "start = 'A.'");
  fs::create_directory_symlink("v2", directory / "pack/latest");
  fs::create_directory_symlink("../expert", directory / "pack/expert");
  fs::create_directory_symlink("../pack", directory / "expert/cycle");
  fs::create_symlink("absent", directory / "pack/missing.toml");
  fs::create_symlink("self", directory / "pack/self");
  std::vector<std::pair<std::string, bool>> summaries;
  for (const PuzzleEntry& entry : read_puzzle_entries(directory / "pack")) {
    summaries.emplace_back(entry.name, entry.parsed.has_value());
  }
  EXPECT_THAT(summaries,
              testing::ElementsAre(testing::Pair("a", true), testing::Pair("missing", false),
                                   testing::Pair("self", false), testing::Pair("z", true)));
}

TEST_F(PuzzleFileTest, ReplacesInvalidUtf8InTheDefaultName) {
  EXPECT_EQ(read_single_puzzle(write_file("caf\xE9.toml", "start = 'A.'")).puzzle.name,
            "caf\uFFFD");
}

TEST_F(PuzzleFileTest, NamesThePathOfAnUnreadableInput) {
  EXPECT_THAT([&] { read_single_puzzle(directory); }, throws_input_error("has no puzzle file"));
  EXPECT_THAT([&] { read_single_puzzle(directory / "absent.toml"); },
              throws_input_error("absent.toml: cannot read the file: No such file"));
  const fs::path pack = write_file("pack.jsonl", "{\"start\": \"A.\"}\n{\"start\": \"B.\"}");
  EXPECT_THAT([&] { read_single_puzzle(pack); },
              throws_input_error("expected one puzzle, found 2"));
  fs::resize_file(pack, std::uintmax_t{1} << 30U);
  EXPECT_THAT([&] { read_single_puzzle(pack); }, throws_input_error("exceeds the limit"));
}

}  // namespace
}  // namespace neroli
