#include "search/moves/batch_decoder.h"

#include <algorithm>

#include "search/moves/position_space.h"

namespace neroli {
namespace {

// Suits every encoding, and decodes one key at a time.
class ScalarDecoder final : public BatchDecoder {
 public:
  ScalarDecoder(const PositionSpace& space, const RuleTable& rules, const DecoderRequest& request)
      : BatchDecoder(request),
        space_(space),
        rules_(rules),
        tracked_cells_(request.tracked_cells),
        is_covered_(rules.get_cell_count()) {}

  void decode_keys(std::span<const KeyWord> keys) override {
    const std::size_t word_count = space_.get_key_word_count();
    for (std::size_t row = 0; row * word_count < keys.size(); ++row) {
      const Position position = space_.decode_key(keys.subspan(row * word_count, word_count));
      for (std::size_t index = 0; index < position.size(); ++index)
        anchors_[index][row] = position[index];
      if (!empty_cells_.empty()) find_empty_cells(position, row);
    }
  }

 private:
  void find_empty_cells(const Position& position, std::size_t row) {
    std::ranges::fill(is_covered_, 0);
    for (std::size_t index = 0; index < position.size(); ++index) {
      for (const int offset : rules_.get_cell_offsets(rules_.get_piece_classes()[index]))
        is_covered_[position[index] + offset] = 1;
    }
    auto cell = tracked_cells_.begin();
    for (BatchColumn<CellIndex>& column : empty_cells_) {
      while (cell != tracked_cells_.end() && is_covered_[*cell] != 0) ++cell;
      column[row] = cell == tracked_cells_.end() ? 0 : *cell++;
    }
  }

  const PositionSpace& space_;
  const RuleTable& rules_;
  std::vector<CellIndex> tracked_cells_;
  std::vector<std::uint8_t> is_covered_;
};

}  // namespace

std::unique_ptr<BatchDecoder> create_batch_decoder(const PositionSpace& space,
                                                   const RuleTable& rules,
                                                   const DecoderRequest& request) {
  if (const auto* factory = dynamic_cast<const FastDecoderFactory*>(&space)) {
    if (auto decoder = factory->create_fast_decoder(request)) return decoder;
  }
  return std::make_unique<ScalarDecoder>(space, rules, request);
}

}  // namespace neroli
