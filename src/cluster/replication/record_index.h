#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <map>
#include <vector>

#include "cluster/protocol/messaging.h"
#include "jobs/record_store.h"

namespace neroli {

// The versions of the records that a store has synced, with digests that compare two stores.
class RecordIndex {
 public:
  // Records are grouped by the leading bits of their ID, with one digest per bucket.
  static constexpr std::size_t kBucketCount = 1024;

  // Replaces the entry of the record's job.
  void insert_record(const StoredRecord& record);

  [[nodiscard]] RecordVersion get_version(const JobId& id) const;
  // Returns the size of the record in bytes, or 0.
  [[nodiscard]] std::size_t get_record_size(const JobId& id) const;
  [[nodiscard]] std::size_t get_record_count() const { return entries_.size(); }
  [[nodiscard]] std::size_t get_quarantined_count() const { return quarantined_count_; }
  // Returns true if this index has every version of `other`, or a higher one.
  [[nodiscard]] bool contains_versions(const RecordIndex& other) const;

  // Remembers, until the entry is replaced, that a majority holds its `version`.
  void mark_committed(const JobId& id, const RecordVersion& version);
  [[nodiscard]] bool is_committed(const JobId& id, const RecordVersion& version) const;

  [[nodiscard]] std::uint64_t get_root_digest() const { return root_digest_; }
  [[nodiscard]] const std::array<std::uint64_t, kBucketCount>& get_bucket_digests() const {
    return bucket_digests_;
  }
  [[nodiscard]] std::vector<VersionedId> list_bucket(std::size_t bucket) const;
  // Returns the `max_count` greatest keys {0, id} that are less than `bound`, in descending order.
  [[nodiscard]] std::vector<ListKey> list_ids_before(const ListKey& bound,
                                                     std::size_t max_count) const;

 private:
  struct Entry {
    RecordVersion version;
    std::uint32_t record_size = 0;
    bool is_committed = false;
  };

  std::map<JobId, Entry> entries_;
  std::array<std::uint64_t, kBucketCount> bucket_digests_{};  // XOR of the records' digests.
  std::uint64_t root_digest_ = 0;
  std::size_t quarantined_count_ = 0;
};

}  // namespace neroli
