#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <string>

#include "client/failover_client.h"

namespace neroli::cli {

enum class OutputFormat : std::uint8_t { kText, kJson, kCsv };

// Formats jobs as the rows of one table. A row needs only "name" and "state", so that an input
// that did not become a job keeps its row.
struct JobTable {
  OutputFormat format = OutputFormat::kText;
  // These affect only kText.
  std::size_t name_width = 0;
  bool shows_id = false;  // Also selects the columns submitted_at and start.
  // By component_id: the name in the first row that had it. Later rows are its duplicates.
  std::map<std::string, std::string> first_names{};

  // Each returns one line; the header of kJson is empty.
  [[nodiscard]] std::string format_header() const;
  [[nodiscard]] std::string format_row(const client::Json& job);
};

// Returns true if the lower_bound of `job` has reached its best_known_solution.
bool has_optimal_best_known_solution(const client::Json& job);

// Returns `value` on one line, in ASCII.
std::string format_json_line(const client::Json& value);

}  // namespace neroli::cli
