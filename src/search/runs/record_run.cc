#include "search/runs/record_run.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "base/crc32c.h"
#include "base/errors.h"
#include "search/keys/key_array.h"
#include "search/runs/run_writer.h"

namespace neroli {

namespace {

constexpr std::size_t kInitialChunkCount = 128;
constexpr std::size_t kCacheLineSize = 64;
constexpr std::size_t kPrefetchDistance = 2048;

// A new payload is rarely in the cache. Small pieces also keep the C library from copying with a
// string instruction, which waits longer for such memory.
void append_prefetching(std::string& payload, std::string_view bytes) {
  constexpr std::size_t kPieceSize = 512;
  // The prefetches would miss the buffer.
  if (payload.capacity() - payload.size() <= kPrefetchDistance) {
    payload += bytes;
    return;
  }
  for (std::size_t first = 0; first < bytes.size(); first += kPieceSize) {
    const std::string_view piece = bytes.substr(first, kPieceSize);
    for (std::size_t offset = 0; offset < piece.size(); offset += kCacheLineSize)
      __builtin_prefetch(payload.data() + payload.size() + kPrefetchDistance + offset, 1);
    payload += piece;
  }
}

}  // namespace

KeyDigest compute_record_digest(const RecordView& record) {
  const auto [prefix, payload] = record;
  const std::uint64_t size_hash =
      ((prefix * kHashMultiplier) + payload.size() + 1) * kHashMultiplier;
  const std::uint64_t content_hash = (compute_crc32c(payload) ^ size_hash) * kHashMultiplier;
  return {1 + (payload.size() / kRecordBytesPerKey),
          (content_hash & ~kRecordSizeChecksumMask) | (size_hash >> 32)};
}

void list_record_views(std::span<const RunSlice> slices, std::span<const PrefixInterval> intervals,
                       std::vector<RecordView>& records) {
  records.clear();
  for (const RunSlice& slice : slices) {
    auto interval = intervals.begin();
    for (const Chunk& chunk : slice.chunks) {
      while (interval != intervals.end() && interval->last < chunk.first_prefix) ++interval;
      if (interval == intervals.end()) break;
      if (chunk.first_prefix < interval->first) continue;
      records.push_back({chunk.first_prefix, slice.get_payload(chunk)});
    }
  }
  if (!std::ranges::is_sorted(records, {}, &RecordView::prefix)) {
    std::ranges::stable_sort(records, {}, &RecordView::prefix);
  }
}

KeyDigest list_records(std::span<const RunSlice> slices, std::span<const PrefixInterval> intervals,
                       std::vector<RecordView>& records) {
  list_record_views(slices, intervals, records);
  KeyDigest digest;
  for (const RecordView& record : records) digest += compute_record_digest(record);
  return digest;
}

std::vector<OwnedRun> split_record_run(const Run& run, const PartitionMap& partition_map) {
  std::vector<OwnedRun> runs;
  RecordWriter writer(partition_map, runs);
  for (const Chunk& chunk : run.chunks) {
    writer.append_record(chunk.first_prefix, get_chunk_slice(run, chunk).payload);
  }
  writer.finish_runs();
  // The parts have new digests, which must not hide a corrupt payload.
  KeyDigest digest;
  for (const OwnedRun& part : runs) digest += part.run.digest;
  if (digest != run.digest) {
    throw CorruptDataError(fmt::format("records have checksum={:#x}, expected {:#x}",
                                       digest.checksum, run.digest.checksum));
  }
  return runs;
}

void RecordWriter::append_record(KeyWord prefix, std::string_view payload,
                                 std::string_view payload_tail) {
  const std::size_t record_size = payload.size() + payload_tail.size();
  if (record_size > kMaxSearchRecordBytes)
    throw RepresentationError(fmt::format("a record of {} bytes exceeds the limit of {}",
                                          record_size, kMaxSearchRecordBytes));
  const std::uint32_t owner = partition_map_.find_owner(prefix);
  // A large record is copied only once, into a run of its own.
  const bool is_large = record_size > kRunPayloadSizeLimit / 2;
  if (is_large || open_run_.payload.size() + record_size > kRunPayloadSizeLimit) close_runs();
  Run& run = is_large ? output_.emplace_back(OwnedRun{owner, {}}).run : open_run_;
  if (is_large) {
    run.payload = allocate_payload(record_size);
  } else {
    constexpr std::size_t kInitialSize = kRunPayloadSizeLimit / 16;
    if (const std::size_t size = run.payload.size() + record_size; size > run.payload.capacity()) {
      std::string larger =
          allocate_payload(size > kInitialSize ? kRunPayloadSizeLimit : kInitialSize);
      run.payload.swap(larger.append(run.payload));
    }
    run.chunks.reserve(kInitialChunkCount);
    open_records_.reserve(kInitialChunkCount);
  }
  run.append_chunk({prefix, prefix}, {}, {});
  append_prefetching(run.payload, payload);
  append_prefetching(run.payload, payload_tail);
  const KeyDigest digest = compute_record_digest(
      {prefix, std::string_view(run.payload).substr(run.payload.size() - record_size)});
  run.chunks.back().payload_size = record_size;
  run.chunks.back().key_count = digest.count;
  run.digest += digest;
  if (!is_large)
    open_records_.push_back(
        {owner, static_cast<std::uint32_t>(open_records_.size()), digest.checksum});
}

void RecordWriter::finish_runs() {
  close_runs();
  std::string payload = std::exchange(open_run_.payload, {});
  if (pool_ != nullptr) pool_->return_buffer(std::move(payload));
}

void RecordWriter::close_runs() {
  if (!std::ranges::is_sorted(open_records_, {}, &OpenRecord::owner))
    std::ranges::stable_sort(open_records_, {}, &OpenRecord::owner);
  for (auto first = open_records_.begin(); first != open_records_.end();) {
    const std::uint32_t owner = first->owner;
    const auto end = std::find_if(first, open_records_.end(),
                                  [&](const OpenRecord& record) { return record.owner != owner; });
    const std::span records(std::exchange(first, end), end);
    const bool takes_payload = records.size() == open_records_.size() &&
                               PayloadPool::is_fitting(open_run_.payload, open_run_.payload.size());
    output_.push_back({owner, takes_payload ? Run{open_run_.digest, open_run_.chunks,
                                                  std::exchange(open_run_.payload, {})}
                                            : copy_records(records)});
  }
  open_records_.clear();
  open_run_.digest = {};
  open_run_.chunks.clear();
  open_run_.payload.clear();
}

Run RecordWriter::copy_records(std::span<const OpenRecord> records) const {
  std::size_t size = 0;
  for (const OpenRecord& record : records)
    size += open_run_.chunks[record.chunk_index].payload_size;
  Run run{.digest = {}, .chunks = {}, .payload = allocate_payload(size)};
  run.chunks.reserve(records.size());
  for (const OpenRecord& record : records) {
    const Chunk& chunk = open_run_.chunks[record.chunk_index];
    run.append_chunk({chunk.first_prefix, chunk.last_prefix}, {},
                     {chunk.key_count, record.checksum});
    run.chunks.back().payload_size = chunk.payload_size;
    append_prefetching(run.payload, get_chunk_slice(open_run_, chunk).payload);
  }
  return run;
}

std::string RecordWriter::allocate_payload(std::size_t size) const {
  if (pool_ != nullptr) return pool_->take_buffer(size);
  std::string payload;
  payload.reserve(PayloadPool::round_capacity(size));
  return payload;
}

}  // namespace neroli
