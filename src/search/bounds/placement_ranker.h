#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "search/bounds/abstract_board.h"
#include "search/moves/batch_decoder.h"

namespace neroli {

// Returns the binomial coefficient, rounded if it exceeds 2^53.
double count_combinations(std::size_t element_count, std::size_t chosen_count);

// Pieces that share `slot_count` slots, and are not told apart.
struct Section {
  std::size_t slot_count = 0;
  std::size_t piece_count = 0;
};

// The most pieces of one Section.
inline constexpr std::size_t kMaxSectionSize = 31;

// Numbers the placements of some sections densely. A placement is a list of slots, section by
// section, ascending within each. Its rank has one digit per section, the last one least
// significant, which is the colexicographic rank of that section's slots.
class PlacementRanker {
 public:
  // Precondition: there are fewer than 2^32 placements.
  explicit PlacementRanker(std::span<const Section> sections);

  [[nodiscard]] std::uint32_t get_placement_count() const { return placement_count_; }
  [[nodiscard]] std::size_t get_piece_count() const { return pieces_.size(); }

  [[nodiscard]] std::uint32_t rank_placement(std::span<const Slot> slots) const {
    std::uint32_t rank = 0;
    for (std::size_t index = 0; index < slots.size(); ++index)
      rank += get_term(index, slots[index]);
    return rank;
  }
  void unrank_placement(std::uint32_t rank, std::span<Slot> slots) const;

  // Gives a piece a slot that is free in its section, and restores the order. Returns the piece's
  // new index.
  std::size_t move_piece(std::span<Slot> slots, std::size_t piece_index, Slot slot) const;

  // Ranks the first `row_count` rows. The slots of a section may be in any order.
  void rank_columns(std::span<const BatchColumn<Slot>> slots, std::size_t row_count,
                    BatchColumn<std::uint32_t>& ranks) const;

 private:
  struct PieceTerms {
    std::size_t first_index = 0;  // Of the section's pieces.
    std::size_t end_index = 0;
    std::size_t slot_count = 0;
  };

  // A placement's rank is the sum of one term per piece.
  [[nodiscard]] std::uint32_t get_term(std::size_t piece_index, Slot slot) const {
    return terms_[(piece_index * term_stride_) + slot];
  }

  std::vector<PieceTerms> pieces_;
  std::size_t term_stride_ = 0;
  std::vector<std::uint32_t> terms_;
  std::uint32_t placement_count_ = 1;
};

// A fixed sample of the ranks below a count, from which the size of a graph is estimated.
class RankSample {
 public:
  explicit RankSample(std::uint32_t rank_count);

  [[nodiscard]] const std::vector<std::uint32_t>& get_ranks() const { return ranks_; }
  // Scales a sum over the sample to all ranks, with a margin for its error.
  [[nodiscard]] std::uint64_t extrapolate_count(std::uint64_t sum) const {
    return (sum + (sum / 5) + 8) * rank_count_ / ranks_.size();
  }

 private:
  std::uint32_t rank_count_;
  std::vector<std::uint32_t> ranks_;
};

}  // namespace neroli
