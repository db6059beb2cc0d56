#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "search/bounds/pattern.h"

namespace neroli {

// An arrangement gives each piece of a placement its class, as an index in its PatternSection.
using Arrangement = std::vector<std::uint8_t>;
using ArrangementRank = std::uint16_t;
inline constexpr std::size_t kMaxArrangementCount = 65535;

double count_arrangements(const Pattern& pattern);

// Numbers the arrangements of a pattern densely. A rank has one digit per class: the
// colexicographic rank of its pieces among those of it and the later classes of its section.
class ArrangementRanker {
 public:
  // Precondition: the pattern has at most kMaxArrangementCount arrangements.
  explicit ArrangementRanker(const Pattern& pattern);

  [[nodiscard]] std::size_t get_arrangement_count() const { return arrangement_count_; }

  // Returns all arrangements, by rank.
  [[nodiscard]] std::vector<Arrangement> list_arrangements() const;
  [[nodiscard]] ArrangementRank rank_arrangement(const Arrangement& arrangement) const;

  // Ranks the first `row_count` rows. `slots` has one column per piece, class by class.
  void rank_columns(std::span<const BatchColumn<Slot>> slots, std::size_t row_count,
                    BatchColumn<ArrangementRank>& ranks) const;

 private:
  // The indices are those of pieces that are listed class by class.
  struct ClassTerms {
    std::size_t first_index = 0;
    std::size_t end_index = 0;
    std::size_t section_end_index = 0;
    // A piece's term is element kTermStride * s + t, if s pieces of its class precede it, and t of
    // its class and the later ones.
    std::vector<ArrangementRank> terms;
  };
  static constexpr Slot kTermStride = kMaxSectionSize + 1;

  std::vector<std::vector<ClassTerms>> sections_;
  std::size_t arrangement_count_ = 1;
};

}  // namespace neroli
