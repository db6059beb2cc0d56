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

  // Ignores a job without a result.
  void check_result(const PuzzleEntry& entry, const client::Json& job);
  // Returns the entries without an analysis whose counts equal those of another, each only once.
  // An analysis can take far longer than the search, so only these should get one.
  std::vector<PuzzleEntry> take_possible_duplicates() {
    return std::exchange(possible_duplicates_, {});
  }
  // `job` is the analysis of `entry`. It is an error if that has failed.
  void check_duplicate(const PuzzleEntry& entry, const client::Json& job);
  [[nodiscard]] bool has_error() const { return has_error_; }

 private:
  void compare_stated_figures(const PuzzleEntry& entry, const client::Json& job);
  void compare_counts(const PuzzleEntry& entry, const client::Json& result);
  void report_finding(const PuzzleEntry& entry, const std::string& message);

  const Options& options_;
  std::map<std::string, std::string> first_sources_;  // By component_id.
  // By the counts of positions and goals. An entry is reset when it becomes a possible duplicate.
  std::map<std::pair<client::Json, client::Json>, std::optional<PuzzleEntry>> first_entries_;
  std::vector<PuzzleEntry> possible_duplicates_;
  bool has_error_ = false;
};

}  // namespace neroli::cli
