#include "search/bounds/arrangement_ranker.h"

#include <algorithm>
#include <array>
#include <numeric>

#include "search/bounds/column_kernels.h"

namespace neroli {

double count_arrangements(const Pattern& pattern) {
  double count = 1;
  for (const PatternSection& section : pattern.sections) {
    std::size_t piece_count = 0;
    for (const PatternClass& pattern_class : section.classes) {
      piece_count += pattern_class.piece_count;
      count *= count_combinations(piece_count, pattern_class.piece_count);
    }
  }
  return count;
}

ArrangementRanker::ArrangementRanker(const Pattern& pattern) {
  std::size_t index = 0;
  for (const PatternSection& section : pattern.sections) {
    const std::size_t section_end_index = index + section.count_pieces();
    std::vector<ClassTerms>& classes = sections_.emplace_back();
    for (const PatternClass& pattern_class : section.classes) {
      const std::size_t count = pattern_class.piece_count;
      const std::size_t later_count = section_end_index - index - count;
      std::vector<ArrangementRank> terms(count * kTermStride);
      for (std::size_t same = 0; same < count; ++same) {
        for (std::size_t total = same; total <= same + later_count; ++total) {
          terms[(same * kTermStride) + total] = static_cast<ArrangementRank>(
              static_cast<double>(arrangement_count_) * count_combinations(total, same + 1));
        }
      }
      classes.push_back({index, index + count, section_end_index, std::move(terms)});
      arrangement_count_ *=
          static_cast<std::size_t>(count_combinations(count + later_count, count));
      index += count;
    }
  }
}

std::vector<Arrangement> ArrangementRanker::list_arrangements() const {
  Arrangement arrangement;
  for (const std::vector<ClassTerms>& classes : sections_) {
    for (std::size_t index = 0; index < classes.size(); ++index)
      arrangement.resize(classes[index].end_index, static_cast<std::uint8_t>(index));
  }
  const auto advance_section = [&](const std::vector<ClassTerms>& classes) {
    const std::span labels = std::span(arrangement).first(classes.back().end_index);
    return std::ranges::next_permutation(labels.subspan(classes.front().first_index)).found;
  };
  std::vector<Arrangement> arrangements(arrangement_count_);
  do {
    arrangements[rank_arrangement(arrangement)] = arrangement;
  } while (std::ranges::any_of(sections_, advance_section));
  return arrangements;
}

ArrangementRank ArrangementRanker::rank_arrangement(const Arrangement& arrangement) const {
  ArrangementRank rank = 0;
  for (const std::vector<ClassTerms>& classes : sections_) {
    std::array<std::uint8_t, kMaxSectionSize> counts{};
    for (auto index = classes.front().first_index; index < classes.back().end_index; ++index) {
      const std::uint8_t label = arrangement[index];
      const int total = std::reduce(&counts[label], counts.data() + classes.size(), 0);
      rank += classes[label].terms[(counts[label]++ * kTermStride) + total];
    }
  }
  return rank;
}

void ArrangementRanker::rank_columns(std::span<const BatchColumn<Slot>> slots,
                                     std::size_t row_count,
                                     BatchColumn<ArrangementRank>& ranks) const {
  ranks.fill(0);
  for (const std::vector<ClassTerms>& classes : sections_) {
    // The digit of a section's last class is always 0.
    for (const ClassTerms& terms : std::span(classes).first(classes.size() - 1)) {
      const auto own_slots = slots.first(terms.end_index).subspan(terms.first_index);
      const auto later_slots = slots.first(terms.section_end_index).subspan(terms.end_index);
      // The terms of a single piece are multiples of the digit's weight.
      if (own_slots.size() == 1) {
        add_smaller_counts(later_slots, own_slots[0], terms.terms[1], ranks);
        continue;
      }
      for (const BatchColumn<Slot>& column : own_slots) {
        BatchColumn<std::uint16_t> term_indices{};
        add_smaller_counts(own_slots, column, kTermStride + 1, term_indices);
        add_smaller_counts(later_slots, column, 1, term_indices);
        for (std::size_t row = 0; row < row_count; ++row)
          ranks[row] += terms.terms[term_indices[row]];
      }
    }
  }
}

}  // namespace neroli
