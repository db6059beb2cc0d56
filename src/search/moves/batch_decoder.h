#pragma once

#include <array>
#include <cstddef>
#include <memory>
#include <span>
#include <vector>

#include "puzzle/rule_table.h"
#include "search/keys/key.h"

namespace neroli {

class PositionSpace;

// One value per key of a batch.
inline constexpr std::size_t kDecoderBatchSize = 128;
template <typename Value>
using BatchColumn = std::array<Value, kDecoderBatchSize>;

// The parts of a position that a BatchDecoder must provide.
struct DecoderRequest {
  std::vector<bool> is_piece_needed;     // By element of a Position; equal within a class.
  std::vector<CellIndex> tracked_cells;  // Ascending, without walls.
  std::size_t empty_cell_count = 0;      // How many of the empty tracked cells are needed.
};

// Converts arrays of keys to columns of cells. Only one thread may use it at a time.
class BatchDecoder {
 public:
  explicit BatchDecoder(const DecoderRequest& request)
      : anchors_(request.is_piece_needed.size()), empty_cells_(request.empty_cell_count) {}
  virtual ~BatchDecoder() = default;

  // Precondition: `keys` has at most kDecoderBatchSize valid keys.
  virtual void decode_keys(std::span<const KeyWord> keys) = 0;

  // By element of a Position, but identical pieces are in any order.
  [[nodiscard]] std::span<const BatchColumn<CellIndex>> get_anchors() const { return anchors_; }
  // Returns true if they are always in the order of their lanes, and then of their cells.
  [[nodiscard]] virtual bool has_lane_order() const { return false; }
  // The first empty tracked cells, ascending. If there are too few, the others are cell 0.
  [[nodiscard]] std::span<const BatchColumn<CellIndex>> get_empty_cells() const {
    return empty_cells_;
  }

 protected:
  std::vector<BatchColumn<CellIndex>> anchors_;
  std::vector<BatchColumn<CellIndex>> empty_cells_;
};

// Implemented by a PositionSpace that can decode batches faster than with decode_key.
class FastDecoderFactory {
 public:
  virtual ~FastDecoderFactory() = default;
  // Returns null if it has no decoder for `request`.
  [[nodiscard]] virtual std::unique_ptr<BatchDecoder> create_fast_decoder(
      const DecoderRequest& request) const = 0;
};

// `space` and `rules` must outlive the result.
std::unique_ptr<BatchDecoder> create_batch_decoder(const PositionSpace& space,
                                                   const RuleTable& rules,
                                                   const DecoderRequest& request);

}  // namespace neroli
