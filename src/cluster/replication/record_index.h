#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "cluster/protocol/messaging.h"
#include "jobs/job_query.h"
#include "jobs/record_store.h"

namespace neroli {

// The versions and summaries of the records that a store has synced, with digests that compare two
// stores.
class RecordIndex {
 public:
  // Records are grouped by the leading bits of their ID, with one digest per bucket.
  static constexpr std::size_t kBucketCount = 1024;

  // The index keeps the first 128 bytes of every name, and `max_name_suffix_bytes` of the
  // remainders in total.
  explicit RecordIndex(std::size_t max_name_suffix_bytes = 0)
      : free_name_suffix_bytes_(max_name_suffix_bytes) {}

  // Replaces the entry of the record's job.
  void insert_record(const StoredRecord& record);

  [[nodiscard]] RecordVersion get_version(const JobId& id) const;
  // Returns an empty text for an absent record. The next insertion invalidates the view.
  [[nodiscard]] std::string_view get_owner(const JobId& id) const;
  // Returns the size of the record in bytes, with what its compact forms omit, or 0.
  [[nodiscard]] std::size_t get_record_size(const JobId& id) const;
  // Returns the part of that size that is the puzzle, rounded down by less than 1% of the record.
  [[nodiscard]] std::size_t get_puzzle_size(const JobId& id) const;
  // Returns std::nullopt unless the job has a record. Both times are Unix microseconds.
  [[nodiscard]] std::optional<std::int64_t> find_submission_time(const JobId& id) const;
  [[nodiscard]] std::int64_t get_last_submission_time() const { return last_submitted_at_us_; }
  // Returns the submission times of all tombstones, ascending. It visits every entry.
  [[nodiscard]] std::vector<std::int64_t> list_deleted_submission_times() const;
  // Returns the length of the solution of a complete record, or 0.
  [[nodiscard]] std::size_t get_move_count(const JobId& id) const;
  // Returns about its JobSummary::companion_count, rounded up.
  [[nodiscard]] std::size_t get_companion_count(const JobId& id) const;
  [[nodiscard]] std::size_t get_record_count() const { return record_count_; }
  // Returns the allocated size of the entries.
  [[nodiscard]] std::size_t get_byte_count() const { return byte_count_; }
  [[nodiscard]] std::size_t get_quarantined_count() const { return quarantined_count_; }
  // Also true if such a record was deleted.
  [[nodiscard]] bool has_quarantine() const { return has_quarantine_; }
  [[nodiscard]] bool has_tombstone() const { return has_tombstone_; }
  // Returns true if this index has every version of `other`, or a higher one.
  [[nodiscard]] bool contains_versions(const RecordIndex& other) const;

  // Remembers, until the entry is replaced, that a majority holds its `version`.
  void mark_committed(const JobId& id, const RecordVersion& version);
  [[nodiscard]] bool is_committed(const JobId& id, const RecordVersion& version) const;

  [[nodiscard]] std::uint64_t get_root_digest() const { return root_digest_; }
  // Returns a digest of the IDs of the jobs, whatever their versions.
  [[nodiscard]] std::uint64_t get_job_id_digest() const { return job_id_digest_; }
  // Returns a digest of the IDs of the tombstones.
  [[nodiscard]] std::uint64_t get_deletion_digest() const { return deletion_digest_; }
  [[nodiscard]] const std::array<std::uint64_t, kBucketCount>& get_bucket_digests() const {
    return bucket_digests_;
  }
  [[nodiscard]] std::vector<VersionedId> list_bucket(std::size_t bucket) const;
  // Passes some tens of thousands of jobs to `selector`, so that one call takes about a
  // millisecond. `position` is 0 or the previous return value; kBucketCount means the end. The
  // index may change between two calls. A job whose name is truncated passes any name filter: the
  // caller must select its record again. In a list by name, such a job is instead appended to
  // `unsorted_ids` if it can be on the page: the caller must pass its record to `selector`.
  [[nodiscard]] std::size_t scan_jobs(std::size_t position, PageSelector& selector,
                                      std::vector<JobId>& unsorted_ids) const;

 private:
  struct Entry {
    JobId id{};
    RecordVersion version;
    std::int64_t submitted_at_us = 0;
    std::int64_t reachable_positions = 0;
    std::int32_t optimal_moves : 26 = 0;        // No record can hold more.
    std::uint32_t companions_per_move : 6 = 0;  // Rounded up, and saturated.
    std::uint32_t record_size = 0;
    std::uint32_t text_offset = 0;  // In Bucket::text, of the name, the tag and the owner.
    std::uint8_t tag_size = 0;
    std::uint8_t puzzle_share = 0;  // Of record_size, in 256ths.
    std::uint16_t name_size : 12 = 0;
    bool is_name_truncated : 1 = false;
    bool is_committed : 1 = false;
    bool is_solution_record : 1 = false;
    bool has_owner : 1 = false;  // Its text starts with one byte for its size.
  };
  static_assert(sizeof(Entry) == 80);

  struct Slot {
    std::uint32_t id_prefix = 0;  // The ID's first bytes, so that a search reads few entries.
    std::uint32_t entry_index = 0;
  };

  struct Bucket {
    // Returns the position in `slots` of the first entry whose ID is not below `id`.
    [[nodiscard]] std::size_t find_lower_bound(const JobId& id) const;
    [[nodiscard]] std::optional<std::size_t> find_entry_index(const JobId& id) const;
    [[nodiscard]] ListedJob view_entry(const Entry& entry) const;
    [[nodiscard]] std::size_t count_allocated_bytes() const;
    [[nodiscard]] std::size_t count_text_bytes(const Entry& entry) const;
    Entry& find_or_add_entry(const JobId& id);
    // Removes the texts that no entry has, once they are an eighth of `text`.
    void compact_text();

    std::vector<Entry> entries;
    std::vector<Slot> slots;  // One per entry, ascending by ID.
    std::vector<char> text;
    std::size_t unused_text_bytes = 0;
  };

  [[nodiscard]] const Entry* find_entry(const JobId& id) const;

  std::vector<Bucket> buckets_ = std::vector<Bucket>(kBucketCount);
  std::size_t record_count_ = 0;
  std::size_t byte_count_ = 0;
  std::size_t free_name_suffix_bytes_;
  std::array<std::uint64_t, kBucketCount> bucket_digests_{};  // XOR of the records' digests.
  std::uint64_t root_digest_ = 0;
  std::uint64_t job_id_digest_ = 0;
  std::uint64_t deletion_digest_ = 0;
  std::int64_t last_submitted_at_us_ = 0;
  std::size_t quarantined_count_ = 0;
  bool has_quarantine_ = false;
  bool has_tombstone_ = false;
};

}  // namespace neroli
