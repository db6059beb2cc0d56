#include "search/bounds/beam_novelty.h"

#include <algorithm>
#include <array>
#include <bit>
#include <functional>
#include <numeric>
#include <tuple>

#include "search/keys/key_array.h"

namespace neroli {
namespace {

// journal/beam-search.md compares other values.
constexpr std::uint32_t kPenaltyPerDoubling = 160;
// By feature: how many pieces it has beside those that a goal names.
constexpr std::array<std::size_t, 3> kUnnamedPieceCounts{0, 5, 13};

std::size_t count_counters(std::size_t beam_width) {
  return std::bit_ceil(std::clamp<std::size_t>(64 * beam_width, 1 << 12, 1 << 24));
}

// Interpolates log2(count) linearly between powers of two, and scales it to a penalty.
std::uint32_t compute_penalty(std::uint64_t count) {
  const int exponent = std::bit_width(count) - 1;
  return (kPenaltyPerDoubling * exponent) + ((kPenaltyPerDoubling * count) >> exponent) -
         kPenaltyPerDoubling;
}

}  // namespace

FeatureCounts::FeatureCounts(const Puzzle& puzzle, std::size_t beam_width) : rules_(puzzle) {
  std::vector<bool> is_named(puzzle.classes.size());
  for (const Goal& goal : puzzle.goals) {
    for (const GoalPlacement& placement : goal.placements) is_named[placement.class_index] = true;
  }
  const std::vector<std::size_t>& classes = rules_.get_piece_classes();
  piece_indices_.resize(classes.size());
  std::iota(piece_indices_.begin(), piece_indices_.end(), 0);
  std::ranges::stable_sort(piece_indices_, std::greater{}, [&](std::size_t index) {
    return std::tuple<bool, std::size_t>(is_named[classes[index]],
                                         puzzle.classes[classes[index]].shape.size());
  });
  const std::size_t named_count =
      std::ranges::count_if(classes, [&](std::size_t index) -> bool { return is_named[index]; });
  for (const std::size_t unnamed_count : kUnnamedPieceCounts) {
    std::size_t count = named_count + unnamed_count;
    if (count == 0 || 2 * named_count > classes.size()) continue;
    // A feature has whole classes, and not all of them.
    while (count < classes.size() &&
           classes[piece_indices_[count]] == classes[piece_indices_[count - 1]])
      ++count;
    if (count < classes.size() && (piece_counts_.empty() || count > piece_counts_.back()))
      piece_counts_.push_back(count);
  }
  if (piece_counts_.empty()) return;
  piece_indices_.resize(piece_counts_.back());
  counts_.resize(count_counters(beam_width));
}

std::uint64_t FeatureCounts::estimate_bytes(std::size_t beam_width) {
  return count_counters(beam_width) * sizeof(std::uint32_t);
}

std::unique_ptr<BatchDecoder> FeatureCounts::create_decoder(const PositionSpace& space) const {
  DecoderRequest request{std::vector<bool>(rules_.get_piece_classes().size()), {}, 0};
  for (const std::size_t index : piece_indices_) request.is_piece_needed[index] = true;
  return create_batch_decoder(space, rules_, request);
}

std::vector<FeatureCounts::Feature> FeatureCounts::list_features(BatchDecoder& decoder,
                                                                 std::span<const KeyWord> keys,
                                                                 std::size_t key_word_count) const {
  const std::size_t key_count = keys.size() / key_word_count;
  std::vector<Feature> features(key_count * piece_counts_.size());
  for (std::size_t first = 0; first < key_count && !features.empty(); first += kDecoderBatchSize) {
    const std::size_t row_count = std::min(kDecoderBatchSize, key_count - first);
    decoder.decode_keys(keys.subspan(first * key_word_count, row_count * key_word_count));
    // A sum does not depend on the order of identical pieces.
    BatchColumn<KeyWord> sums{};
    std::size_t tier = 0;
    for (std::size_t index = 0; index < piece_indices_.size(); ++index) {
      const BatchColumn<CellIndex>& anchors = decoder.get_anchors()[piece_indices_[index]];
      const KeyWord salt = (rules_.get_piece_classes()[piece_indices_[index]] + 1) << 16;
      for (std::size_t row = 0; row < row_count; ++row)
        sums[row] += hash_key(std::array{salt + anchors[row], salt});
      if (index + 1 < piece_counts_[tier]) continue;
      for (std::size_t row = 0; row < row_count; ++row)
        features[((first + row) * piece_counts_.size()) + tier] = sums[row] & (counts_.size() - 1);
      ++tier;
    }
  }
  return features;
}

std::vector<std::uint32_t> FeatureCounts::compute_penalties(std::span<const Feature> features,
                                                            std::span<const std::uint32_t> hashes,
                                                            std::size_t sample_count) const {
  std::vector<std::uint32_t> new_counts(std::bit_ceil(2 * features.size()));
  const std::size_t mask = new_counts.size() - 1;
  for (const Feature feature : features) ++new_counts[feature & mask];
  std::vector<std::uint32_t> penalties(hashes.size());
  auto feature = features.begin();
  for (std::size_t index = 0; index < hashes.size(); ++index) {
    for (std::size_t tier = 0; tier < piece_counts_.size(); ++tier, ++feature) {
      const std::uint64_t new_count = (new_counts[*feature & mask] - 1) * sample_count;
      penalties[index] +=
          compute_penalty(1 + counts_[*feature] + ((new_count * hashes[index]) >> 32));
    }
  }
  return penalties;
}

void FeatureCounts::add_features(std::span<const Feature> features) {
  for (const Feature feature : features) ++counts_[feature];
}

}  // namespace neroli
