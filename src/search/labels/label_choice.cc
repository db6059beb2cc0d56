#include "search/labels/label_choice.h"

#include <algorithm>
#include <array>
#include <bit>
#include <numeric>
#include <vector>

#include "base/errors.h"
#include "search/labels/label_layout.h"
#include "search/labels/lot_sampler.h"

namespace neroli::labels {
namespace {

// journal/lane-labels.md has the measurements behind these values.
// Below the first product of placement counts, positions need a few milliseconds. Below the second,
// the tables of labels repay their time only if the records are large.
constexpr double kMinPlacementProduct = 4e6;
constexpr double kSmallPlacementProduct = 1e9;
constexpr std::size_t kQuickSampleCount = 8;
constexpr std::size_t kFullSampleCount = 256;
// These are positions per record.
constexpr double kMinSmallLotRecordSize = 100;
constexpr double kMinQuickRecordSize = 3;
constexpr double kMinRecordSize = 16;

constexpr int kPrefixPercent = 43;
// A task holds a whole bucket, so each halving of the memory below this adds a bit to the prefix.
// See journal/sequential-spill.md.
constexpr std::uint64_t kAmpleCapacityBytes = std::uint64_t{512} << 20;

// Returns an upper bound of the number of positions.
double multiply_placement_counts(const Lot& lot) {
  double product = 1;
  for (const auto* lanes : {&lot.rows, &lot.columns}) {
    for (const LaneCars& cars : *lanes) product *= static_cast<double>(count_placements(cars));
  }
  return product;
}

// Returns, by row, the key bits that divide the records. Gridlocked cars have many placements that
// they never reach.
std::vector<int> count_varying_bits(const Puzzle& puzzle, const LabelLayout& layout,
                                    bool is_transposed) {
  constexpr std::size_t kSweepCount = 2048;
  constexpr int kMinFixedBitCount = 3;
  constexpr int kMaxSampledBitCount = 7;
  std::vector<int> bit_counts;
  bit_counts.reserve(layout.rows.size());
  for (const KeyedLane& row : layout.rows) bit_counts.push_back(std::popcount(row.key_mask));
  const Lot lot = describe_lot(puzzle).value();
  if (multiply_placement_counts(lot) < kSmallPlacementProduct) return bit_counts;
  // A row with this many placements keeps all its bits.
  std::vector<std::size_t> sufficient_counts;
  sufficient_counts.reserve(bit_counts.size());
  for (const int bit_count : bit_counts) {
    const int sampled_bit_count = std::clamp(bit_count - kMinFixedBitCount, 0, kMaxSampledBitCount);
    sufficient_counts.push_back(bit_count == 0 ? 0 : (std::size_t{1} << sampled_bit_count) + 1);
  }
  const std::vector<std::size_t> counts =
      count_sampled_placements(lot, is_transposed, sufficient_counts, kSweepCount);
  for (std::size_t row = 0; row < counts.size(); ++row) {
    if (counts[row] < sufficient_counts[row])
      bit_counts[row] = static_cast<int>(std::bit_width(counts[row] - 1));
  }
  return bit_counts;
}

std::uint32_t choose_prefix(const Puzzle& puzzle, bool is_transposed,
                            std::uint64_t capacity_bytes) {
  const LabelLayout layout(puzzle, {is_transposed, 0});
  const std::vector<int> varying_counts = count_varying_bits(puzzle, layout, is_transposed);
  // Fewer bits leave too few buckets for the threads; more enlarge the share of the dictionaries.
  const int varying_count = std::reduce(varying_counts.begin(), varying_counts.end());
  int missing_count = varying_count * kPrefixPercent / 100;
  if (multiply_placement_counts(describe_lot(puzzle).value()) >= kSmallPlacementProduct) {
    const auto added_count =
        static_cast<int>(std::bit_width(kAmpleCapacityBytes / (capacity_bytes + 1)));
    missing_count = std::min(missing_count + added_count, varying_count);
  }
  int prefix_bit_count = 0;
  for (std::size_t row = 0; missing_count > 0; ++row) {
    const int taken_count = std::min(missing_count, varying_counts[row]);
    prefix_bit_count +=
        std::popcount(layout.rows[row].key_mask) - varying_counts[row] + taken_count;
    missing_count -= taken_count;
  }
  return LabelParameters{is_transposed, prefix_bit_count}.encode_bits();
}

std::uint32_t choose_orientation(const Puzzle& puzzle, const std::array<double, 2>& record_sizes,
                                 std::uint64_t capacity_bytes) {
  const bool is_transposed = record_sizes[1] > record_sizes[0];
  try {
    return choose_prefix(puzzle, is_transposed, capacity_bytes);
  } catch (const RepresentationError&) {
    return choose_prefix(puzzle, !is_transposed, capacity_bytes);
  }
}

}  // namespace

std::uint32_t choose_label_parameters(const Puzzle& puzzle, std::uint64_t capacity_bytes) {
  const std::optional<Lot> lot = describe_lot(puzzle);
  return choose_orientation(
      puzzle, lot ? estimate_record_sizes(*lot, kFullSampleCount) : std::array<double, 2>{},
      capacity_bytes);
}

std::optional<std::uint32_t> propose_label_parameters(const Puzzle& puzzle,
                                                      std::uint64_t capacity_bytes) {
  const std::optional<Lot> lot = describe_lot(puzzle);
  const double product = lot ? multiply_placement_counts(*lot) : 0;
  if (product < kMinPlacementProduct) return std::nullopt;
  const bool is_small = product < kSmallPlacementProduct;
  std::array<double, 2> record_sizes = estimate_record_sizes(*lot, kQuickSampleCount);
  if (!is_small && std::ranges::max(record_sizes) >= kMinQuickRecordSize) {
    record_sizes = estimate_record_sizes(*lot, kFullSampleCount);
  }
  if (std::ranges::max(record_sizes) < (is_small ? kMinSmallLotRecordSize : kMinRecordSize)) {
    return std::nullopt;
  }
  try {
    return choose_prefix(puzzle, record_sizes[1] > record_sizes[0], capacity_bytes);
  } catch (const RepresentationError&) {
    return std::nullopt;
  }
}

}  // namespace neroli::labels
