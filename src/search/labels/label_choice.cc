#include "search/labels/label_choice.h"

#include <algorithm>
#include <array>
#include <bit>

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

// Returns an upper bound of the number of positions.
double multiply_placement_counts(const Lot& lot) {
  double product = 1;
  for (const auto* lanes : {&lot.rows, &lot.columns}) {
    for (const LaneCars& cars : *lanes) product *= static_cast<double>(count_placements(cars));
  }
  return product;
}

std::uint32_t choose_prefix(const Puzzle& puzzle, bool is_transposed) {
  const LabelLayout layout(puzzle, {is_transposed, 0});
  int row_bit_count = 0;
  for (const KeyedLane& row : layout.rows) row_bit_count += std::popcount(row.key_mask);
  // Fewer bits leave too few buckets for the threads; more enlarge the share of the dictionaries.
  return LabelParameters{is_transposed, row_bit_count * kPrefixPercent / 100}.encode_bits();
}

std::uint32_t choose_orientation(const Puzzle& puzzle, const std::array<double, 2>& record_sizes) {
  const bool is_transposed = record_sizes[1] > record_sizes[0];
  try {
    return choose_prefix(puzzle, is_transposed);
  } catch (const RepresentationError&) {
    return choose_prefix(puzzle, !is_transposed);
  }
}

}  // namespace

std::uint32_t choose_label_parameters(const Puzzle& puzzle) {
  const std::optional<Lot> lot = describe_lot(puzzle);
  return choose_orientation(
      puzzle, lot ? estimate_record_sizes(*lot, kFullSampleCount) : std::array<double, 2>{});
}

std::optional<std::uint32_t> propose_label_parameters(const Puzzle& puzzle) {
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
    return choose_prefix(puzzle, record_sizes[1] > record_sizes[0]);
  } catch (const RepresentationError&) {
    return std::nullopt;
  }
}

}  // namespace neroli::labels
