#include "cluster/replication/record_index.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <utility>

#include "jobs/tombstone.h"

namespace neroli {
namespace {

constexpr std::size_t kIndexedNameBytes = 128;
constexpr std::size_t kMaxCompanionsPerMove = 63;

// All buckets grow at about the same time, so doubling would double the whole index.
template <typename Element>
void reserve_elements(std::vector<Element>& elements, std::size_t added_count) {
  if (elements.size() + added_count > elements.capacity()) {
    elements.reserve(added_count + (elements.size() * 9 / 8));
  }
}

std::size_t get_bucket(const JobId& id) {
  static_assert(RecordIndex::kBucketCount == 1 << 10);
  return std::size_t{id[0]} << 2 | id[1] >> 6;
}

std::uint32_t get_id_prefix(const JobId& id) { return boost::endian::load_big_u32(id.data()); }

}  // namespace

std::size_t RecordIndex::Bucket::find_lower_bound(const JobId& id) const {
  const std::uint32_t id_prefix = get_id_prefix(id);
  const auto is_below = [&](const Slot& slot) {
    return slot.id_prefix != id_prefix ? slot.id_prefix < id_prefix
                                       : entries[slot.entry_index].id < id;
  };
  return std::ranges::partition_point(slots, is_below) - slots.begin();
}

std::optional<std::size_t> RecordIndex::Bucket::find_entry_index(const JobId& id) const {
  const std::size_t position = find_lower_bound(id);
  if (position == entries.size() || entries[slots[position].entry_index].id != id)
    return std::nullopt;
  return slots[position].entry_index;
}

ListedJob RecordIndex::Bucket::view_entry(const Entry& entry) const {
  const char* const name = text.data() + entry.text_offset;
  const char* const owner = name + entry.name_size + entry.tag_size;
  return {&entry.id,
          entry.version.state,
          entry.submitted_at_us,
          entry.optimal_moves,
          entry.reachable_positions,
          {name, entry.name_size},
          {name + entry.name_size, entry.tag_size},
          entry.is_solution_record,
          entry.has_owner ? std::string_view(owner + 1, static_cast<std::uint8_t>(*owner))
                          : std::string_view()};
}

std::size_t RecordIndex::Bucket::count_allocated_bytes() const {
  return (entries.capacity() * sizeof(Entry)) + (slots.capacity() * sizeof(Slot)) + text.capacity();
}

std::size_t RecordIndex::Bucket::count_text_bytes(const Entry& entry) const {
  return entry.name_size + entry.tag_size +
         (entry.has_owner ? 1 + view_entry(entry).owner.size() : 0);
}

void RecordIndex::Bucket::compact_text() {
  if (unused_text_bytes <= text.size() / 8) return;
  std::vector<char> used_text;
  used_text.reserve(text.size() - std::exchange(unused_text_bytes, 0));
  for (Entry& entry : entries) {
    const std::string_view entry_text(text.data() + entry.text_offset, count_text_bytes(entry));
    entry.text_offset = used_text.size();
    used_text.insert(used_text.end(), entry_text.begin(), entry_text.end());
  }
  text = std::move(used_text);
}

RecordIndex::Entry& RecordIndex::Bucket::find_or_add_entry(const JobId& id) {
  if (const auto index = find_entry_index(id)) return entries[*index];
  reserve_elements(slots, 1);
  slots.insert(slots.begin() + static_cast<std::ptrdiff_t>(find_lower_bound(id)),
               {get_id_prefix(id), static_cast<std::uint32_t>(entries.size())});
  reserve_elements(entries, 1);
  entries.emplace_back().id = id;
  return entries.back();
}

const RecordIndex::Entry* RecordIndex::find_entry(const JobId& id) const {
  const Bucket& bucket = buckets_[get_bucket(id)];
  const std::optional<std::size_t> index = bucket.find_entry_index(id);
  return index ? &bucket.entries[*index] : nullptr;
}

void RecordIndex::insert_record(const StoredRecord& record) {
  Bucket& bucket = buckets_[get_bucket(record.id)];
  byte_count_ -= bucket.count_allocated_bytes();
  Entry& entry = bucket.find_or_add_entry(record.id);
  const JobSummary& summary = record.summary;
  const std::string_view prefix = std::string_view(summary.name).substr(0, kIndexedNameBytes);
  if (const ListedJob job = bucket.view_entry(entry);
      job.name != (entry.is_name_truncated ? prefix : summary.name) || job.tag != summary.tag ||
      job.owner != summary.owner) {
    bucket.unused_text_bytes += bucket.count_text_bytes(entry);
    const bool keeps_suffix = summary.name.size() - prefix.size() <= free_name_suffix_bytes_;
    const std::string_view name = keeps_suffix ? summary.name : prefix;
    free_name_suffix_bytes_ -= name.size() - prefix.size();
    entry.text_offset = bucket.text.size();
    entry.name_size = name.size();
    entry.tag_size = summary.tag.size();
    entry.has_owner = !summary.owner.empty();
    const std::string owner =
        entry.has_owner ? static_cast<char>(summary.owner.size()) + summary.owner : "";
    reserve_elements(bucket.text, name.size() + summary.tag.size() + owner.size());
    bucket.text.insert(bucket.text.end(), name.begin(), name.end());
    bucket.text.insert(bucket.text.end(), summary.tag.begin(), summary.tag.end());
    bucket.text.insert(bucket.text.end(), owner.begin(), owner.end());
    bucket.compact_text();
  }
  byte_count_ += bucket.count_allocated_bytes();
  entry.is_name_truncated = entry.name_size < summary.name.size();
  entry.submitted_at_us = record.submitted_at_us;
  last_submitted_at_us_ = std::max(last_submitted_at_us_, record.submitted_at_us);
  entry.reachable_positions = summary.reachable_positions;
  entry.optimal_moves = static_cast<std::int32_t>(summary.optimal_moves);
  const std::size_t move_count = std::max<std::int64_t>(summary.optimal_moves, 1);
  entry.companions_per_move =
      std::min((summary.companion_count + move_count - 1) / move_count, kMaxCompanionsPerMove);
  const std::size_t record_size =
      record.bytes.size() + summary.omitted_bytes + summary.omitted_puzzle_bytes;
  entry.record_size = record_size;
  entry.puzzle_share =
      256 * (summary.puzzle_size + summary.omitted_puzzle_bytes) / (record_size + 1);
  entry.is_committed = false;
  entry.is_solution_record = summary.is_solution_record;
  const RecordVersion previous = std::exchange(entry.version, record.version);
  if (previous.state == RecordState::kAbsent && !is_claim_record(record)) {
    ++record_count_;
    if (!summary.is_solution_record)
      job_id_digest_ ^= compute_record_digest(encode_job_id(record.id));
  }
  bucket_digests_[get_bucket(record.id)] ^= previous.digest ^ record.version.digest;
  root_digest_ ^= previous.digest ^ record.version.digest;
  // A job of a later claim_version can replace a tombstone.
  if ((record.version.state == RecordState::kDeleted) !=
      (previous.state == RecordState::kDeleted)) {
    has_tombstone_ = true;
    deletion_digest_ ^= compute_record_digest(encode_job_id(record.id));
  }
  has_quarantine_ |= is_quarantined(record.version);
  if (previous.state == RecordState::kQuarantined) --quarantined_count_;
  if (record.version.state == RecordState::kQuarantined) {
    ++quarantined_count_;
    spdlog::critical("job {} is quarantined: two searches returned different results",
                     format_job_id(record.id));
  }
}

RecordVersion RecordIndex::get_version(const JobId& id) const {
  const Entry* const entry = find_entry(id);
  return entry == nullptr ? RecordVersion{} : entry->version;
}

std::string_view RecordIndex::get_owner(const JobId& id) const {
  const Entry* const entry = find_entry(id);
  return entry == nullptr ? std::string_view() : buckets_[get_bucket(id)].view_entry(*entry).owner;
}

std::size_t RecordIndex::get_record_size(const JobId& id) const {
  const Entry* const entry = find_entry(id);
  return entry == nullptr ? 0 : entry->record_size;
}

std::size_t RecordIndex::get_puzzle_size(const JobId& id) const {
  const Entry* const entry = find_entry(id);
  return entry == nullptr ? 0 : std::size_t{entry->record_size} * entry->puzzle_share / 256;
}

std::optional<std::int64_t> RecordIndex::find_submission_time(const JobId& id) const {
  const Entry* const entry = find_entry(id);
  if (entry == nullptr || entry->version.state == RecordState::kAbsent) return std::nullopt;
  return entry->submitted_at_us;
}

std::vector<std::int64_t> RecordIndex::list_deleted_submission_times() const {
  std::vector<std::int64_t> times_us;
  for (const Bucket& bucket : buckets_) {
    for (const Entry& entry : bucket.entries) {
      // A revocation record has the time 0.
      if (entry.version.state == RecordState::kDeleted && !entry.is_solution_record &&
          entry.submitted_at_us != 0)
        times_us.push_back(entry.submitted_at_us);
    }
  }
  std::ranges::sort(times_us);
  return times_us;
}

std::size_t RecordIndex::get_move_count(const JobId& id) const {
  const Entry* const entry = find_entry(id);
  return entry == nullptr ? 0 : std::max<std::int32_t>(entry->optimal_moves, 0);
}

std::size_t RecordIndex::get_companion_count(const JobId& id) const {
  const Entry* const entry = find_entry(id);
  return entry == nullptr ? 0 : get_move_count(id) * entry->companions_per_move;
}

bool RecordIndex::contains_versions(const RecordIndex& other) const {
  return std::ranges::all_of(other.buckets_, [this](const Bucket& bucket) {
    return std::ranges::all_of(bucket.entries, [this](const Entry& entry) {
      return get_version(entry.id) >= entry.version;
    });
  });
}

void RecordIndex::mark_committed(const JobId& id, const RecordVersion& version) {
  Bucket& bucket = buckets_[get_bucket(id)];
  const std::optional<std::size_t> index = bucket.find_entry_index(id);
  if (index && bucket.entries[*index].version == version)
    bucket.entries[*index].is_committed = true;
}

bool RecordIndex::is_committed(const JobId& id, const RecordVersion& version) const {
  const Entry* const entry = find_entry(id);
  return entry != nullptr && entry->version == version && entry->is_committed;
}

std::vector<VersionedId> RecordIndex::list_bucket(std::size_t bucket) const {
  std::vector<VersionedId> versions;
  for (const Slot& slot : buckets_[bucket].slots) {
    const Entry& entry = buckets_[bucket].entries[slot.entry_index];
    versions.push_back({entry.id, entry.version});
  }
  return versions;
}

std::size_t RecordIndex::scan_jobs(std::size_t position, PageSelector& selector,
                                   std::vector<JobId>& unsorted_ids) const {
  constexpr std::size_t kJobsPerCall = 50'000;
  constexpr std::size_t kUnsortedBytesPerCall = std::size_t{256} << 10;
  std::size_t unsorted_bytes = 0;
  const JobQuery& query = selector.get_query();
  std::string matching_name;
  for (std::size_t job_count = 0; position < kBucketCount && job_count < kJobsPerCall; ++position) {
    if (unsorted_bytes >= kUnsortedBytesPerCall) break;
    if (query.order == JobOrder::kId && selector.is_full()) return kBucketCount;
    const Bucket& bucket = buckets_[query.is_descending ? kBucketCount - 1 - position : position];
    if (bucket.entries.empty()) continue;
    const Slot& last_slot = query.is_descending ? bucket.slots.front() : bucket.slots.back();
    if (query.order == JobOrder::kId &&
        selector.precedes_page(bucket.view_entry(bucket.entries[last_slot.entry_index])))
      continue;
    for (const Entry& entry : bucket.entries) {
      ListedJob job = bucket.view_entry(entry);
      if (entry.is_name_truncated && query.order == JobOrder::kName) {
        if (!selector.may_select_longer_name(job)) continue;
        unsorted_ids.push_back(entry.id);
        unsorted_bytes += entry.record_size;
        continue;
      }
      if (entry.is_name_truncated && !query.name_part.empty()) {
        job.name = matching_name.assign(job.name).append(query.name_part);
      }
      selector.add_job(job);
    }
    job_count += bucket.entries.size();
  }
  return position;
}

}  // namespace neroli
