#include "search/keys/key_buffer.h"

#include <sys/mman.h>

#include "base/memory_reserve.h"

namespace neroli {
namespace {

constexpr std::size_t kCacheLineSize = 64;
constexpr std::size_t kHugePageSize = std::size_t{2} << 20;

}  // namespace

void KeyBuffer::grow_capacity(std::size_t word_count) {
  const std::size_t min_byte_count =
      std::max(word_count + kPaddingWordCount, 2 * capacity_) * sizeof(KeyWord);
  const bool is_huge = min_byte_count >= kHugePageSize;
  const std::size_t alignment = is_huge ? kHugePageSize : kCacheLineSize;
  const std::size_t byte_count = (min_byte_count + alignment - 1) / alignment * alignment;
  // For a small array, aligned_alloc is several times slower than malloc.
  std::size_t allocated_bytes = byte_count + (is_huge ? 0 : alignment - 1);
  void* const allocation = allocate_or_throw(allocated_bytes, is_huge ? alignment : 0);
  void* first = allocation;
  std::unique_ptr<KeyWord, Deallocator> words(
      static_cast<KeyWord*>(std::align(alignment, byte_count, first, allocated_bytes)),
      Deallocator{allocation});
  // The advice affects speed only, so its failure is ignored.
  if (is_huge) madvise(words.get(), byte_count, MADV_HUGEPAGE);
  std::ranges::copy(get_words(), words.get());
  words_ = std::move(words);
  capacity_ = byte_count / sizeof(KeyWord);
}

}  // namespace neroli
