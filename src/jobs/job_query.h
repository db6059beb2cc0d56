#pragma once

#include <array>
#include <bitset>
#include <compare>
#include <cstdint>
#include <limits>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "jobs/job.h"
#include "jobs/record_store.h"

namespace neroli {

// With kId, no change of a record can move its job to another page.
enum class JobOrder : std::uint8_t { kSubmittedAt, kName, kOptimalMoves, kReachablePositions, kId };
// Indexed by JobOrder.
inline constexpr std::array<std::string_view, 5> kJobOrderNames{
    "submitted_at", "name", "optimal_moves", "reachable_positions", "id"};

// The jobs that were not complete at the first page of a list by a result. All its pages sort them
// as if they had no result, and omit other jobs that are not complete, so no result moves a job to
// another page.
struct ListSnapshot {
  std::vector<std::uint64_t> id_prefixes;  // From get_snapshot_prefix, ascending.
  std::uint64_t digest = 0;                // Of id_prefixes.
};
using ListSnapshotPointer = std::shared_ptr<const ListSnapshot>;

std::uint64_t get_snapshot_prefix(const JobId& id);
ListSnapshotPointer create_list_snapshot(std::vector<std::uint64_t> id_prefixes);

// Selects and sorts jobs. An empty field selects all.
struct JobQuery {
  std::string tag{};
  std::string name_part{};                      // From fold_case.
  std::bitset<kJobStateNames.size()> states{};  // Indexed by JobState.
  JobOrder order = JobOrder::kSubmittedAt;
  bool is_descending = true;
  ListSnapshotPointer snapshot{};  // Null: jobs sort by their current results.
  // Inclusive bounds, since the Unix epoch.
  std::int64_t min_submitted_at_us = std::numeric_limits<std::int64_t>::min();
  std::int64_t max_submitted_at_us = std::numeric_limits<std::int64_t>::max();
  std::string owner{};
  bool includes_deleted = false;

  [[nodiscard]] bool is_sorted_by_result() const {
    return order == JobOrder::kOptimalMoves || order == JobOrder::kReachablePositions;
  }
  [[nodiscard]] bool includes_state(JobState state) const {
    return states.none() || states[static_cast<std::size_t>(state)];
  }
};

// A job's position in a list, in ascending order. A field that the order does not use is empty.
template <typename Text>
struct BasicListKey {
  std::int64_t count = 0;
  Text name{};
  std::int64_t submitted_at_us = 0;
  JobId id{};
  auto operator<=>(const BasicListKey&) const = default;
};
using ListKey = BasicListKey<std::string>;

// What a query reads of one job. The views must outlive it.
struct ListedJob {
  const JobId* id = nullptr;
  RecordState state = RecordState::kAbsent;
  std::int64_t submitted_at_us = 0;
  std::int64_t optimal_moves = 0;
  std::int64_t reachable_positions = 0;
  std::string_view name;
  std::string_view tag;
  bool is_solution_record = false;
  std::string_view owner{};
};
ListedJob view_record(const StoredRecord& record);

// The first `max_count` jobs of `query` that follow `previous_key`.
struct PageQuery {
  JobQuery query{};
  std::optional<ListKey> previous_key{};
  std::size_t max_count = 1;  // At least 1.
};

// Finds the keys of a page among jobs that arrive in any order. A record does not tell a queued job
// from a running one, so either state selects both.
class PageSelector {
 public:
  explicit PageSelector(PageQuery page) : page_(std::move(page)) {}

  void add_job(const ListedJob& job);
  // Adds a key of another selector of the same page. Equal keys count once.
  void add_key(ListKey key);
  [[nodiscard]] const JobQuery& get_query() const { return page_.query; }
  // Returns true if the job does not follow previous_key.
  [[nodiscard]] bool precedes_page(const ListedJob& job) const;
  // Returns false if no job whose name starts with job.name can be on the page.
  // Precondition: the order is kName.
  [[nodiscard]] bool may_select_longer_name(const ListedJob& job) const;
  // Returns true if at least max_count keys were added.
  [[nodiscard]] bool is_full() const { return keys_.size() >= page_.max_count; }
  // Returns the keys in the query's order.
  const std::vector<ListKey>& sort_keys();

 private:
  PageQuery page_;
  std::vector<ListKey> keys_;
  std::optional<ListKey> last_key_;  // No later key is on the page.
};

// Returns the simple Unicode case folding of UTF-8 `text`, with U+FFFD for invalid bytes.
std::string fold_case(std::string_view text);

struct ListCursor {
  ListKey key;  // Of a page's last job.
  std::optional<std::uint64_t> snapshot_digest{};
};

// Returns text that needs no escaping in a URL.
std::string format_cursor(const ListCursor& cursor);
// Returns std::nullopt if `text` is malformed.
std::optional<ListCursor> parse_cursor(std::string_view text);

}  // namespace neroli
