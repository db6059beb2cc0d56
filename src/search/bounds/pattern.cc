#include "search/bounds/pattern.h"

namespace neroli {

std::size_t PatternSection::count_pieces() const {
  std::size_t count = 0;
  for (const PatternClass& pattern_class : classes) count += pattern_class.piece_count;
  return count;
}

std::vector<std::size_t> Pattern::list_piece_kinds() const {
  std::vector<std::size_t> kinds;
  for (const PatternSection& section : sections)
    kinds.insert(kinds.end(), section.count_pieces(), section.kind_index);
  return kinds;
}

std::vector<Section> Pattern::list_sections(const AbstractBoard& board) const {
  std::vector<Section> result;
  for (const PatternSection& section : sections)
    result.push_back({board.kinds[section.kind_index].anchors.size(), section.count_pieces()});
  return result;
}

PatternClass create_pattern_class(const AbstractBoard& board, std::span<const Goal> goals,
                                  std::size_t class_index) {
  PatternClass pattern_class{board.count_pieces(class_index), {}};
  for (const Goal& goal : goals) {
    auto& anchor_lists = pattern_class.goal_anchors.emplace_back();
    for (const GoalPlacement& placement : goal.placements) {
      if (placement.class_index == class_index)
        anchor_lists.emplace_back(placement.anchors.begin(), placement.anchors.end());
    }
  }
  return pattern_class;
}

}  // namespace neroli
