#pragma once

#include <map>
#include <string>

#include "cli/options.h"
#include "client/job_client.h"

namespace neroli::cli {

// Checks the results of a pack in input order, and prints each finding to standard error.
// With options.is_strict, a finding is an error: an unsolvable puzzle, a duplicate, or a stated
// figure that differs from the result. Otherwise, only a stated figure gets a warning.
class PackChecker {
 public:
  // `options` must outlive the object.
  explicit PackChecker(const Options& options) : options_(options) {}

  // Ignores a job without a result.
  void check_result(const PuzzleEntry& entry, const client::Json& job);
  [[nodiscard]] bool has_error() const { return has_error_; }

 private:
  void compare_stated_figures(const PuzzleEntry& entry, const client::Json& job);
  void report_finding(const PuzzleEntry& entry, const std::string& message);

  const Options& options_;
  std::map<std::string, std::string> first_sources_;  // By component_id.
  bool has_error_ = false;
};

}  // namespace neroli::cli
