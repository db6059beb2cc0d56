#include "engine/resources/run_store.h"

#include <fmt/core.h>

#include <algorithm>
#include <cstring>
#include <utility>

#include "base/crc32c.h"
#include "base/errors.h"
#include "base/probe.h"

namespace neroli {
namespace {

constexpr std::size_t kPageSize = 4096;
// A spill file's space is freed with its last run, so a file holds runs of about the same age.
constexpr std::uint64_t kMaxSpillFileSize = std::uint64_t{32} << 20;

constexpr std::size_t kChunksPerSparseEntry = 64;

std::vector<Chunk> create_sparse_index(const std::vector<Chunk>& chunks) {
  std::vector<Chunk> entries((chunks.size() + kChunksPerSparseEntry - 1) / kChunksPerSparseEntry);
  for (std::size_t index = 0; index < chunks.size(); ++index) {
    Chunk& entry = entries[index / kChunksPerSparseEntry];
    if (index % kChunksPerSparseEntry == 0) entry = chunks[index];
    entry.key_count = chunks[index].key_offset + chunks[index].key_count - entry.key_offset;
    entry.last_prefix = chunks[index].last_prefix;
  }
  return entries;
}

std::span<const Chunk> find_overlap(std::span<const Chunk> chunks, const PrefixInterval& interval) {
  const auto first = std::ranges::lower_bound(chunks, interval.first, {}, &Chunk::last_prefix);
  return {first,
          std::ranges::upper_bound(first, chunks.end(), interval.last, {}, &Chunk::first_prefix)};
}

std::uint64_t get_resident_size(const Run& run) {
  constexpr std::uint64_t kObjectBytes = 320;
  return kObjectBytes + run.chunks.capacity() * sizeof(Chunk) + run.payload.capacity();
}

}  // namespace

// The bytes of a run in a spill file: its payload, then its chunks if the index is spilled too.
struct StoredRun::SpillLocation {
  std::shared_ptr<File> file;
  std::uint64_t offset = 0;
  std::size_t size = 0;
  std::size_t chunk_count = 0;  // 0 unless the index is spilled.
  std::vector<std::uint32_t> page_checksums;

  [[nodiscard]] std::uint64_t get_resident_size() const {
    return page_checksums.capacity() * sizeof(std::uint32_t);
  }

  // Returns the bytes from `first` to before `last`, after verifying their whole pages.
  [[nodiscard]] std::string read_bytes(std::size_t first, std::size_t last) const {
    const std::size_t begin = first - first % kPageSize;
    const std::size_t end = std::min(size, (last + kPageSize - 1) / kPageSize * kPageSize);
    std::string pages = file->read_bytes(offset + begin, end - begin);
    for (std::size_t start = begin; start < end; start += kPageSize) {
      const std::string_view page = std::string_view(pages).substr(start - begin, kPageSize);
      if (compute_crc32c(page) != page_checksums[start / kPageSize]) {
        record_probe("engine.corrupt_spill_page");
        throw CorruptDataError(fmt::format("spill page at offset={} is corrupt", offset + start));
      }
    }
    // A task can hold thousands of slices that are much smaller than a page.
    pages.resize(last - begin);
    pages.erase(0, first - begin);
    if (2 * pages.size() < pages.capacity()) pages.shrink_to_fit();
    return pages;
  }

  // Reads the chunks of `entry_count` entries of the sparse index, from `first_entry` on.
  [[nodiscard]] std::vector<Chunk> read_chunks(std::size_t first_entry,
                                               std::size_t entry_count) const {
    const std::size_t first_chunk = first_entry * kChunksPerSparseEntry;
    std::vector<Chunk> chunks(
        std::min(entry_count * kChunksPerSparseEntry, chunk_count - first_chunk));
    const std::size_t begin = size - (chunk_count - first_chunk) * sizeof(Chunk);
    const std::size_t byte_count = chunks.size() * sizeof(Chunk);
    std::memcpy(chunks.data(), read_bytes(begin, begin + byte_count).data(), byte_count);
    return chunks;
  }
};

StoredRun::StoredRun(Run run, std::shared_ptr<std::atomic<std::uint64_t>> used_bytes)
    : digest_(run.digest),
      bounds_{run.chunks.front().first_prefix, run.chunks.back().last_prefix},
      used_bytes_(std::move(used_bytes)),
      run_(std::make_shared<const Run>(std::move(run))) {
  *used_bytes_ += get_resident_size(*run_);
}

StoredRun::~StoredRun() {
  *used_bytes_ -= get_resident_size(*run_) + (spill_ ? spill_->get_resident_size() : 0);
}

std::shared_ptr<const Run> StoredRun::get_index() const {
  const std::scoped_lock lock(mutex_);
  return run_;
}

bool StoredRun::is_index_spilled() const {
  const std::scoped_lock lock(mutex_);
  return spill_ && spill_->chunk_count > 0;
}

std::shared_ptr<const Run> StoredRun::load_run() const {
  LoadedSlice loaded = load_slice({});
  if (!loaded.payload) return std::move(loaded.run);
  return std::make_shared<const Run>(Run{digest_, loaded.run->chunks, *loaded.payload});
}

StoredRun::LoadedSlice StoredRun::load_slice(const PrefixInterval& interval) const {
  std::unique_lock lock(mutex_);
  LoadedSlice loaded{.slice = {}, .run = run_, .payload = nullptr};
  const std::shared_ptr<const SpillLocation> spill = spill_;
  lock.unlock();

  std::span<const Chunk> overlap = find_overlap(loaded.run->chunks, interval);
  if (!overlap.empty() && spill && spill->chunk_count > 0) {
    const std::vector<Chunk> chunks =
        spill->read_chunks(overlap.data() - loaded.run->chunks.data(), overlap.size());
    overlap = find_overlap(chunks, interval);
    loaded.run = std::make_shared<const Run>(Run{digest_, {overlap.begin(), overlap.end()}, {}});
    overlap = loaded.run->chunks;
  }
  if (overlap.empty()) return loaded;

  const std::size_t begin = overlap.front().payload_offset;
  const std::size_t end = std::size_t{overlap.back().payload_offset} + overlap.back().payload_size;
  if (spill) {
    loaded.payload = std::make_shared<const std::string>(spill->read_bytes(begin, end));
    loaded.slice = {overlap, *loaded.payload};
  } else {
    loaded.slice = {overlap, std::string_view(loaded.run->payload).substr(begin, end - begin)};
  }
  return loaded;
}

RunStore::RunStore(FileSystem& file_system, std::uint64_t byte_limit, std::uint64_t hard_byte_limit)
    : file_system_(file_system),
      byte_limit_(byte_limit),
      hard_byte_limit_(hard_byte_limit),
      used_bytes_(std::make_shared<std::atomic<std::uint64_t>>(0)) {}

std::shared_ptr<StoredRun> RunStore::add_run(Run run) {
  return std::make_shared<StoredRun>(std::move(run), used_bytes_);
}

bool RunStore::is_mostly_free() {
  const std::scoped_lock lock(mutex_);
  return spill_file_.expired() && *used_bytes_ < byte_limit_ / 2;
}

std::uint64_t RunStore::spill_if_over_limit(StoredRun& run) {
  if (!is_over_limit()) return 0;
  if (*used_bytes_ > hard_byte_limit_) {
    throw StorageError(
        fmt::format("the sparse index of the spilled positions needs more than the {} MiB that "
                    "--memory leaves for it",
                    hard_byte_limit_ >> 20));
  }
  const std::shared_ptr<const Run> resident = run.get_index();
  if (resident->payload.empty()) return 0;

  auto spill = std::make_shared<StoredRun::SpillLocation>();
  std::string_view bytes = resident->payload;
  std::string bytes_with_index;
  // The limit leaves this run out, so that a large run does not spill its index by its own size.
  const bool spills_index =
      *used_bytes_ - get_resident_size(*resident) > byte_limit_ + byte_limit_ / 4;
  if (spills_index) {
    record_probe("engine.spill_index");
    spill->chunk_count = resident->chunks.size();
    bytes_with_index = resident->payload;
    bytes_with_index.append(reinterpret_cast<const char*>(resident->chunks.data()),
                            spill->chunk_count * sizeof(Chunk));
    bytes = bytes_with_index;
  }
  spill->file = get_spill_file();
  spill->offset = spill->file->append_bytes(bytes);
  spill->size = bytes.size();
  spill->page_checksums.reserve((bytes.size() + kPageSize - 1) / kPageSize);
  for (std::size_t start = 0; start < bytes.size(); start += kPageSize) {
    spill->page_checksums.push_back(compute_crc32c(bytes.substr(start, kPageSize)));
  }
  auto index = std::make_shared<const Run>(
      Run{resident->digest,
          spills_index ? create_sparse_index(resident->chunks) : resident->chunks,
          {}});
  *used_bytes_ -=
      get_resident_size(*resident) - get_resident_size(*index) - spill->get_resident_size();
  const std::scoped_lock lock(run.mutex_);
  run.run_ = std::move(index);
  run.spill_ = std::move(spill);
  return bytes.size();
}

std::shared_ptr<File> RunStore::get_spill_file() {
  const std::scoped_lock lock(mutex_);
  std::shared_ptr<File> file = spill_file_.lock();
  if (!file || file->get_size() >= kMaxSpillFileSize) {
    record_probe("engine.spill");
    file = file_system_.create_temporary_file();
    spill_file_ = file;
  }
  return file;
}

}  // namespace neroli
