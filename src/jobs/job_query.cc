#include "jobs/job_query.h"

#include <fmt/core.h>

#include <algorithm>
#include <boost/algorithm/hex.hpp>
#include <charconv>
#include <utility>

#include "jobs/job_record.h"
#include "puzzle/text.h"

namespace neroli {
namespace {

using KeyView = BasicListKey<std::string_view>;

// Names are sorted by this many bytes, which bounds cursors and the replies of peers.
constexpr std::size_t kSortedNameBytes = 128;

KeyView view_key(const ListKey& key) { return {key.count, key.name, key.submitted_at_us, key.id}; }

KeyView compute_key(const JobQuery& query, const ListedJob& job) {
  const JobOrder order = query.order;
  KeyView key{.submitted_at_us = order == JobOrder::kId ? 0 : job.submitted_at_us, .id = *job.id};
  if (order == JobOrder::kName) key.name = job.name.substr(0, kSortedNameBytes);
  if (order == JobOrder::kOptimalMoves) key.count = job.optimal_moves;
  if (order == JobOrder::kReachablePositions) key.count = job.reachable_positions;
  const std::vector<std::int64_t>& bounds = query.unranked_bounds_us;
  if ((std::ranges::upper_bound(bounds, job.submitted_at_us) - bounds.begin()) % 2 == 1)
    key.count = -1;
  return key;
}

template <typename Key>
bool is_before(const JobQuery& query, const Key& first, const Key& second) {
  return query.is_descending ? second < first : first < second;
}

bool includes_record_state(const JobQuery& query, RecordState state) {
  if (state == RecordState::kComplete) return query.includes_state(JobState::kComplete);
  if (state == RecordState::kCancelled) return query.includes_state(JobState::kCancelled);
  if (state != RecordState::kSubmitted) return query.includes_state(JobState::kFailed);
  return query.includes_state(JobState::kQueued) || query.includes_state(JobState::kRunning);
}

// Writes the differences in hexadecimal, each with its last digit from 'g' to 'v'.
std::string format_bounds(const std::vector<std::int64_t>& bounds_us) {
  std::string text;
  std::uint64_t previous_us = 0;
  for (const std::uint64_t bound_us : bounds_us) {
    const std::uint64_t difference_us = bound_us - std::exchange(previous_us, bound_us);
    if (difference_us >= 16) text += fmt::format("{:x}", difference_us / 16);
    text += static_cast<char>('g' + (difference_us % 16));
  }
  return text;
}

std::vector<std::int64_t> parse_bounds(std::string_view text) {
  std::vector<std::int64_t> bounds_us;
  std::uint64_t bound_us = 0;
  for (std::string_view::const_iterator digit = text.begin(); digit != text.end(); ++digit) {
    std::uint64_t leading_digits = 0;
    digit = std::from_chars(digit, text.end(), leading_digits, 16).ptr;
    if (digit == text.end()) break;
    bound_us += (16 * leading_digits) + (*digit - 'g');
    bounds_us.push_back(static_cast<std::int64_t>(bound_us));
  }
  return bounds_us;
}

}  // namespace

ListedJob view_record(const StoredRecord& record) {
  const JobSummary& summary = record.summary;
  return {&record.id,
          record.version.state,
          record.submitted_at_us,
          summary.optimal_moves,
          summary.reachable_positions,
          summary.name,
          summary.tag,
          summary.is_solution_record};
}

bool PageSelector::precedes_page(const ListedJob& job) const {
  return page_.previous_key &&
         !is_before(page_.query, view_key(*page_.previous_key), compute_key(page_.query, job));
}

void PageSelector::add_job(const ListedJob& job) {
  const JobQuery& query = page_.query;
  if (!includes_record_state(query, job.state) || (!query.tag.empty() && job.tag != query.tag))
    return;
  if (job.is_solution_record) return;
  const KeyView key = compute_key(query, job);
  if (last_key_ && !is_before(query, key, view_key(*last_key_))) return;
  if (precedes_page(job) || job.name.find(query.name_part) == std::string_view::npos) return;
  add_key({key.count, std::string(key.name), key.submitted_at_us, key.id});
}

void PageSelector::add_key(ListKey key) {
  keys_.push_back(std::move(key));
  if (keys_.size() >= 2 * page_.max_count) sort_keys();
}

const std::vector<ListKey>& PageSelector::sort_keys() {
  std::ranges::sort(keys_, [this](const ListKey& first, const ListKey& second) {
    return is_before(page_.query, first, second);
  });
  keys_.erase(std::ranges::unique(keys_).begin(), keys_.end());
  if (is_full()) {
    keys_.resize(page_.max_count);
    last_key_ = keys_.back();
  }
  return keys_;
}

std::string convert_to_lowercase(std::string text) {
  for (char& byte : text) {
    if (byte >= 'A' && byte <= 'Z') byte += 'a' - 'A';
  }
  return text;
}

std::vector<std::int64_t> compute_unranked_bounds(std::vector<std::int64_t> times_us,
                                                  std::int64_t first_new_time_us) {
  constexpr std::size_t kMaxBoundsTextSize = 7000;  // Proxies limit a URL to about 8 KB.
  std::erase_if(times_us, [&](std::int64_t time_us) { return time_us >= first_new_time_us; });
  times_us.push_back(first_new_time_us);
  std::ranges::sort(times_us);
  std::vector<std::pair<std::int64_t, std::int64_t>> gaps;
  for (std::size_t index = 1; index < times_us.size(); ++index) {
    const std::int64_t start_us = times_us[index - 1] + 1;
    if (start_us < times_us[index]) gaps.emplace_back(start_us, times_us[index]);
  }
  std::ranges::sort(gaps, {}, [](const auto& gap) { return gap.first - gap.second; });
  for (;; gaps.resize(gaps.size() * 7 / 8)) {
    std::vector<std::int64_t> bounds{times_us.front()};
    for (const auto& [start_us, end_us] : gaps) bounds.insert(bounds.end(), {start_us, end_us});
    std::ranges::sort(bounds);
    if (format_bounds(bounds).size() <= kMaxBoundsTextSize) return bounds;
  }
}

std::string format_cursor(const ListKey& key, const std::vector<std::int64_t>& unranked_bounds_us) {
  return fmt::format("{}.{}.{}{}{}{}", key.count, key.submitted_at_us, format_job_id(key.id),
                     boost::algorithm::hex_lower(key.name), unranked_bounds_us.empty() ? "" : ".",
                     format_bounds(unranked_bounds_us));
}

bool apply_cursor(std::string_view cursor, PageQuery& page) {
  const std::vector<std::string_view> fields = split_fields(cursor, ".");
  const std::string bytes = fields.size() >= 3 ? decode_hexadecimal(fields[2]).value_or("") : "";
  if (bytes.size() < sizeof(JobId)) return false;
  ListKey& key = page.previous_key.emplace(ListKey{
      .name = bytes.substr(sizeof(JobId)), .id = decode_job_id(bytes.substr(0, sizeof(JobId)))});
  std::from_chars(fields[0].begin(), fields[0].end(), key.count);
  std::from_chars(fields[1].begin(), fields[1].end(), key.submitted_at_us);
  std::vector<std::int64_t>& bounds = page.query.unranked_bounds_us;
  if (fields.size() > 3) bounds = parse_bounds(fields[3]);
  return format_cursor(key, bounds) == cursor && std::ranges::is_sorted(bounds) &&
         (bounds.empty() || page.query.is_sorted_by_result());
}

}  // namespace neroli
