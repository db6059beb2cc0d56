#include "cluster/replication/record_index.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

namespace neroli {
namespace {

std::size_t get_bucket(const JobId& id) {
  static_assert(RecordIndex::kBucketCount == 1 << 10);
  return std::size_t{id[0]} << 2 | id[1] >> 6;
}

}  // namespace

void RecordIndex::insert_record(const StoredRecord& record) {
  const Entry entry{record.version, static_cast<std::uint32_t>(record.bytes.size())};
  const RecordVersion previous = std::exchange(entries_[record.id], entry).version;
  bucket_digests_[get_bucket(record.id)] ^= previous.digest ^ record.version.digest;
  root_digest_ ^= previous.digest ^ record.version.digest;
  if (previous.state == RecordState::kQuarantined) --quarantined_count_;
  if (record.version.state == RecordState::kQuarantined) {
    ++quarantined_count_;
    spdlog::critical("job {} is quarantined: two searches returned different results",
                     format_job_id(record.id));
  }
}

RecordVersion RecordIndex::get_version(const JobId& id) const {
  const auto found = entries_.find(id);
  return found == entries_.end() ? RecordVersion{} : found->second.version;
}

std::size_t RecordIndex::get_record_size(const JobId& id) const {
  const auto found = entries_.find(id);
  return found == entries_.end() ? 0 : found->second.record_size;
}

bool RecordIndex::contains_versions(const RecordIndex& other) const {
  return std::ranges::all_of(other.entries_, [this](const auto& entry) {
    return get_version(entry.first) >= entry.second.version;
  });
}

void RecordIndex::mark_committed(const JobId& id, const RecordVersion& version) {
  const auto found = entries_.find(id);
  if (found != entries_.end() && found->second.version == version) {
    found->second.is_committed = true;
  }
}

bool RecordIndex::is_committed(const JobId& id, const RecordVersion& version) const {
  const auto found = entries_.find(id);
  return found != entries_.end() && found->second.version == version && found->second.is_committed;
}

std::vector<VersionedId> RecordIndex::list_bucket(std::size_t bucket) const {
  const JobId first_id{static_cast<std::uint8_t>(bucket >> 2),
                       static_cast<std::uint8_t>(bucket << 6)};
  std::vector<VersionedId> versions;
  for (auto entry = entries_.lower_bound(first_id);
       entry != entries_.end() && get_bucket(entry->first) == bucket; ++entry) {
    versions.push_back({entry->first, entry->second.version});
  }
  return versions;
}

std::vector<ListKey> RecordIndex::list_ids_before(const ListKey& bound,
                                                  std::size_t max_count) const {
  std::vector<ListKey> keys;
  if (bound.submitted_at_us < 0) return keys;
  auto entry = bound.submitted_at_us > 0 ? entries_.end() : entries_.lower_bound(bound.id);
  while (entry != entries_.begin() && keys.size() < max_count) {
    keys.push_back({0, (--entry)->first});
  }
  return keys;
}

}  // namespace neroli
