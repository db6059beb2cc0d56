#pragma once

#include <map>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "cli/options.h"
#include "client/job_client.h"

namespace neroli::cli {

// Checks the results of a pack in input order, and prints each finding to standard error.
// With options.is_strict, a finding is an error: an unsolvable puzzle, a duplicate, or a stated
// figure that is unreadable or differs from the result. Otherwise, only a stated figure gets a
// warning.
class PackChecker {
 public:
  // `options` must outlive the object.
  explicit PackChecker(const Options& options) : options_(options) {}

  struct IndexedEntry {
    std::size_t input_index = 0;
    PuzzleEntry entry;
  };

  // Ignores a job without a result.
  void check_result(std::size_t input_index, const PuzzleEntry& entry, const client::Json& job);
  // Returns the entries without an analysis whose counts equal those of another, each only once.
  // An analysis can take far longer than the search, so only these should get one.
  std::vector<IndexedEntry> take_possible_duplicates() {
    return std::exchange(possible_duplicates_, {});
  }
  // `job` is the analysis of `entry`. It is an error if that has failed. Returns the name of the
  // puzzle that `entry` duplicates, if any.
  std::optional<std::string> check_duplicate(const PuzzleEntry& entry, const client::Json& job);
  [[nodiscard]] bool has_error() const { return has_error_; }

 private:
  void compare_stated_figures(const PuzzleEntry& entry, const client::Json& job);
  void compare_counts(const IndexedEntry& entry, const client::Json& result);
  void report_finding(const PuzzleEntry& entry, const std::string& message);

  const Options& options_;
  // By component_id: the source and the name of the first puzzle.
  std::map<std::string, std::pair<std::string, std::string>> originals_;
  // By the counts of positions and goals. An entry is reset when it becomes a possible duplicate.
  std::map<std::pair<client::Json, client::Json>, std::optional<IndexedEntry>> first_entries_;
  std::vector<IndexedEntry> possible_duplicates_;
  bool has_error_ = false;
};

}  // namespace neroli::cli
