#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "puzzle/puzzle.h"
#include "search/moves/bitboard.h"
#include "search/moves/board/bit_planes.h"
#include "search/moves/goal_tree.h"
#include "search/moves/key_packing.h"
#include "search/moves/reachable_anchors.h"

namespace neroli {

// In a Bitboard of this file, a cell is bit row * row_stride + column of the board, cropped to the
// cells that a piece can cover.

// A set of bit offsets, factored so that few shifts apply it: each element is a base plus any
// subset of `doublings`. A 4x4 square has one base and four doublings. Every distance is under 64,
// and is a whole word so that one load broadcasts it. A bit-sliced layout has only `offsets`.
struct OffsetSet {
  std::vector<int> offsets;  // All elements, ascending.
  std::vector<std::uint64_t> doublings;
  // The steps from offset 0 through the other bases, ascending.
  std::vector<std::uint64_t> base_steps;
};

// The steps of a class along one axis. An edge joins two anchors that are one step apart on a board
// without other pieces, and is represented by the lower anchor.
struct StepAxis {
  Bitboard edges;
  int distance = 0;  // From the lower anchor's bit to the higher one's. 0 if there are no edges.
  // The cells that a step to the higher or to the lower anchor enters, relative to the lower one.
  // The two sets have equally many elements, and are {0} if there are no edges.
  OffsetSet forward_cells;
  OffsetSet backward_cells;
};

// One bit per cell of `cells` that no earlier class covers: 1 if it is an anchor of the class.
struct BitmapField {
  KeyField field;
  Bitboard cells;
};

// Consecutive elements of a Position.
struct PieceRange {
  std::size_t first_index = 0;
  std::size_t count = 0;
};

// The geometry and the key fields of pieces that move alike: identical pieces, or several distinct
// pieces of one shape. Identical pieces that cannot reach each other's anchors may be in different
// classes.
struct BoardClass {
  std::vector<std::size_t> piece_indices;  // In a Position.
  PieceRange identical_pieces;             // Of the first piece, in this class or another.
  // If true, rank_fields[i] belongs to piece i, and the fields fill a range of one key word.
  bool are_pieces_distinct = false;
  OffsetSet shape;  // Bits relative to the anchor. The first is 0.
  // Whether the second of two steps in one direction can enter a cell that the piece covered.
  bool has_gaps = false;
  StepAxis horizontal;
  StepAxis vertical;
  std::uint32_t mobility = 0;  // Proportional to the probability that a piece can move.

  Bitboard reachable_anchors;  // The union of its piece_anchors.
  Bitboard non_stop_anchors;   // Those of them that a move can only pass.
  bool has_non_stop_anchors = false;
  // A superset of reachable_anchors, but only its stops if the layout has groups. The rank of an
  // anchor is its index in `anchor_bits`.
  Bitboard anchors;
  std::vector<int> anchor_bits;

  // Exactly one of these three is not empty.
  std::vector<KeyField>
      rank_fields;  // The anchors' ranks: ascending, unless the pieces are distinct.
  std::vector<BitmapField> bitmap_fields;
  // For single cells that are the last class and can reach the whole floor: the ranks of the empty
  // cells, ascending.
  std::vector<KeyField> empty_cell_fields;
  // If set, the rank_fields are interleaved, and have labels instead of ranks.
  std::optional<BitPlanes> bit_planes;

  // These two convert between the bit of a reachable anchor and its value in a rank field.
  [[nodiscard]] KeyWord encode_anchor(int anchor_bit) const;
  [[nodiscard]] int decode_anchor(KeyWord value) const;

  [[nodiscard]] bool has_consecutive_anchors() const {
    return anchor_bits.back() - anchor_bits.front() + 1 == static_cast<int>(anchor_bits.size());
  }
};

struct BoardGoal {
  struct Placement {
    std::vector<std::size_t> class_indices;  // In BoardLayout::classes.
    Bitboard anchors;
  };
  // The placement of a piece that is identical to no other. Not in a bit-sliced layout.
  struct FieldPlacement {
    KeyField field;
    std::vector<KeyWord> ranks;
  };
  std::vector<Placement> placements;
  std::vector<FieldPlacement> field_placements;
  Bitboard empty_cells;
};

// The key encoding for any puzzle (docs/keys.md), and the tables of its move generator.
struct BoardLayout {
  Metric metric = Metric::kStep;
  int row_stride = 0;
  // Selects sliced_generator.cc, whose bitmaps have a bit for covered cells too.
  bool is_bit_sliced = false;
  // No vector generator supports groups. The keys are then bit-sliced, without empty_cell_fields.
  bool has_groups = false;
  std::size_t key_word_count = 1;
  PrefixHash prefix_hash;
  std::size_t piece_count = 0;
  std::vector<BoardMask> piece_anchors;  // Keys exist only for these, in the order of list_pieces.
  std::vector<int> bit_by_cell;          // -1 outside the cropped board.
  std::vector<CellIndex> cell_by_bit;
  Bitboard floor;  // The cells that some piece can cover.
  Bitboard last_column;
  std::vector<BoardClass> classes;  // In key order: the most significant first.
  GoalTree goal_tree;
  std::vector<BoardGoal> goal_conditions;  // Those of goal_tree.

  [[nodiscard]] bool can_omit_successors() const {
    return metric != Metric::kPiece && classes.size() > 1;
  }

  // Returns whether the class's single steps are enumerated as edges, without a flood fill. That is
  // no faster under `piece`, where more pieces need both (journal/omitted-successors.md).
  [[nodiscard]] bool has_step_edges(const BoardClass& board_class) const {
    return metric == Metric::kStep || (metric == Metric::kSlide && !board_class.has_gaps);
  }

  [[nodiscard]] std::span<const KeyField> get_empty_cell_fields() const {
    return classes.back().empty_cell_fields;
  }
  [[nodiscard]] std::size_t count_empty_cells() const;

  // Returns the piece's class, and its index in that class.
  [[nodiscard]] std::pair<std::size_t, std::size_t> find_piece(std::size_t piece_index) const;

  // Returns the anchors of the class's pieces in `position`.
  [[nodiscard]] std::vector<int> list_anchor_bits(const BoardClass& board_class,
                                                  const Position& position) const;

  // These two use keys without the prefix hash. Precondition: `key` is 0 before write_key.
  void write_key(const Position& position, std::span<KeyWord> key) const;
  [[nodiscard]] Position read_position(std::span<const KeyWord> key) const;
};

// Of the bitboard and the bit-sliced generators.
inline constexpr RuleSet kBoardGeneratorRules = kBlockedStepsRule | kStopsRule;

// The layout is bit-sliced if `rules` exceed kBoardGeneratorRules.
BoardLayout plan_board_layout(const Puzzle& puzzle, const RuleTable& rules, int word_bit_limit);

// A step of plan_board_layout: sets key_word_count, and the fields of the classes in their order.
void assign_key_fields(BoardLayout& layout, int word_bit_limit);

// The generator must not outlive `layout`. The first function calls the second if the layout is
// bit-sliced, and otherwise the third if it has over 64 cells.
std::unique_ptr<MoveGenerator> create_generator(const BoardLayout& layout);
std::unique_ptr<MoveGenerator> create_sliced_generator(const BoardLayout& layout);
std::unique_ptr<MoveGenerator> create_two_word_generator(const BoardLayout& layout);

}  // namespace neroli
