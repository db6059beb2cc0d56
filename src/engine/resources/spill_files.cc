#include "engine/resources/spill_files.h"

#include <fmt/core.h>

#include <algorithm>
#include <cstring>
#include <span>
#include <utility>

#include "base/bytes.h"
#include "base/crc32c.h"
#include "base/probe.h"
#include "engine/resources/read_error.h"

namespace neroli {
namespace {

constexpr std::size_t kPageSize = 1024;
constexpr std::size_t kPageDataSize = kPageSize - sizeof(std::uint32_t);
constexpr std::uint64_t kMaxSpillFileSize = std::uint64_t{32} << 20;
// The files of a small disk are smaller, so that their unused extents waste less of it.
constexpr std::uint64_t kMinFileCountPerDisk = 64;

std::size_t count_pages(std::size_t size) { return (size + kPageDataSize - 1) / kPageDataSize; }

std::size_t count_stored_bytes(std::size_t size) {
  return size + (count_pages(size) * sizeof(std::uint32_t));
}

std::uint32_t compute_page_checksum(std::string_view data, std::uint32_t seed,
                                    std::size_t page_index) {
  return compute_crc32c(data) ^ (seed + static_cast<std::uint32_t>(page_index));
}

std::size_t count_bytes(const SpillFiles::Parts& parts) {
  return parts[0].size() + parts[1].size();
}

std::string encode_pages(const SpillFiles::Parts& parts, std::uint32_t seed) {
  std::string pages;
  pages.reserve(count_stored_bytes(count_bytes(parts)));
  const auto finish_page = [&] {
    const std::size_t page_index = pages.size() / kPageSize;
    const std::uint32_t checksum = compute_page_checksum(
        std::string_view(pages).substr(page_index * kPageSize), seed, page_index);
    pages += view_bytes(std::span(&checksum, 1));
  };
  for (std::string_view part : parts) {
    while (!part.empty()) {
      const std::string_view data = part.substr(0, kPageDataSize - (pages.size() % kPageSize));
      part.remove_prefix(data.size());
      pages += data;
      if (pages.size() % kPageSize == kPageDataSize) finish_page();
    }
  }
  if (pages.size() % kPageSize != 0) finish_page();
  return pages;
}

}  // namespace

std::string SpillExtent::read_bytes(std::size_t first, std::size_t last) const {
  if (first == last) return {};
  const std::size_t first_page = first / kPageDataSize;
  const std::size_t begin = first_page * kPageSize;
  const std::size_t end = std::min(count_pages(last) * kPageSize, count_stored_bytes(size_));
  std::string bytes =
      read_position_file(*file_, offset_ + begin, end - begin, /*is_adopted=*/false);
  std::size_t size = 0;
  for (std::size_t page = first_page; page < count_pages(last); ++page) {
    const std::size_t data_offset = page * kPageDataSize;
    std::string_view data = std::string_view(bytes).substr(
        (page - first_page) * kPageSize, std::min(kPageDataSize, size_ - data_offset));
    if (compute_page_checksum(data, seed_, page) !=
        load_unaligned<std::uint32_t>(data.data() + data.size())) {
      record_probe("engine.corrupt_spill_page");
      throw DamagedFileError(
          fmt::format("spill page at offset={} is corrupt", offset_ + (page * kPageSize)));
    }
    data = data.substr(0, last - data_offset).substr(first - std::min(first, data_offset));
    std::memmove(bytes.data() + size, data.data(), data.size());
    size += data.size();
  }
  bytes.resize(size);
  // A task can hold thousands of slices that are much smaller than a page.
  if (2 * bytes.size() < bytes.capacity()) bytes.shrink_to_fit();
  return bytes;
}

void SpillExtent::prefetch_bytes() const {
  file_->prefetch_bytes(offset_, count_stored_bytes(size_));
}

std::vector<SpillExtent> SpillFiles::write_extents(std::span<const Parts> contents) {
  constexpr std::uint32_t kSeedMultiplier = 0x9E3779B1;
  const std::uint32_t first_number = extent_count_.fetch_add(contents.size());
  const auto get_seed = [&](std::uint32_t index) {
    return (first_number + index) * kSeedMultiplier;
  };
  std::vector<std::string> buffers;
  for (const Parts& parts : contents)
    buffers.push_back(encode_pages(parts, get_seed(buffers.size())));
  // After an error, such as another program's deletion of the file, no later extent uses it.
  const std::shared_ptr<File> file = take_file();
  std::uint64_t offset = file->append_buffers(std::move(buffers));
  std::vector<SpillExtent> extents;
  for (const Parts& parts : contents) {
    extents.emplace_back(file, offset, count_bytes(parts), get_seed(extents.size()));
    offset += count_stored_bytes(count_bytes(parts));
  }
  if (offset <
      std::min(kMaxSpillFileSize, file_system_.get_usage().capacity_bytes / kMinFileCountPerDisk)) {
    const std::scoped_lock lock(mutex_);
    idle_files_.push_back(file);
  }
  return extents;
}

std::shared_ptr<File> SpillFiles::take_file() {
  std::unique_lock lock(mutex_);
  while (!idle_files_.empty()) {
    std::shared_ptr<File> file = idle_files_.back().lock();
    idle_files_.pop_back();
    if (file) return file;
  }
  lock.unlock();
  record_probe("engine.spill");
  return file_system_.create_temporary_file();
}

}  // namespace neroli
