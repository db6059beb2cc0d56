#include "search/matrices/table_file.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <span>
#include <stdexcept>
#include <string>
#include <string_view>
#include <type_traits>
#include <vector>

#include "base/bytes.h"
#include "base/crc32c.h"
#include "base/errors.h"

namespace neroli {

namespace {

// The binding stops compiling if BandTables gains a member.
void visit_members(auto& tables, const auto& visit) {
  auto& [layout, line_counts, neighbors, max_neighbor_count, commuting_moves, product_sets,
         other_products, goal_masks, shuffles, target_bands, words] = tables;
  for (auto& arrays : neighbors) {
    for (auto& array : arrays) visit(array);
  }
  [&](auto&... members) { (visit(members), ...); }(layout, line_counts, max_neighbor_count,
                                                   commuting_moves, product_sets, other_products,
                                                   goal_masks, shuffles, target_bands, words);
}

// Only the process that wrote the file reads it, so values keep their layout in memory. An array is
// its word count, followed by its words.
struct TableEncoder {
  template <typename Value>
    requires std::is_trivially_copyable_v<Value>
  void operator()(const Value& value) const {
    bytes += view_bytes(std::span(&value, 1));
  }
  void operator()(const std::vector<std::uint32_t>& words) const { append_words(words); }
  void operator()(const SharedWords& array) const { append_words(array.get_words()); }
  void append_words(std::span<const std::uint32_t> words) const {
    (*this)(words.size());
    bytes += view_bytes(words);
  }

  std::string& bytes;
};

struct TableDecoder {
  template <typename Value>
  void operator()(Value& value) const {
    value = load_unaligned<Value>(bytes.data());
    bytes.remove_prefix(sizeof(Value));
  }
  void operator()(std::vector<std::uint32_t>& words) const {
    std::size_t word_count = 0;
    (*this)(word_count);
    words.resize(word_count);
    bytes.remove_prefix(
        bytes.copy(reinterpret_cast<char*>(words.data()), std::span(words).size_bytes()));
  }
  void operator()(SharedWords& array) const {
    std::vector<std::uint32_t> words;
    (*this)(words);
    if (!words.empty()) array = pool.share_words(words);
  }

  std::string_view& bytes;
  WordPool& pool;
};

}  // namespace

File& TableFile::get_file() {
  // Spilled runs and the log cannot do without the disk, so they keep most of it.
  constexpr std::uint64_t kFreeSpaceDivisor = 8;
  const std::scoped_lock lock(mutex_);
  if (!file_) {
    max_size_ = file_system_->get_free_bytes() / kFreeSpaceDivisor;
    file_ = file_system_->create_temporary_file();
  }
  return *file_;
}

TableFile::Location TableFile::write_tables(const BandTables& tables) {
  // Larger tables would exceed a thread's memory while they are copied.
  constexpr std::size_t kMaxWordCount = 1 << 19;
  if (file_system_ == nullptr || size_ >= max_size_ || tables.words.size() > kMaxWordCount)
    return {};
  try {
    File& file = get_file();
    std::string bytes;
    visit_members(tables, TableEncoder{bytes});
    if (size_.fetch_add(bytes.size()) + bytes.size() > max_size_) return {};
    return {file.append_bytes(bytes), static_cast<std::uint32_t>(bytes.size()),
            compute_crc32c(bytes)};
  } catch (const DiskFullError&) {
    max_size_ = 0;
    return {};
  } catch (const std::runtime_error& error) {
    spdlog::debug("cannot spill tables: {}", error.what());
    return {};
  }
}

void TableFile::prefetch_tables(std::vector<Location> locations) {
  // Reading a gap of this size takes less time than another request.
  constexpr std::uint64_t kMaxGapBytes = 16 << 10;
  std::ranges::sort(locations, {}, &Location::offset);
  for (auto location = locations.begin(); location != locations.end();) {
    const std::uint64_t begin = location->offset;
    std::uint64_t end = begin;
    for (; location != locations.end() && location->offset <= end + kMaxGapBytes; ++location)
      end = location->offset + location->size;
    get_file().prefetch_bytes(begin, end - begin);
  }
}

std::optional<BandTables> TableFile::read_tables(Location location, WordPool& pool) {
  if (location.size == 0) return std::nullopt;
  try {
    const std::string bytes = get_file().read_bytes(location.offset, location.size);
    if (compute_crc32c(bytes) != location.checksum) return std::nullopt;
    BandTables tables;
    std::string_view unread_bytes = bytes;
    visit_members(tables, TableDecoder{unread_bytes, pool});
    return tables;
  } catch (const TaskStoppedError&) {
    throw;
  } catch (const std::runtime_error& error) {
    spdlog::debug("cannot read spilled tables: {}", error.what());
    return std::nullopt;
  }
}

}  // namespace neroli
