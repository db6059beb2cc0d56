#include "search/moves/lane/lane_batch_decoder.h"

#include <array>
#include <vector>

namespace neroli {
namespace {

class LaneBatchDecoder final : public BatchDecoder {
 public:
  LaneBatchDecoder(const LaneLayout& layout, const DecoderRequest& request)
      : BatchDecoder(request), layout_(layout), is_piece_needed_(request.is_piece_needed) {}

  [[nodiscard]] bool has_lane_order() const override { return true; }

  void decode_keys(std::span<const KeyWord> keys) override {
    const std::size_t word_count = layout_.key_word_count;
    const std::size_t row_count = keys.size() / word_count;
    words_.assign(keys.begin(), keys.end());
    for (std::size_t row = 0; word_count > 1 && row < row_count; ++row)
      layout_.prefix_hash.toggle_hash(std::span(words_).subspan(row * word_count, word_count));
    for (std::size_t index = 0; index < anchors_.size(); ++index) {
      if (!is_piece_needed_[index]) continue;
      const auto [group_index, piece_index] = layout_.pieces_by_lane[index];
      const LaneGroup& group = layout_.groups[group_index];
      const KeyField field = group.field;
      const std::array<CellIndex, kMaxStateCount> state_anchors = group.pieces[piece_index].anchors;
      const KeyWord* const words = words_.data() + field.word_index;
      BatchColumn<CellIndex>& column = anchors_[index];
#pragma GCC unroll 4
      for (std::size_t row = 0; row < row_count; ++row)
        column[row] = state_anchors[(words[row * word_count] >> field.shift) & field.value_mask];
    }
  }

 private:
  const LaneLayout& layout_;
  std::vector<bool> is_piece_needed_;
  std::vector<KeyWord> words_;  // The keys without their prefix hash.
};

}  // namespace

std::unique_ptr<BatchDecoder> create_decoder(const LaneLayout& layout,
                                             const DecoderRequest& request) {
  if (request.empty_cell_count > 0) return nullptr;
  return std::make_unique<LaneBatchDecoder>(layout, request);
}

}  // namespace neroli
