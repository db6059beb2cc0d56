#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "search/moves/batch_decoder.h"
#include "search/moves/position_space.h"

namespace neroli {

// A lower bound has plateaus and local minima, which a beam fills with rearrangements of the small
// pieces. So a position is penalized by the logarithm of how many the beam has kept that share a
// *feature* with it: the placement of the goal's pieces, or of those and the largest others.
//
// This class counts the kept positions by feature. The const methods are thread-safe.
class FeatureCounts {
 public:
  // An index of a counter, from a hash.
  using Feature = std::uint32_t;
  // Penalties are in units of 1/kPenaltyScale moves.
  static constexpr std::uint32_t kPenaltyScale = 256;

  FeatureCounts(const Puzzle& puzzle, std::size_t beam_width);
  static std::uint64_t estimate_bytes(std::size_t beam_width);

  // Returns 0 if the goals name so many pieces that each position would have features of its own.
  [[nodiscard]] std::size_t get_features_per_key() const { return piece_counts_.size(); }

  // `space` must outlive the result.
  [[nodiscard]] std::unique_ptr<BatchDecoder> create_decoder(const PositionSpace& space) const;
  // Returns the features of the keys, key by key.
  [[nodiscard]] std::vector<Feature> list_features(BatchDecoder& decoder,
                                                   std::span<const KeyWord> keys,
                                                   std::size_t key_word_count) const;

  // Returns the penalty of each key of `features`, which are one of `sample_count` equal samples of
  // the candidates of a depth. A key also counts the
  // other candidates with its feature, in proportion to its element of `hashes`.
  [[nodiscard]] std::vector<std::uint32_t> compute_penalties(std::span<const Feature> features,
                                                             std::span<const std::uint32_t> hashes,
                                                             std::size_t sample_count) const;

  void add_features(std::span<const Feature> features);

 private:
  RuleTable rules_;
  std::vector<std::size_t> piece_indices_;  // In a Position, the most important first.
  std::vector<std::size_t> piece_counts_;   // By feature of a key: how many of those it has.
  std::vector<std::uint32_t> counts_;
};

}  // namespace neroli
