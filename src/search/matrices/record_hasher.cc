#include "search/matrices/record_hasher.h"

#include <algorithm>
#include <bit>

namespace neroli {

void RecordHasher::hash_record(MatrixIndex matrix, const PanelRecord& record,
                               ComponentHasher& hasher) {
  const ComponentHashFunction& function = hasher.get_function();
  const std::size_t term_count = function.get_term_count();
  const MatrixBand band = plan_.find_band(matrix / kMatricesPerBand);
  const MatrixLayout layout = band.get_layout();
  for (const Side side : kSides) {
    flags_[side].assign(layout.pitches[side], 0);
    terms_[side].resize(std::max(terms_[side].size(), layout.pitches[side] * term_count));
  }
  const auto get_terms = [&](Side side, std::uint32_t line) {
    const HashTerms terms(&terms_[side][line * term_count], term_count);
    if (std::exchange(flags_[side][line], 1) != 0) return terms.data();
    const std::uint32_t parity = get_side_parity(matrix, side);
    word_.clear();
    plan_.graph.append_path(band.node, side, parity, band.strips[side].first_ranks[parity] + line,
                            word_);
    std::ranges::fill(terms, 0);
    for (const ItemIndex index : word_) {
      const Item& item = plan_.board.get_item(index);
      if (plan_.board.is_piece(item)) function.add_piece(item.class_index, item.anchor, terms);
    }
    return terms.data();
  };
  const Side other_side = get_other_side(layout.stored_side);
  const std::uint32_t* words = record.words.data();
  for (const std::uint32_t& header : record.headers) {
    const PanelRecord panel{{&header, 1},
                            {words, static_cast<std::size_t>(std::popcount(header % kHeaderUnit))}};
    words += panel.words.size();
    const std::array<std::uint32_t, 2> lines = layout.locate_stored_panel(header / kHeaderUnit);
    other_terms_.clear();
    panel.visit_words([&](std::uint32_t first_address, std::uint32_t word) {
      for (; word != 0; word &= word - 1) {
        other_terms_.push_back(get_terms(
            other_side, lines[1] + (first_address % kPanelBitCount) + std::countr_zero(word)));
      }
    });
    hasher.add_positions(get_terms(layout.stored_side, lines[0]), other_terms_);
  }
}

}  // namespace neroli
