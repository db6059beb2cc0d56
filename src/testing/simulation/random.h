#pragma once

#include <algorithm>
#include <cstdint>
#include <iterator>
#include <random>

#include "runtime/environment.h"

namespace neroli::simulation {

// A seeded generator. It avoids the standard distributions, whose output differs between library
// versions, so that a seed reproduces on every machine. All ranges are inclusive.
class Random {
 public:
  explicit Random(std::uint64_t seed) : engine_(seed) {}

  std::uint64_t draw_bits() { return engine_(); }

  // Precondition: min <= max, and the range has fewer than 2^64 values.
  std::uint64_t draw_integer(std::uint64_t min, std::uint64_t max) {
    return min + engine_() % (max - min + 1);
  }

  bool draw_boolean(double probability) {
    return static_cast<double>(engine_() >> 11) * 0x1p-53 < probability;
  }

  // Precondition: 0 <= min <= max.
  Duration draw_duration(Duration min, Duration max) {
    return Duration(draw_integer(min.count(), max.count()));
  }

  // Precondition: `values` is not empty.
  template <typename Range>
  auto draw_element(const Range& values) {
    return *std::next(std::begin(values), draw_integer(0, std::size(values) - 1));
  }

  template <typename Value>
  void shuffle_elements(std::vector<Value>& values) {
    for (std::size_t count = values.size(); count > 1; --count) {
      std::swap(values[count - 1], values[draw_integer(0, count - 1)]);
    }
  }

 private:
  std::mt19937_64 engine_;
};

// Uniform in [min, max], or with probability outlier_probability in [max, outlier_max].
struct DurationDistribution {
  Duration min{};
  Duration max{};
  double outlier_probability = 0;
  Duration outlier_max{};

  Duration draw_sample(Random& random) const {
    if (max == Duration::zero() && outlier_probability == 0) return {};
    return random.draw_boolean(outlier_probability)
               ? random.draw_duration(max, std::max(max, outlier_max))
               : random.draw_duration(min, max);
  }
};

}  // namespace neroli::simulation
