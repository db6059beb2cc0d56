#include "search/board_layout.h"

#include <algorithm>
#include <bit>
#include <numeric>
#include <optional>
#include <tuple>
#include <utility>

namespace neroli {
namespace {

constexpr std::array<CellOffset, kDirectionCount> kSteps{{{0, 1}, {0, -1}, {1, 0}, {-1, 0}}};

// A bitmap with more free cells than the first is split into fields with as many cells as the
// second.
constexpr int kMaxBitmapWidth = 48;
constexpr std::size_t kSplitBitmapWidth = 21;

// Above this many pieces, a sorted list costs more per successor than a bitmap.
constexpr std::size_t kMaxFastListLength = 4;

CellOffset add_offsets(CellOffset left, CellOffset right) {
  return {left.row + right.row, left.column + right.column};
}

bool can_move(const PieceClass& piece_class, CellOffset step) {
  return step.row == 0 ? piece_class.moves_horizontally : piece_class.moves_vertically;
}

int get_rank_width(std::size_t value_count) {
  return static_cast<int>(std::bit_width(value_count - 1));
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
OffsetSet factor_offsets(std::vector<int> offsets) {
  OffsetSet set{.bases = std::move(offsets), .doublings = {}};
  // A doubling costs one shift, so it has to remove at least two bases.
  while (set.bases.size() >= 4) {
    std::vector<int> best_half;
    int best_distance = 0;
    for (int distance = 1; distance < 64; ++distance) {
      auto half = halve_offsets(set.bases, distance);
      if (half && half->size() < (best_distance == 0 ? set.bases.size() - 1 : best_half.size())) {
        best_half = std::move(*half);
        best_distance = distance;
      }
    }
    if (best_distance == 0) break;
    set.bases = std::move(best_half);
    set.doublings.push_back(best_distance);
  }
  return set;
}

class BoardPlanner {
 public:
  BoardPlanner(const Puzzle& puzzle, int word_bit_limit)
      : puzzle_(puzzle), word_bit_limit_(word_bit_limit) {}

  BoardLayout plan_layout() {
    layout_.metric = puzzle_.metric;
    std::vector<std::vector<CellOffset>> anchors;
    for (const PieceClass& piece_class : puzzle_.classes) {
      anchors.push_back(find_anchors(piece_class));
    }
    crop_board(anchors);
    for (std::size_t index = 0; index < anchors.size(); ++index) {
      add_class(puzzle_.classes[index], anchors[index]);
    }
    add_goals(order_classes());
    assign_fields();
    return std::move(layout_);
  }

 private:
  [[nodiscard]] bool is_on_board(CellOffset cell) const {
    return cell.row >= 0 && cell.row < puzzle_.row_count && cell.column >= 0 &&
           cell.column < puzzle_.column_count;
  }
  [[nodiscard]] int get_cell_index(CellOffset cell) const {
    return (cell.row * puzzle_.column_count) + cell.column;
  }
  [[nodiscard]] int get_bit(CellOffset cell) const {
    return is_on_board(cell) ? layout_.bit_by_cell[get_cell_index(cell)] : -1;
  }

  // Returns the anchors that the class reaches on a board without other pieces, ascending.
  [[nodiscard]] std::vector<CellOffset> find_anchors(const PieceClass& piece_class) const {
    std::vector<CellOffset> anchors;
    Bitboard visited;
    const auto visit_anchor = [&](CellOffset anchor) {
      if (!is_on_board(anchor) || visited.has_bit(get_cell_index(anchor))) return;
      visited.set_bit(get_cell_index(anchor));
      const bool fits = std::ranges::all_of(piece_class.shape, [&](CellOffset offset) {
        const CellOffset cell = add_offsets(anchor, offset);
        return is_on_board(cell) && piece_class.is_cell_allowed[get_cell_index(cell)];
      });
      if (fits) anchors.push_back(anchor);
    };
    for (const Piece& piece : piece_class.pieces) {
      visit_anchor(
          {piece.start_anchor / puzzle_.column_count, piece.start_anchor % puzzle_.column_count});
    }
    for (std::size_t expanded_count = 0; expanded_count < anchors.size();) {
      const CellOffset anchor = anchors[expanded_count++];
      for (const CellOffset step : kSteps) {
        if (can_move(piece_class, step)) visit_anchor(add_offsets(anchor, step));
      }
    }
    std::ranges::sort(anchors);
    return anchors;
  }

  // Numbers the cells of the smallest rectangle that contains every cell that a piece can cover.
  void crop_board(const std::vector<std::vector<CellOffset>>& anchors) {
    CellOffset first{puzzle_.row_count, puzzle_.column_count};
    CellOffset last{-1, -1};
    for (std::size_t index = 0; index < anchors.size(); ++index) {
      for (const CellOffset anchor : anchors[index]) {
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
    const std::size_t word_count = std::bit_ceil((layout_.cell_by_bit.size() + 63) / 64);
    layout_.board_word_count = word_count <= 4 ? word_count : Bitboard::kMaxWordCount;
  }

  void add_class(const PieceClass& piece_class, const std::vector<CellOffset>& anchors) {
    BoardClass& board_class = layout_.classes.emplace_back();
    board_class.first_piece_index = layout_.piece_count;
    board_class.piece_count = piece_class.pieces.size();
    layout_.piece_count += board_class.piece_count;
    for (const CellOffset offset : piece_class.shape) {
      board_class.shape_offsets.push_back((offset.row * layout_.row_stride) + offset.column);
    }
    board_class.shape = factor_offsets(board_class.shape_offsets);
    for (const CellOffset anchor : anchors) {
      const int bit = get_bit(anchor);
      board_class.anchor_bits.push_back(bit);
      board_class.anchors.set_bit(bit);
      for (const int offset : board_class.shape_offsets) layout_.floor.set_bit(bit + offset);
    }
    for (std::size_t direction = 0; direction < kDirectionCount; ++direction) {
      const CellOffset step = kSteps[direction];
      if (!can_move(piece_class, step)) continue;
      std::vector<int> leading_offsets;
      for (std::size_t index = 0; index < piece_class.shape.size(); ++index) {
        const CellOffset next = add_offsets(piece_class.shape[index], step);
        if (std::ranges::binary_search(piece_class.shape, next)) continue;
        leading_offsets.push_back(board_class.shape_offsets[index]);
      }
      // Assumes that one cell in four is empty.
      board_class.mobility += 1U << (24 - 2 * std::min<std::size_t>(leading_offsets.size(), 12));
      board_class.leading_edges[direction] = factor_offsets(std::move(leading_offsets));
      for (const CellOffset anchor : anchors) {
        const int bit = get_bit(add_offsets(anchor, step));
        if (bit >= 0 && board_class.anchors.has_bit(bit)) {
          board_class.step_destinations[direction].set_bit(bit);
        }
      }
    }
  }

  // Sorts the classes by mobility. Returns the new index of each class of the puzzle.
  std::vector<std::size_t> order_classes() {
    std::vector<std::tuple<std::uint32_t, std::size_t, std::size_t>> sort_keys;
    for (const BoardClass& board_class : layout_.classes) {
      sort_keys.emplace_back(board_class.mobility, board_class.piece_count, sort_keys.size());
    }
    std::ranges::sort(sort_keys);
    std::vector<BoardClass> classes;
    classes.reserve(sort_keys.size());
    std::vector<std::size_t> new_indices(sort_keys.size());
    for (const auto& [mobility, piece_count, index] : sort_keys) {
      new_indices[index] = classes.size();
      classes.push_back(std::move(layout_.classes[index]));
    }
    layout_.classes = std::move(classes);
    return new_indices;
  }

  void add_goals(const std::vector<std::size_t>& class_indices) {
    const auto convert_cells = [&](const std::vector<CellIndex>& cells) {
      Bitboard board;
      for (const CellIndex cell : cells) {
        const int bit = layout_.bit_by_cell[cell];
        if (bit >= 0 && layout_.floor.has_bit(bit)) board.set_bit(bit);
      }
      return board;
    };
    for (const Goal& goal : puzzle_.goals) {
      BoardGoal& board_goal = layout_.goals.emplace_back();
      board_goal.empty_cells = convert_cells(goal.empty_cells);
      for (const GoalPlacement& placement : goal.placements) {
        board_goal.placements.push_back(
            {class_indices[placement.class_index], convert_cells(placement.anchors)});
      }
    }
  }

  // Sets the cells of the class's bitmap fields and returns their widths.
  static std::vector<int> plan_bitmap(BoardClass& board_class, int free_cell_count) {
    // The other cells of a piece follow its anchor, so the last free cells are never anchors.
    const int max_width = free_cell_count + 1 - static_cast<int>(board_class.shape_offsets.size());
    const std::span<const int> bits = board_class.anchor_bits;
    const std::size_t field_cell_count =
        free_cell_count <= kMaxBitmapWidth ? bits.size() : kSplitBitmapWidth;
    std::vector<int> widths;
    for (std::size_t first = 0; first < bits.size(); first += field_cell_count) {
      const auto field_bits = bits.subspan(first, std::min(field_cell_count, bits.size() - first));
      BitmapField& bitmap = board_class.bitmap_fields.emplace_back();
      for (const int bit : field_bits) bitmap.cells.set_bit(bit);
      bitmap.first_board_word = field_bits.front() / 64;
      bitmap.last_board_word = field_bits.back() / 64;
      widths.push_back(std::min(max_width, static_cast<int>(field_bits.size())));
    }
    return widths;
  }

  static std::vector<int> plan_rank_list(const BoardClass& board_class) {
    std::vector<int> widths(board_class.piece_count,
                            get_rank_width(board_class.anchor_bits.size()));
    return widths;
  }

  [[nodiscard]] KeyPacking pack_classes(const std::vector<std::vector<int>>& class_widths) const {
    std::vector<int> widths;
    for (const std::vector<int>& field_widths : class_widths) {
      widths.insert(widths.end(), field_widths.begin(), field_widths.end());
    }
    return pack_fields(widths, word_bit_limit_);
  }

  // Chooses the shorter code for each class, and then the faster one where the key has spare bits.
  // Returns the field widths of each class.
  std::vector<std::vector<int>> choose_codes() {
    int free_cell_count = 0;
    for (const std::uint64_t word : layout_.floor.words) free_cell_count += std::popcount(word);
    std::vector<std::vector<int>> widths;
    for (BoardClass& board_class : layout_.classes) {
      widths.push_back(plan_rank_list(board_class));
      if (board_class.piece_count > 1) {
        const std::vector<int> bitmap_widths = plan_bitmap(board_class, free_cell_count);
        if (std::reduce(bitmap_widths.begin(), bitmap_widths.end()) <
            std::reduce(widths.back().begin(), widths.back().end())) {
          widths.back() = bitmap_widths;
        } else {
          board_class.bitmap_fields.clear();
        }
      }
      free_cell_count -=
          static_cast<int>(board_class.piece_count * board_class.shape_offsets.size());
    }
    // The last class keeps its shorter code, because dense low bits make the gaps in a run small.
    const std::size_t word_count = pack_classes(widths).word_count;
    for (std::size_t index = 0; index + 1 < widths.size(); ++index) {
      BoardClass& board_class = layout_.classes[index];
      if (board_class.bitmap_fields.empty() || board_class.piece_count > kMaxFastListLength) {
        continue;
      }
      std::vector<int> bitmap_widths = std::exchange(widths[index], plan_rank_list(board_class));
      if (pack_classes(widths).word_count == word_count) {
        board_class.bitmap_fields.clear();
      } else {
        widths[index] = std::move(bitmap_widths);
      }
    }
    return widths;
  }

  // Adds the cells between the anchors if that takes no more bits: a shift then decodes a rank.
  static void fill_anchor_gaps(BoardClass& board_class) {
    std::vector<int>& bits = board_class.anchor_bits;
    const std::size_t bit_count = bits.back() - bits.front() + 1;
    if (get_rank_width(bit_count) > get_rank_width(bits.size())) return;
    bits.resize(bit_count);
    std::iota(bits.begin(), bits.end(), int{bits.front()});
    for (const int bit : bits) board_class.anchors.set_bit(bit);
  }

  void assign_fields() {
    const KeyPacking packing = pack_classes(choose_codes());
    layout_.key_word_count = packing.word_count;
    auto field = packing.fields.begin();
    for (BoardClass& board_class : layout_.classes) {
      for (BitmapField& bitmap : board_class.bitmap_fields) bitmap.field = *field++;
      if (!board_class.bitmap_fields.empty()) continue;
      fill_anchor_gaps(board_class);
      while (board_class.rank_fields.size() < board_class.piece_count) {
        board_class.rank_fields.push_back(*field++);
      }
    }
  }

  const Puzzle& puzzle_;
  int word_bit_limit_;
  BoardLayout layout_;
};

}  // namespace

BoardLayout plan_board_layout(const Puzzle& puzzle, int word_bit_limit) {
  return BoardPlanner(puzzle, word_bit_limit).plan_layout();
}

}  // namespace neroli
