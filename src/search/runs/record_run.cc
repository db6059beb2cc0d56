#include "search/runs/record_run.h"

#include <fmt/core.h>

#include <algorithm>
#include <bit>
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
  Run& run = open_runs_[owner];
  const std::size_t size = run.payload.size() + record_size;
  if (size > kRunPayloadSizeLimit) {
    close_run(owner, run);
    run.payload.reserve(std::max(record_size, kRunPayloadSizeLimit));
  } else if (size > kRunPayloadSizeLimit / 16) {
    run.payload.reserve(kRunPayloadSizeLimit);
  }
  if (run.chunks.empty()) {
    run.payload.reserve(kRunPayloadSizeLimit / 16);
    run.chunks.reserve(kInitialChunkCount);
  }
  run.append_chunk({prefix, prefix}, {}, {});
  append_prefetching(run.payload, payload);
  append_prefetching(run.payload, payload_tail);
  const KeyDigest digest = compute_record_digest(
      {prefix, std::string_view(run.payload).substr(run.payload.size() - record_size)});
  run.chunks.back().payload_size = record_size;
  run.chunks.back().key_count = digest.count;
  run.digest += digest;
}

void RecordWriter::finish_runs() {
  for (auto& [owner, run] : open_runs_) close_run(owner, run);
  open_runs_.clear();
}

void RecordWriter::close_run(std::uint32_t owner, Run& run) {
  if (run.chunks.empty()) return;
  // Few distinct sizes keep the allocator's free lists short.
  const std::size_t granularity = std::max<std::size_t>(std::bit_floor(run.payload.size()) / 4, 1);
  const std::size_t capacity = (run.payload.size() + granularity - 1) & -granularity;
  if (capacity + granularity < run.payload.capacity()) {
    std::string payload;
    payload.reserve(capacity);
    run.payload.swap(payload.append(run.payload));
  }
  run.chunks.shrink_to_fit();
  output_.push_back({owner, std::exchange(run, {})});
}

}  // namespace neroli
