#include "search/matrices/word_array.h"

#include <sys/mman.h>

#include <algorithm>

#include "base/memory_reserve.h"

namespace neroli {

void WordArray::grow_array(std::size_t min_byte_count) {
  constexpr std::size_t kCacheLineBytes = 64;
  constexpr std::size_t kHugePageBytes = 2 << 20;
  const bool has_huge_pages = has_random_access_ && min_byte_count >= kHugePageBytes / 4;
  const std::size_t alignment = has_huge_pages ? kHugePageBytes : kCacheLineBytes;
  const std::size_t spare_bytes = has_huge_pages ? 0 : min_byte_count / 4;
  const std::size_t byte_count = (min_byte_count + spare_bytes + alignment - 1) & -alignment;
  std::unique_ptr<std::uint32_t, Deleter> words(
      static_cast<std::uint32_t*>(allocate_or_throw(byte_count, alignment)));
  if (has_huge_pages) madvise(words.get(), byte_count, MADV_HUGEPAGE);
  std::fill(std::copy_n(words_.get(), byte_count_ / sizeof(std::uint32_t), words.get()),
            words.get() + (byte_count / sizeof(std::uint32_t)), 0);
  words_ = std::move(words);
  byte_count_ = byte_count;
}

}  // namespace neroli
