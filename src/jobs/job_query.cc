#include "jobs/job_query.h"

#include <fmt/core.h>
#include <unicode/uchar.h>

#include <algorithm>
#include <boost/algorithm/hex.hpp>
#include <boost/endian/conversion.hpp>
#include <boost/locale/encoding_utf.hpp>
#include <charconv>
#include <utility>

#include "jobs/job_record.h"
#include "puzzle/diagnostic.h"
#include "puzzle/text.h"

namespace neroli {
namespace {

using KeyView = BasicListKey<std::string_view>;

KeyView view_key(const ListKey& key) { return {key.count, key.name, key.submitted_at_us, key.id}; }

bool is_in_snapshot(const JobQuery& query, const ListedJob& job) {
  return query.snapshot &&
         std::ranges::binary_search(query.snapshot->id_prefixes, get_snapshot_prefix(*job.id));
}

KeyView compute_key(const JobQuery& query, const ListedJob& job) {
  const JobOrder order = query.order;
  KeyView key{.submitted_at_us = order == JobOrder::kId ? 0 : job.submitted_at_us, .id = *job.id};
  if (order == JobOrder::kName) key.name = job.name;
  if (order == JobOrder::kOptimalMoves) key.count = job.optimal_moves;
  if (order == JobOrder::kReachablePositions) key.count = job.reachable_positions;
  if (is_in_snapshot(query, job)) key.count = -1;
  return key;
}

template <typename Key>
bool is_before(const JobQuery& query, const Key& first, const Key& second) {
  return query.is_descending ? second < first : first < second;
}

bool includes_record_state(const JobQuery& query, RecordState state) {
  if (state == RecordState::kDeleted) return query.includes_deleted;
  if (state == RecordState::kComplete) return query.includes_state(JobState::kComplete);
  if (state == RecordState::kCancelled) return query.includes_state(JobState::kCancelled);
  if (state != RecordState::kSubmitted) return query.includes_state(JobState::kFailed);
  return query.includes_state(JobState::kQueued) || query.includes_state(JobState::kRunning);
}

// Applies all conditions but that on the name.
bool includes_job(const JobQuery& query, const ListedJob& job) {
  return includes_record_state(query, job.state) && (query.tag.empty() || job.tag == query.tag) &&
         (query.owner.empty() || job.owner == query.owner) &&
         job.submitted_at_us >= query.min_submitted_at_us &&
         job.submitted_at_us <= query.max_submitted_at_us && !job.is_solution_record &&
         job.state != RecordState::kAbsent &&
         (!query.snapshot || is_result_state(job.state) || is_in_snapshot(query, job));
}

}  // namespace

std::uint64_t get_snapshot_prefix(const JobId& id) {
  return boost::endian::load_big_u64(id.data());
}

ListSnapshotPointer create_list_snapshot(std::vector<std::uint64_t> id_prefixes) {
  std::ranges::sort(id_prefixes);
  const std::uint64_t digest =
      compute_record_digest({reinterpret_cast<const char*>(id_prefixes.data()),
                             id_prefixes.size() * sizeof(std::uint64_t)});
  return std::make_shared<const ListSnapshot>(ListSnapshot{std::move(id_prefixes), digest});
}

ListedJob view_record(const StoredRecord& record) {
  const JobSummary& summary = record.summary;
  return {&record.id,
          record.version.state,
          record.submitted_at_us,
          summary.optimal_moves,
          summary.reachable_positions,
          summary.name,
          summary.tag,
          summary.is_solution_record,
          summary.owner};
}

bool PageSelector::precedes_page(const ListedJob& job) const {
  return page_.previous_key &&
         !is_before(page_.query, view_key(*page_.previous_key), compute_key(page_.query, job));
}

bool PageSelector::may_select_longer_name(const ListedJob& job) const {
  const JobQuery& query = page_.query;
  const auto get_prefix = [&](const ListKey& key) {
    return std::string_view(key.name).substr(0, job.name.size());
  };
  return includes_job(query, job) &&
         !(page_.previous_key && is_before(query, job.name, get_prefix(*page_.previous_key))) &&
         !(last_key_ && is_before(query, get_prefix(*last_key_), job.name));
}

void PageSelector::add_job(const ListedJob& job) {
  const JobQuery& query = page_.query;
  if (!includes_job(query, job)) return;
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

std::string fold_case(std::string_view text) {
  std::u32string codes = boost::locale::conv::utf_to_utf<char32_t>(replace_invalid_utf8(text));
  for (char32_t& code : codes) code = u_foldCase(static_cast<UChar32>(code), U_FOLD_CASE_DEFAULT);
  return boost::locale::conv::utf_to_utf<char>(codes);
}

std::string format_cursor(const ListCursor& cursor) {
  const ListKey& key = cursor.key;
  return fmt::format("{}.{}.{}{}{}", key.count, key.submitted_at_us, format_job_id(key.id),
                     boost::algorithm::hex_lower(key.name),
                     cursor.snapshot_digest ? fmt::format(".{:x}", *cursor.snapshot_digest) : "");
}

std::optional<ListCursor> parse_cursor(std::string_view text) {
  const std::vector<std::string_view> fields = split_fields(text, ".");
  const std::string bytes = fields.size() >= 3 ? decode_hexadecimal(fields[2]).value_or("") : "";
  if (bytes.size() < sizeof(JobId)) return std::nullopt;
  ListCursor cursor{
      {.name = bytes.substr(sizeof(JobId)), .id = decode_job_id(bytes.substr(0, sizeof(JobId)))}};
  std::from_chars(fields[0].begin(), fields[0].end(), cursor.key.count);
  std::from_chars(fields[1].begin(), fields[1].end(), cursor.key.submitted_at_us);
  if (fields.size() > 3)
    std::from_chars(fields[3].begin(), fields[3].end(), cursor.snapshot_digest.emplace(), 16);
  return format_cursor(cursor) == text ? std::optional(cursor) : std::nullopt;
}

}  // namespace neroli
