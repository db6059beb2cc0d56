#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "search/runs/payload_pool.h"
#include "search/runs/run.h"

namespace neroli {

// The runs of the representations that store sets of positions. Each chunk is one record: a prefix,
// and a payload that only its representation can decode. Several records can have one prefix.
//
// A record's `key_count` is its weight, which the engine takes for as many keys when it sizes
// tasks, chooses the width and balances the members.

inline constexpr std::size_t kRecordBytesPerKey = 16;
// A record is never divided, so it must fit in one message.
inline constexpr std::size_t kMaxSearchRecordBytes = std::size_t{60} << 20;
// These bits of a checksum depend only on the records' prefixes and sizes, and the others also on
// their payloads.
inline constexpr std::uint64_t kRecordSizeChecksumMask = 0xffff'ffff;

struct RecordView {
  KeyWord prefix = 0;
  std::string_view payload;
};

KeyDigest compute_record_digest(const RecordView& record);

// Replaces `records` with those of `slices` that are inside the ascending `intervals`, in ascending
// order of their prefixes. It reads no payload.
void list_record_views(std::span<const RunSlice> slices, std::span<const PrefixInterval> intervals,
                       std::vector<RecordView>& records);

// Calls list_record_views, and returns the digest of the records.
KeyDigest list_records(std::span<const RunSlice> slices, std::span<const PrefixInterval> intervals,
                       std::vector<RecordView>& records);

// Returns the records of `run` as runs that each have one owner. Throws CorruptDataError.
std::vector<OwnedRun> split_record_run(const Run& run, const PartitionMap& partition_map);

// Collects an ascending stream of records in runs that each have one owner and little spare
// capacity.
class RecordWriter {
 public:
  // The arguments must outlive the writer. The payloads come from `pool`, unless it is null.
  RecordWriter(const PartitionMap& partition_map, std::vector<OwnedRun>& output,
               PayloadPool* pool = nullptr)
      : partition_map_(partition_map), output_(output), pool_(pool) {}

  // The record has `payload` followed by `payload_tail`. Throws RepresentationError beyond
  // kMaxSearchRecordBytes.
  // Precondition: `prefix` is not below any prefix since the last finish_runs.
  void append_record(KeyWord prefix, std::string_view payload, std::string_view payload_tail = {});
  // Moves the open runs to the output.
  void finish_runs();

 private:
  struct OpenRecord {
    std::uint32_t owner = 0;
    std::uint32_t chunk_index = 0;  // In open_run_.
    std::uint64_t checksum = 0;
  };

  void close_runs();
  [[nodiscard]] Run copy_records(std::span<const OpenRecord> records) const;
  [[nodiscard]] std::string allocate_payload(std::size_t size) const;

  const PartitionMap& partition_map_;
  std::vector<OwnedRun>& output_;
  PayloadPool* pool_;
  // All owners share it, because a step can have hundreds, with a few small records each.
  Run open_run_;
  std::vector<OpenRecord> open_records_;
};

}  // namespace neroli
