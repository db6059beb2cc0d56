#pragma once

#include <array>
#include <cstdint>

#include "search/keys/key.h"

namespace neroli {

// The size of some candidates, and the prefixes that a few random bytes of them are for.
struct CandidateSample {
  static constexpr int kTargetCount = 3;

  std::uint64_t byte_count = 0;
  std::array<KeyWord, kTargetCount> target_prefixes{};  // Meaningless if byte_count is 0.
};

// Merges samples by reservoir sampling. Equal seeds give equal results.
class CandidateSampler {
 public:
  explicit CandidateSampler(std::uint64_t seed) : state_(seed) {}

  void merge_sample(CandidateSample& sample, const CandidateSample& other) {
    sample.byte_count += other.byte_count;
    for (int index = 0; index < CandidateSample::kTargetCount; ++index) {
      state_ = (state_ * 6'364'136'223'846'793'005) + 1'442'695'040'888'963'407;
      if ((state_ >> 48) * sample.byte_count < other.byte_count << 16)
        sample.target_prefixes[index] = other.target_prefixes[index];
    }
  }

 private:
  std::uint64_t state_;
};

}  // namespace neroli
