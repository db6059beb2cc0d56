// Included once per Highway target, after hwy/highway.h.
#if defined(NEROLI_SEARCH_SIMD_BITS_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef NEROLI_SEARCH_SIMD_BITS_INL_H
#undef NEROLI_SEARCH_SIMD_BITS_INL_H
#else
#define NEROLI_SEARCH_SIMD_BITS_INL_H
#endif

#include <hwy/highway.h>

#include "search/keys/key.h"

HWY_BEFORE_NAMESPACE();
namespace neroli::HWY_NAMESPACE {

// Returns the bits of `word` at the set bits of `mask`, packed into the low bits (x86 pext).
HWY_INLINE KeyWord extract_bits(KeyWord word, KeyWord mask) {
#if HWY_ARCH_X86_64 && HWY_TARGET <= HWY_AVX2
  return _pext_u64(word, mask);
#else
  KeyWord result = 0;
  for (word &= mask; word != 0; word &= word - 1) {
    result |= KeyWord{1} << hwy::PopCount(mask & ~word & (word - 1));
  }
  return result;
#endif
}

// The inverse of extract_bits (x86 pdep).
HWY_INLINE KeyWord deposit_bits(KeyWord word, KeyWord mask) {
#if HWY_ARCH_X86_64 && HWY_TARGET <= HWY_AVX2
  return _pdep_u64(word, mask);
#else
  KeyWord result = 0;
  for (; word != 0; word >>= 1, mask &= mask - 1) result |= mask & -mask & -(word & 1);
  return result;
#endif
}

}  // namespace neroli::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
