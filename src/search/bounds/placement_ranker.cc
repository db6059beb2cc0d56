#include "search/bounds/placement_ranker.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <ranges>

#include "base/check.h"
#include "search/bounds/column_kernels.h"
#include "search/keys/key_array.h"

namespace neroli {

double count_combinations(std::size_t element_count, std::size_t chosen_count) {
  if (chosen_count > element_count) return 0;
  double count = 1;
  for (std::size_t index = 0; index < std::min(chosen_count, element_count - chosen_count); ++index)
    count = count * static_cast<double>(element_count - index) / static_cast<double>(index + 1);
  return count;
}

RankSample::RankSample(std::uint32_t rank_count) : rank_count_(rank_count) {
  constexpr std::uint32_t kMaxSampleSize = 128;
  for (KeyWord index = 0; index < std::min(rank_count, kMaxSampleSize); ++index)
    ranks_.push_back(rank_count <= kMaxSampleSize ? index : hash_key({&index, 1}) % rank_count);
}

PlacementRanker::PlacementRanker(std::span<const Section> sections) {
  for (const auto [slot_count, piece_count] : sections) {
    CHECK(piece_count <= kMaxSectionSize, "piece_count={} is too large", piece_count);
    pieces_.insert(pieces_.end(), piece_count,
                   {pieces_.size(), pieces_.size() + piece_count, slot_count});
    term_stride_ = std::max(term_stride_, slot_count);
  }
  terms_.resize(pieces_.size() * term_stride_);
  std::size_t first_index = pieces_.size();
  for (const auto [slot_count, piece_count] : std::views::reverse(sections)) {
    first_index -= piece_count;
    // Pascal's triangle, times the digit's weight. Only terms that no placement has can overflow.
    for (std::size_t index = first_index; index < first_index + piece_count; ++index) {
      std::uint32_t* terms = &terms_[index * term_stride_];
      for (std::size_t slot = 1; slot < slot_count; ++slot) {
        terms[slot] = terms[slot - 1] + (index == first_index
                                             ? placement_count_
                                             : get_term(index - 1, static_cast<Slot>(slot - 1)));
      }
    }
    const double count = placement_count_ * count_combinations(slot_count, piece_count);
    CHECK(count <= UINT32_MAX, "placement_count={} is too large", count);
    placement_count_ = static_cast<std::uint32_t>(count);
  }
}

void PlacementRanker::unrank_placement(std::uint32_t rank, std::span<Slot> slots) const {
  for (std::size_t first = 0; first < pieces_.size(); first = pieces_[first].end_index) {
    auto slot = static_cast<Slot>(pieces_[first].slot_count);
    for (std::size_t index = pieces_[first].end_index; index-- > first;) {
      --slot;
      while (get_term(index, slot) > rank) --slot;
      slots[index] = slot;
      rank -= get_term(index, slot);
    }
  }
}

std::size_t PlacementRanker::move_piece(std::span<Slot> slots, std::size_t piece_index,
                                        Slot slot) const {
  const PieceTerms& section = pieces_[piece_index];
  for (; piece_index > section.first_index && slots[piece_index - 1] > slot; --piece_index)
    slots[piece_index] = slots[piece_index - 1];
  for (; piece_index + 1 < section.end_index && slots[piece_index + 1] < slot; ++piece_index)
    slots[piece_index] = slots[piece_index + 1];
  slots[piece_index] = slot;
  return piece_index;
}

void PlacementRanker::rank_columns(std::span<const BatchColumn<Slot>> slots, std::size_t row_count,
                                   BatchColumn<std::uint32_t>& ranks) const {
  // By piece: the index of its term, as if the pieces of each section were in order.
  std::array<BatchColumn<std::uint16_t>, kMaxSectionSize> term_indices;
  ranks.fill(0);
  for (std::size_t first = 0; first < pieces_.size(); first = pieces_[first].end_index) {
    const auto section_slots = slots.first(pieces_[first].end_index).subspan(first);
    for (std::size_t index = 0; index < section_slots.size(); ++index) {
      std::memcpy(&term_indices[index], &section_slots[index], sizeof(term_indices[index]));
      add_smaller_counts(section_slots, section_slots[index],
                         static_cast<std::uint16_t>(term_stride_), term_indices[index]);
    }
    const std::uint32_t* terms = &terms_[first * term_stride_];
    specialize_word_count(section_slots.size(), [&](auto piece_count) {
      for (std::size_t row = 0; row < row_count; ++row) {
        std::uint32_t rank = ranks[row];
        for (std::size_t index = 0; index < piece_count; ++index)
          rank += terms[term_indices[index][row]];
        ranks[row] = rank;
      }
    });
  }
}

}  // namespace neroli
