#include "puzzle/component_hash.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <algorithm>
#include <array>
#include <functional>
#include <map>
#include <utility>

#include "puzzle/position.h"
#include "puzzle/rule_keys.h"

// A set is hashed as the sum of its elements' hashes, which is independent of their order.

namespace neroli {
namespace {

constexpr unsigned kSymmetryCount = 8;

// The sums of one orientation. The last two are 0 unless its goals are ambiguous.
enum SumIndex : std::uint8_t {
  kPositionSum,
  kLeastHashComplement,
  kGoalBindingSum,  // Of the positions that have that hash.
  kSumsPerOrientation
};

void add_goal_binding(std::uint64_t* sums, std::uint64_t hash_complement, std::uint64_t binding) {
  if (hash_complement < sums[kLeastHashComplement]) return;
  if (hash_complement > sums[kLeastHashComplement]) sums[kGoalBindingSum] = 0;
  sums[kLeastHashComplement] = hash_complement;
  sums[kGoalBindingSum] += binding;
}

template <typename... Values>
std::uint64_t hash_values(Values... values) {
  const std::array words{static_cast<std::uint64_t>(values)...};
  return XXH3_64bits(words.data(), sizeof(words));
}

// Hashes the parts of a puzzle after one symmetry of the rectangle: bit 0 reverses the columns,
// bit 1 reverses the rows, and bit 2 then transposes the board.
class OrientedPuzzle {
 public:
  OrientedPuzzle(const Puzzle& puzzle, unsigned symmetry) : puzzle_(puzzle) {
    const bool is_transposed = (symmetry & 4U) != 0;
    for (int row = 0; row < puzzle.row_count; ++row) {
      for (int column = 0; column < puzzle.column_count; ++column) {
        const int x = (symmetry & 1U) != 0 ? puzzle.column_count - 1 - column : column;
        const int y = (symmetry & 2U) != 0 ? puzzle.row_count - 1 - row : row;
        cell_hashes_.push_back(is_transposed ? hash_values(x, y) : hash_values(y, x));
      }
    }
    for (const PieceClass& piece_class : puzzle.classes) {
      class_hashes_.push_back(hash_class_rules(piece_class, is_transposed));
    }
    add_goal_roles();
  }

  [[nodiscard]] std::uint64_t hash_rules() const {
    std::uint64_t sum = 0;
    for (const std::uint64_t class_hash : class_hashes_) sum += hash_values(class_hash);
    for (const Goal& goal : puzzle_.goals) sum += hash_goal(goal);
    sum += hash_thin_walls();
    return puzzle_.can_carry ? hash_values(sum) : sum;
  }

  [[nodiscard]] std::vector<std::uint64_t> list_anchor_hashes(std::size_t class_index) const {
    std::vector<std::uint64_t> hashes(cell_hashes_.size());
    for (std::size_t anchor = 0; anchor < hashes.size(); ++anchor) {
      hashes[anchor] = hash_placement({class_index, {static_cast<CellIndex>(anchor)}});
    }
    return hashes;
  }

  // Returns no goal if the hashes of the classes that the goals name are distinct.
  [[nodiscard]] std::vector<ComponentHashFunction::IndexedGoal> list_ambiguous_goals() const {
    std::vector<ComponentHashFunction::IndexedGoal> goals;
    std::map<std::uint64_t, std::size_t> class_indices_by_hash;
    bool is_ambiguous = false;
    for (const Goal& goal : puzzle_.goals) {
      goals.push_back({.hash = hash_goal(goal), .placement_hashes = {}});
      for (const GoalPlacement& placement : goal.placements) {
        const std::size_t index = placement.class_index;
        goals.back().placement_hashes.emplace_back(index, hash_placement(placement));
        is_ambiguous |=
            class_indices_by_hash.emplace(class_hashes_[index], index).first->second != index;
      }
    }
    if (!is_ambiguous) goals.clear();
    return goals;
  }

 private:
  [[nodiscard]] std::uint64_t hash_cells(const std::vector<CellIndex>& cells) const {
    std::uint64_t sum = 0;
    for (const CellIndex cell : cells) sum += cell_hashes_[cell];
    return hash_values(sum);
  }

  // A thin wall is the pair of cells that it separates. Returns 0 if there is none.
  [[nodiscard]] std::uint64_t hash_thin_walls() const {
    std::uint64_t sum = 0;
    for (std::size_t cell = 0; cell < puzzle_.thin_walls.size(); ++cell) {
      if ((puzzle_.thin_walls[cell] & kRightThinWall) != 0)
        sum += hash_values(cell_hashes_[cell] + cell_hashes_[cell + 1]);
      if ((puzzle_.thin_walls[cell] & kBottomThinWall) != 0)
        sum += hash_values(cell_hashes_[cell] + cell_hashes_[cell + puzzle_.column_count]);
    }
    return sum;
  }

  // The set of a piece's legal placements stands for its shape, its mask and the terrain. One that
  // the piece can only pass has another hash.
  [[nodiscard]] std::uint64_t hash_class_rules(const PieceClass& piece_class,
                                               bool is_transposed) const {
    const auto is_allowed = [&](CellIndex cell) { return piece_class.is_cell_allowed[cell]; };
    std::uint64_t sum = 0;
    for (std::size_t anchor = 0; anchor < cell_hashes_.size(); ++anchor) {
      const auto cells = find_covered_cells(puzzle_, piece_class, static_cast<CellIndex>(anchor));
      if (!cells || !std::ranges::all_of(*cells, is_allowed)) continue;
      const std::uint64_t hash = hash_cells(*cells);
      sum += can_rest_on(puzzle_, piece_class, anchor) ? hash : hash_values(hash);
    }
    std::pair axes(piece_class.moves_horizontally, piece_class.moves_vertically);
    if (is_transposed) std::swap(axes.first, axes.second);
    return hash_values(sum, axes.first, axes.second, piece_class.pieces.size());
  }

  [[nodiscard]] std::uint64_t hash_placement(const GoalPlacement& placement) const {
    std::uint64_t sum = 0;
    for (const CellIndex anchor : placement.anchors) {
      const auto cells =
          find_covered_cells(puzzle_, puzzle_.classes[placement.class_index], anchor);
      if (cells) sum += hash_cells(*cells);
    }
    return hash_values(class_hashes_[placement.class_index], sum);
  }

  [[nodiscard]] std::uint64_t hash_goal(const Goal& goal) const {
    std::uint64_t sum = 0;
    for (const GoalPlacement& placement : goal.placements) sum += hash_placement(placement);
    return hash_values(sum, hash_cells(goal.empty_cells));
  }

  // Distinguishes classes that have the same rules by the placements that the goals give them.
  void add_goal_roles() {
    std::vector<std::uint64_t> refined_hashes = class_hashes_;
    for (const Goal& goal : puzzle_.goals) {
      const std::uint64_t goal_hash = hash_goal(goal);
      for (const GoalPlacement& placement : goal.placements) {
        refined_hashes[placement.class_index] += hash_values(goal_hash, hash_placement(placement));
      }
    }
    class_hashes_ = std::move(refined_hashes);
  }

  const Puzzle& puzzle_;
  std::vector<std::uint64_t> cell_hashes_;
  std::vector<std::uint64_t> class_hashes_;
};

// Hashes the goals with each class identified by its cells in one position, which `class_sums`
// hash.
std::uint64_t hash_goal_binding(const std::vector<ComponentHashFunction::IndexedGoal>& goals,
                                const std::uint64_t* class_sums) {
  std::uint64_t sum = 0;
  for (const ComponentHashFunction::IndexedGoal& goal : goals) {
    std::uint64_t goal_sum = 0;
    for (const auto& [class_index, placement_hash] : goal.placement_hashes) {
      goal_sum += hash_values(class_sums[class_index], placement_hash);
    }
    sum += hash_values(goal.hash, goal_sum);
  }
  return hash_values(sum);
}

}  // namespace

ComponentHashFunction::ComponentHashFunction(const Puzzle& puzzle) {
  std::vector<OrientedPuzzle> images;
  std::vector<std::uint64_t> rules_hashes;
  for (unsigned symmetry = 0; symmetry < kSymmetryCount; ++symmetry)
    rules_hashes.push_back(images.emplace_back(puzzle, symmetry).hash_rules());
  rules_hash_ = std::ranges::min(rules_hashes);
  bool has_ambiguous_goals = false;
  for (unsigned symmetry = 0; symmetry < kSymmetryCount; ++symmetry) {
    if (rules_hashes[symmetry] != rules_hash_) continue;
    Orientation& orientation = orientations_.emplace_back();
    orientation.goals = images[symmetry].list_ambiguous_goals();
    has_ambiguous_goals |= !orientation.goals.empty();
    for (std::size_t class_index = 0; class_index < puzzle.classes.size(); ++class_index)
      orientation.anchor_hashes.push_back(images[symmetry].list_anchor_hashes(class_index));
  }
  for (std::size_t class_index = 0; class_index < puzzle.classes.size(); ++class_index) {
    const std::size_t piece_count = puzzle.classes[class_index].pieces.size();
    piece_classes_.insert(piece_classes_.end(), piece_count, class_index);
    const bool needs_term = piece_count > 1 || has_ambiguous_goals;
    term_indices_.push_back(needs_term ? terms_per_orientation_++ : 0);
    if (needs_term) continue;
    for (Orientation& orientation : orientations_) {
      for (std::uint64_t& hash : orientation.anchor_hashes[class_index]) hash = hash_values(hash);
    }
  }
}

std::uint64_t ComponentHashFunction::compute_hash(std::span<const std::uint64_t> sums) const {
  std::uint64_t least_sum = ~std::uint64_t{0};
  for (; !sums.empty(); sums = sums.subspan(kSumsPerOrientation))
    least_sum = std::min(least_sum, sums[kPositionSum] + sums[kGoalBindingSum]);
  return hash_values(rules_hash_, least_sum);
}

void ComponentHasher::add_position(const Position& position) {
  const std::size_t term_count = function_.get_term_count();
  position_terms_.assign(2 * term_count, 0);
  for (std::size_t index = 0; index < position.size(); ++index)
    function_.add_piece(function_.piece_classes_[index], position[index], position_terms_);
  add_positions(position_terms_.data(), std::array{&std::as_const(position_terms_)[term_count]});
}

void ComponentHasher::add_positions(const std::uint64_t* shared_terms,
                                    std::span<const std::uint64_t* const> other_terms) {
  if (other_terms.empty()) return;
  const std::size_t term_count = function_.terms_per_orientation_;
  sums_.resize(function_.orientations_.size() * kSumsPerOrientation);
  std::uint64_t* sums = sums_.data();
  std::size_t first_term = 0;
  for (const ComponentHashFunction::Orientation& orientation : function_.orientations_) {
    const std::uint64_t* const shared = shared_terms + first_term;
    std::uint64_t hash_sum = 0;
    for (const std::uint64_t* terms : other_terms) {
      terms += first_term;
      std::uint64_t position_sum = shared[0] + terms[0];
      for (std::size_t index = 1; index < term_count; ++index)
        position_sum += hash_values(shared[index] + terms[index]);
      const std::uint64_t hash = hash_values(position_sum);
      hash_sum += hash;
      if (orientation.goals.empty() || ~hash < sums[kLeastHashComplement]) continue;
      std::vector<std::uint64_t> class_sums(term_count - 1);
      std::transform(terms + 1, terms + term_count, shared + 1, class_sums.begin(), std::plus());
      add_goal_binding(sums, ~hash, hash_goal_binding(orientation.goals, class_sums.data()));
    }
    sums[kPositionSum] += hash_sum;
    sums += kSumsPerOrientation;
    first_term += term_count;
  }
}

void merge_component_sums(std::span<std::uint64_t> sums,
                          std::span<const std::uint64_t> other_sums) {
  for (std::size_t first = 0; first < std::min(sums.size(), other_sums.size());
       first += kSumsPerOrientation) {
    const std::uint64_t* const other = &other_sums[first];
    sums[first + kPositionSum] += other[kPositionSum];
    add_goal_binding(&sums[first], other[kLeastHashComplement], other[kGoalBindingSum]);
  }
}

}  // namespace neroli
