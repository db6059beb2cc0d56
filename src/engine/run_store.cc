#include "engine/run_store.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "base/crc32c.h"
#include "base/errors.h"
#include "base/probe.h"

namespace neroli {
namespace {

constexpr std::size_t kPageSize = 4096;
// A spill file's space is freed with its last run, so a file holds runs of about the same age.
constexpr std::uint64_t kMaxSpillFileSize = std::uint64_t{32} << 20;

std::uint64_t get_resident_size(const Run& run) {
  constexpr std::uint64_t kObjectBytes = 320;
  return kObjectBytes + run.chunks.capacity() * sizeof(Chunk) + run.payload.capacity();
}

}  // namespace

struct StoredRun::SpillLocation {
  std::shared_ptr<File> file;
  std::uint64_t offset = 0;
  std::size_t size = 0;
  std::vector<std::uint32_t> page_checksums;

  // Reads the whole pages from `begin`, which starts a page, until they include byte `end` - 1.
  [[nodiscard]] std::string read_pages(std::size_t begin, std::size_t end) const {
    end = std::min(size, (end + kPageSize - 1) / kPageSize * kPageSize);
    std::string pages = file->read_bytes(offset + begin, end - begin);
    for (std::size_t start = begin; start < end; start += kPageSize) {
      const std::string_view page = std::string_view(pages).substr(start - begin, kPageSize);
      if (compute_crc32c(page) != page_checksums[start / kPageSize]) {
        record_probe("engine.corrupt_spill_page");
        throw CorruptDataError(fmt::format("spill page at offset={} is corrupt", offset + start));
      }
    }
    return pages;
  }
};

StoredRun::StoredRun(Run run, std::shared_ptr<std::atomic<std::uint64_t>> used_bytes)
    : digest_(run.digest),
      bounds_{run.chunks.front().first_prefix, run.chunks.back().last_prefix},
      used_bytes_(std::move(used_bytes)),
      run_(std::make_shared<const Run>(std::move(run))) {
  *used_bytes_ += get_resident_size(*run_);
}

StoredRun::~StoredRun() { *used_bytes_ -= get_resident_size(*run_); }

std::shared_ptr<const Run> StoredRun::get_index() const {
  const std::scoped_lock lock(mutex_);
  return run_;
}

std::shared_ptr<const Run> StoredRun::load_run() const {
  LoadedSlice loaded = load_slice({});
  if (!loaded.pages) return std::move(loaded.run);
  return std::make_shared<const Run>(Run{digest_, loaded.run->chunks, *loaded.pages});
}

StoredRun::LoadedSlice StoredRun::load_slice(const PrefixInterval& interval) const {
  std::unique_lock lock(mutex_);
  LoadedSlice loaded{.slice = {}, .run = run_, .pages = nullptr};
  const std::shared_ptr<const SpillLocation> spill = spill_;
  lock.unlock();

  const std::vector<Chunk>& chunks = loaded.run->chunks;
  const auto first = std::ranges::lower_bound(chunks, interval.first, {}, &Chunk::last_prefix);
  const auto last =
      std::ranges::upper_bound(first, chunks.end(), interval.last, {}, &Chunk::first_prefix);
  if (first == last) return loaded;

  const std::span<const Chunk> overlap(first, last);
  const std::size_t begin = overlap.front().payload_offset;
  const std::size_t end = std::size_t{overlap.back().payload_offset} + overlap.back().payload_size;
  if (spill) {
    loaded.pages =
        std::make_shared<const std::string>(spill->read_pages(begin - begin % kPageSize, end));
    loaded.slice = {overlap,
                    std::string_view(*loaded.pages).substr(begin % kPageSize, end - begin)};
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

std::uint64_t RunStore::spill_if_over_limit(StoredRun& run) {
  if (!is_over_limit()) return 0;
  if (*used_bytes_ > hard_byte_limit_) {
    throw StorageError(fmt::format(
        "the index of the spilled positions needs more than the {} MiB that --memory leaves for it",
        hard_byte_limit_ >> 20));
  }
  const std::shared_ptr<const Run> resident = run.get_index();
  const std::string_view payload = resident->payload;
  if (payload.empty()) return 0;

  auto spill = std::make_shared<StoredRun::SpillLocation>();
  spill->file = get_spill_file();
  spill->offset = spill->file->append_bytes(payload);
  spill->size = payload.size();
  for (std::size_t start = 0; start < payload.size(); start += kPageSize) {
    spill->page_checksums.push_back(compute_crc32c(payload.substr(start, kPageSize)));
  }
  auto index = std::make_shared<const Run>(Run{resident->digest, resident->chunks, {}});
  *used_bytes_ -= get_resident_size(*resident) - get_resident_size(*index);
  const std::scoped_lock lock(run.mutex_);
  run.run_ = std::move(index);
  run.spill_ = std::move(spill);
  return payload.size();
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
