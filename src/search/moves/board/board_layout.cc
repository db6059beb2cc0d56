#include "search/moves/board/board_layout.h"

#include <algorithm>
#include <bit>
#include <functional>
#include <numeric>
#include <optional>
#include <tuple>
#include <utility>

#include "search/moves/pair_reachability.h"

namespace neroli {
namespace {

constexpr std::size_t kMaxOneWordCellCount = 64;
constexpr std::size_t kMaxBitboardCellCount = 128;

enum class LayoutVariant : std::uint8_t { kBitboard, kBitboardWithClassPerRegion, kBitSliced };

constexpr std::array<CellOffset, 4> kSteps{{{0, 1}, {0, -1}, {1, 0}, {-1, 0}}};

CellOffset add_offsets(CellOffset left, CellOffset right) {
  return {left.row + right.row, left.column + right.column};
}

bool can_move(const PieceClass& piece_class, CellOffset step) {
  return step.row == 0 ? piece_class.moves_horizontally : piece_class.moves_vertically;
}

// Precondition: `shape` is ascending.
bool has_gaps(const std::vector<CellOffset>& shape) {
  return std::ranges::any_of(shape, [&](CellOffset cell) {
    return std::ranges::any_of(kSteps, [&](CellOffset step) {
      const CellOffset next = add_offsets(cell, step);
      return !std::ranges::binary_search(shape, next) &&
             std::ranges::binary_search(shape, add_offsets(next, step));
    });
  });
}

// Returns a small set T with `offsets` = T | (T + distance), or nothing if there is none.
std::optional<std::vector<int>> halve_offsets(const std::vector<int>& offsets, int distance) {
  std::vector<int> half;
  for (const int offset : offsets) {
    if (std::ranges::binary_search(half, offset - distance)) continue;
    if (std::ranges::binary_search(offsets, offset + distance)) {
      half.push_back(offset);
    } else if (std::ranges::binary_search(offsets, offset - distance)) {
      half.insert(std::ranges::lower_bound(half, offset - distance), offset - distance);
    } else {
      return std::nullopt;
    }
  }
  return half;
}

// Precondition: `offsets` is ascending.
OffsetSet factor_offsets(const std::vector<int>& offsets) {
  OffsetSet set{.offsets = offsets, .doublings = {}, .base_steps = {}};
  std::vector<int> bases = offsets;
  // A doubling costs one shift, so it has to remove at least two bases.
  while (bases.size() >= 4) {
    std::vector<int> best_half;
    int best_distance = 0;
    for (int distance = 1; distance < 64; ++distance) {
      auto half = halve_offsets(bases, distance);
      if (half && half->size() < (best_distance == 0 ? bases.size() - 1 : best_half.size())) {
        best_half = std::move(*half);
        best_distance = distance;
      }
    }
    if (best_distance == 0) break;
    bases = std::move(best_half);
    set.doublings.push_back(best_distance);
  }
  std::uint64_t offset = 0;
  for (const std::uint64_t base : bases) {
    if (base > 0) set.base_steps.push_back(base - offset);
    offset = base;
  }
  return set;
}

// Identical pieces that share anchors with each other but with no further one, and those anchors.
struct Region {
  std::vector<CellOffset> anchors;  // Ascending.
  std::size_t piece_count = 0;
};

// Returns the regions of each class.
std::vector<std::vector<Region>> find_regions(const Puzzle& puzzle,
                                              const std::vector<BoardMask>& anchors) {
  auto piece_anchors = anchors.begin();
  std::vector<std::vector<Region>> regions;
  for (const PieceClass& piece_class : puzzle.classes) {
    std::vector<std::pair<BoardMask, std::size_t>> groups;
    for (std::size_t index = 0; index < piece_class.pieces.size(); ++index) {
      std::pair<BoardMask, std::size_t> merged{*piece_anchors++, 1};
      std::erase_if(groups, [&](const auto& group) {
        if ((group.first & merged.first).none()) return false;
        merged = {merged.first | group.first, merged.second + group.second};
        return true;
      });
      groups.push_back(merged);
    }
    regions.emplace_back();
    for (const auto& [mask, piece_count] : groups) {
      Region& region = regions.back().emplace_back(Region{{}, piece_count});
      for (int cell = 0; cell < std::ssize(puzzle.terrain); ++cell) {
        if (mask[cell])
          region.anchors.push_back({cell / puzzle.column_count, cell % puzzle.column_count});
      }
    }
  }
  return regions;
}

Region join_regions(const std::vector<Region>& regions) {
  Region joined;
  for (const Region& region : regions) {
    joined.anchors.insert(joined.anchors.end(), region.anchors.begin(), region.anchors.end());
    joined.piece_count += region.piece_count;
  }
  std::ranges::sort(joined.anchors);
  return joined;
}

class BoardPlanner {
 public:
  BoardPlanner(const Puzzle& puzzle, const RuleTable& rules, const std::vector<BoardMask>& anchors,
               std::span<const Goal> goal_conditions, int word_bit_limit)
      : puzzle_(puzzle),
        goal_conditions_(goal_conditions),
        rules_(rules),
        word_bit_limit_(word_bit_limit),
        regions_(find_regions(puzzle, anchors)) {
    layout_.piece_anchors = anchors;
    layout_.metric = puzzle.metric;
    layout_.has_groups = rules.uses_rule(kGroupRules);
    crop_board();
  }

  [[nodiscard]] std::size_t get_cell_count() const { return layout_.cell_by_bit.size(); }

  // The bitboard generator shifts by fewer than 64 cells.
  [[nodiscard]] bool fits_two_word_boards() const {
    return get_cell_count() <= kMaxBitboardCellCount &&
           std::ranges::all_of(puzzle_.classes, [&](const PieceClass& piece_class) {
             return get_bit_distance(piece_class.shape.back()) + layout_.row_stride < 64;
           });
  }

  BoardLayout plan_layout(LayoutVariant variant) && {
    layout_.is_bit_sliced = variant == LayoutVariant::kBitSliced;
    for (std::size_t index = 0; index < regions_.size(); ++index) {
      const PieceClass& piece_class = puzzle_.classes[index];
      identical_pieces_.push_back({layout_.piece_count, piece_class.pieces.size()});
      if (variant == LayoutVariant::kBitboard) regions_[index] = {join_regions(regions_[index])};
      for (const Region& region : regions_[index]) add_class(index, region);
    }
    // With one empty cell, the only step that can follow a step of the same piece is its reverse.
    if (layout_.count_empty_cells() == 1 && !layout_.has_groups) layout_.metric = Metric::kStep;
    order_classes();
    assign_key_fields(layout_, word_bit_limit_);
    if (!layout_.is_bit_sliced) {
      merge_distinct_pieces();
      for (BoardClass& board_class : layout_.classes) {
        if (get_cell_count() <= kMaxOneWordCellCount)
          plan_bit_planes(board_class, layout_.row_stride);
      }
    }
    for (const Goal& goal : goal_conditions_) add_goal(goal);
    return std::move(layout_);
  }

 private:
  [[nodiscard]] int get_cell_index(CellOffset cell) const {
    return (cell.row * puzzle_.column_count) + cell.column;
  }
  [[nodiscard]] int get_bit_distance(CellOffset offset) const {
    return (offset.row * layout_.row_stride) + offset.column;
  }
  [[nodiscard]] int get_bit(CellOffset cell) const {
    return layout_.bit_by_cell[get_cell_index(cell)];
  }

  // Numbers the cells of the smallest rectangle that contains every cell that a piece can cover.
  void crop_board() {
    CellOffset first{puzzle_.row_count, puzzle_.column_count};
    CellOffset last{-1, -1};
    for (std::size_t index = 0; index < regions_.size(); ++index) {
      for (const CellOffset anchor : join_regions(regions_[index]).anchors) {
        for (const CellOffset offset : puzzle_.classes[index].shape) {
          const CellOffset cell = add_offsets(anchor, offset);
          first = {std::min(first.row, cell.row), std::min(first.column, cell.column)};
          last = {std::max(last.row, cell.row), std::max(last.column, cell.column)};
        }
      }
    }
    layout_.row_stride = std::max(1, last.column - first.column + 1);
    layout_.bit_by_cell.assign(puzzle_.row_count * puzzle_.column_count, -1);
    for (int row = first.row; row <= last.row; ++row) {
      for (int column = first.column; column <= last.column; ++column) {
        const int cell = get_cell_index({row, column});
        layout_.bit_by_cell[cell] = static_cast<int>(layout_.cell_by_bit.size());
        layout_.cell_by_bit.push_back(static_cast<CellIndex>(cell));
      }
    }
    const int stride = layout_.row_stride;
    for (int row = 0; row <= last.row - first.row; ++row) {
      layout_.last_column.set_bit((row * stride) + stride - 1);
    }
  }

  [[nodiscard]] OffsetSet create_offset_set(const std::vector<int>& offsets) const {
    return layout_.is_bit_sliced ? OffsetSet{offsets, {}, {}} : factor_offsets(offsets);
  }

  void add_class(std::size_t class_index, const Region& region) {
    const PieceClass& piece_class = puzzle_.classes[class_index];
    const std::vector<CellOffset>& anchors = region.anchors;
    BoardClass& board_class = layout_.classes.emplace_back();
    board_class.piece_indices.resize(region.piece_count);
    std::iota(board_class.piece_indices.begin(), board_class.piece_indices.end(),
              layout_.piece_count);
    board_class.identical_pieces = identical_pieces_.back();
    layout_.piece_count += region.piece_count;
    std::vector<int> offsets;
    for (const CellOffset offset : piece_class.shape) offsets.push_back(get_bit_distance(offset));
    board_class.shape = create_offset_set(offsets);
    board_class.has_gaps = has_gaps(piece_class.shape);
    for (const CellOffset anchor : anchors) {
      const int bit = get_bit(anchor);
      board_class.reachable_anchors.set_bit(bit);
      for (const int offset : board_class.shape.offsets) layout_.floor.set_bit(bit + offset);
      if (!rules_.is_stop(class_index, get_cell_index(anchor))) {
        board_class.non_stop_anchors.set_bit(bit);
        // The generator of groups follows a path in tables of its own.
        if (layout_.has_groups) continue;
      }
      board_class.anchor_bits.push_back(bit);
      board_class.anchors.set_bit(bit);
    }
    board_class.has_non_stop_anchors = board_class.non_stop_anchors != Bitboard{};
    board_class.horizontal = plan_axis(class_index, anchors, kRight, board_class);
    board_class.vertical = plan_axis(class_index, anchors, kDown, board_class);
  }

  // Returns the offsets of the cells of the shape whose neighbor at `step` is outside the shape.
  [[nodiscard]] std::vector<int> find_leading_offsets(const PieceClass& piece_class,
                                                      CellOffset step, int bias) const {
    std::vector<int> offsets;
    for (const CellOffset offset : piece_class.shape) {
      if (std::ranges::binary_search(piece_class.shape, add_offsets(offset, step))) continue;
      offsets.push_back(get_bit_distance(offset) + bias);
    }
    return offsets;
  }

  // Also adds the axis to the mobility of `board_class`.
  StepAxis plan_axis(std::size_t class_index, const std::vector<CellOffset>& anchors,
                     Direction direction, BoardClass& board_class) const {
    const PieceClass& piece_class = puzzle_.classes[class_index];
    const CellOffset step = direction == kRight ? CellOffset{0, 1} : CellOffset{1, 0};
    StepAxis axis{.edges = {},
                  .forward_cells = create_offset_set({0}),
                  .backward_cells = create_offset_set({0})};
    if (!can_move(piece_class, step)) return axis;
    const int distance = get_bit_distance(step);
    const std::vector<int> forward_offsets = find_leading_offsets(piece_class, step, distance);
    // Assumes that one cell in four is empty.
    board_class.mobility += 1U << (24 - 2 * std::min<std::size_t>(forward_offsets.size(), 12));
    for (const CellOffset anchor : anchors) {
      const auto next = rules_.take_step(class_index, get_cell_index(anchor), direction);
      const int bit = next ? layout_.bit_by_cell[*next] : -1;
      if (bit >= 0 && board_class.anchors.has_bit(bit)) axis.edges.set_bit(get_bit(anchor));
    }
    if (axis.edges == Bitboard{}) return axis;
    axis.distance = distance;
    axis.forward_cells = create_offset_set(forward_offsets);
    axis.backward_cells =
        create_offset_set(find_leading_offsets(piece_class, {-step.row, -step.column}, 0));
    return axis;
  }

  void order_classes() {
    std::ranges::sort(layout_.classes, {}, [](const BoardClass& board_class) {
      return std::make_tuple(board_class.mobility, board_class.piece_indices.size(),
                             std::cref(board_class.shape.offsets),
                             board_class.piece_indices.front());
    });
  }

  // Joins adjacent one-piece classes that move alike, so that one pass generates all their moves.
  void merge_distinct_pieces() {
    const auto can_merge = [](const BoardClass& group, const BoardClass& next) {
      return group.identical_pieces.count == 1 && next.identical_pieces.count == 1 &&
             group.shape.offsets == next.shape.offsets && group.anchors == next.anchors &&
             group.non_stop_anchors == next.non_stop_anchors &&
             group.horizontal.edges == next.horizontal.edges &&
             group.vertical.edges == next.vertical.edges &&
             group.rank_fields.back().word_index == next.rank_fields.back().word_index;
    };
    std::vector<BoardClass> classes;
    for (BoardClass& next : layout_.classes) {
      if (classes.empty() || !can_merge(classes.back(), next)) {
        classes.push_back(std::move(next));
        continue;
      }
      classes.back().are_pieces_distinct = true;
      classes.back().piece_indices.push_back(next.piece_indices.front());
      classes.back().rank_fields.push_back(next.rank_fields.front());
    }
    layout_.classes = std::move(classes);
  }

  [[nodiscard]] Bitboard convert_cells(std::span<const CellIndex> cells) const {
    Bitboard board;
    for (const CellIndex cell : cells) {
      const int bit = layout_.bit_by_cell[cell];
      if (bit >= 0 && layout_.floor.has_bit(bit)) board.set_bit(bit);
    }
    return board;
  }

  void add_goal(const Goal& goal) {
    BoardGoal& board_goal = layout_.goal_conditions.emplace_back();
    board_goal.empty_cells = convert_cells(goal.empty_cells);
    for (const GoalPlacement& placement : goal.placements) {
      const PieceRange pieces = identical_pieces_[placement.class_index];
      const Bitboard anchors = convert_cells(placement.anchors);
      if (pieces.count > 1 || layout_.is_bit_sliced) {
        board_goal.placements.push_back({find_classes(pieces), anchors});
        continue;
      }
      const auto [class_index, index] = layout_.find_piece(pieces.first_index);
      const BoardClass& board_class = layout_.classes[class_index];
      std::vector<KeyWord> ranks;
      for (const int bit : board_class.anchor_bits) {
        if (anchors.has_bit(bit) && board_class.reachable_anchors.has_bit(bit)) {
          ranks.push_back(board_class.encode_anchor(bit));
        }
      }
      board_goal.field_placements.push_back({board_class.rank_fields[index], std::move(ranks)});
    }
  }

  [[nodiscard]] std::vector<std::size_t> find_classes(PieceRange identical_pieces) const {
    std::vector<std::size_t> class_indices;
    for (std::size_t index = 0; index < layout_.classes.size(); ++index) {
      if (layout_.classes[index].identical_pieces.first_index == identical_pieces.first_index) {
        class_indices.push_back(index);
      }
    }
    return class_indices;
  }

  const Puzzle& puzzle_;
  std::span<const Goal> goal_conditions_;
  const RuleTable& rules_;
  int word_bit_limit_;
  std::vector<std::vector<Region>> regions_;  // By class of the puzzle.
  BoardLayout layout_;
  std::vector<PieceRange> identical_pieces_;  // By class of the puzzle.
};

BoardLayout choose_layout(const Puzzle& puzzle, const RuleTable& rules,
                          const std::vector<BoardMask>& anchors,
                          std::span<const Goal> goal_conditions, int word_bit_limit) {
  const BoardPlanner planner(puzzle, rules, anchors, goal_conditions, word_bit_limit);
  const auto plan_variant = [&](LayoutVariant variant) {
    return BoardPlanner(planner).plan_layout(variant);
  };
  const bool is_large = planner.get_cell_count() > kMaxOneWordCellCount;
  if (!rules.is_supported_by(kBoardGeneratorRules) || (is_large && !planner.fits_two_word_boards()))
    return plan_variant(LayoutVariant::kBitSliced);
  BoardLayout layout = plan_variant(LayoutVariant::kBitboard);
  if (layout.key_word_count > 1) {
    BoardLayout split = plan_variant(LayoutVariant::kBitboardWithClassPerRegion);
    if (split.key_word_count < layout.key_word_count) layout = std::move(split);
  }
  if (!is_large) return layout;
  // journal/wide-keys.md compares the two generators at equal key widths.
  BoardLayout sliced = plan_variant(LayoutVariant::kBitSliced);
  const bool is_sliced_faster = sliced.key_word_count == layout.key_word_count
                                    ? layout.metric != Metric::kPiece && layout.key_word_count <= 2
                                    : sliced.key_word_count < layout.key_word_count;
  return is_sliced_faster ? std::move(sliced) : std::move(layout);
}

}  // namespace

std::pair<std::size_t, std::size_t> BoardLayout::find_piece(std::size_t piece_index) const {
  for (std::size_t class_index = 0;; ++class_index) {
    const std::vector<std::size_t>& indices = classes[class_index].piece_indices;
    const auto element = std::ranges::find(indices, piece_index);
    if (element != indices.end()) return {class_index, element - indices.begin()};
  }
}

std::size_t BoardLayout::count_empty_cells() const {
  std::size_t count = floor.count_bits();
  for (const BoardClass& board_class : classes) {
    count -= board_class.piece_indices.size() * board_class.shape.offsets.size();
  }
  return count;
}

BoardLayout plan_board_layout(const Puzzle& puzzle, const RuleTable& rules, int word_bit_limit) {
  // The tree can take megabytes, so only the chosen layout gets it.
  GoalTree goal_tree = create_goal_tree(puzzle.goals);
  const auto choose_for_anchors = [&](const std::vector<BoardMask>& anchors) {
    return choose_layout(puzzle, rules, anchors, goal_tree.conditions, word_bit_limit);
  };
  BoardLayout layout = choose_for_anchors(find_reachable_anchors(puzzle, rules));
  if (layout.key_word_count > 1) {
    if (const auto anchors = find_anchors_by_fact_pairs(puzzle, rules)) {
      BoardLayout tight = choose_for_anchors(*anchors);
      if (tight.key_word_count < layout.key_word_count) layout = std::move(tight);
    }
  }
  layout.goal_tree = std::move(goal_tree);
  return layout;
}

}  // namespace neroli
