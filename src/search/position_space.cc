#include "search/position_space.h"

#include <algorithm>
#include <array>
#include <bit>
#include <bitset>
#include <numeric>

namespace neroli {
namespace {

constexpr std::size_t kPaddingWordCount = 8;

struct Field {
  std::size_t word_index = 0;
  int shift = 0;
  KeyWord mask = 0;
};

struct ClassTables {
  std::size_t first_piece_index = 0;
  std::size_t piece_count = 0;
  std::vector<int> cell_offsets;
  std::vector<CellIndex> anchors;             // The anchors at which the shape fits, ascending.
  std::vector<int> ranks;                     // By cell: the index in `anchors`, or -1.
  std::vector<std::array<int, 4>> neighbors;  // By cell and direction: an anchor, or -1.
};

// Stores one anchor rank per piece, with the largest pieces in the most significant bits.
class FieldSpace final : public PositionSpace {
 public:
  explicit FieldSpace(const Puzzle& source) : puzzle(source) {
    for (const PieceClass& piece_class : puzzle.classes) add_class(piece_class);
    std::vector<std::size_t> order(classes.size());
    std::iota(order.begin(), order.end(), 0);
    std::ranges::stable_sort(order, std::greater{},
                             [&](std::size_t index) { return classes[index].cell_offsets.size(); });
    fields.resize(start.size());
    std::vector<int> used_bits{0};
    for (const std::size_t class_index : order) {
      const ClassTables& tables = classes[class_index];
      const int width = std::max(1, static_cast<int>(std::bit_width(tables.anchors.size() - 1)));
      for (std::size_t index = 0; index < tables.piece_count; ++index) {
        if (used_bits.back() + width > 64) used_bits.push_back(0);
        used_bits.back() += width;
        fields[tables.first_piece_index + index] = {used_bits.size() - 1, used_bits.back(),
                                                    (KeyWord{1} << width) - 1};
      }
    }
    word_count = std::bit_ceil(used_bits.size());
    for (Field& field : fields) {
      field.shift = used_bits[field.word_index] - field.shift;
      field.word_index = word_count - 1 - field.word_index;
    }
  }

  [[nodiscard]] std::size_t get_key_word_count() const override { return word_count; }

  [[nodiscard]] Key encode_position(const Position& position) const override {
    Key key(word_count);
    for (const ClassTables& tables : classes) {
      write_class(tables, &position[tables.first_piece_index], key.data());
    }
    return key;
  }

  [[nodiscard]] Position decode_key(std::span<const KeyWord> key) const override {
    Position position(fields.size());
    read_position(key.data(), position);
    return position;
  }

  [[nodiscard]] Key get_start_key() const override { return encode_position(start); }

  [[nodiscard]] Key find_smallest_position(std::span<const KeyWord> keys) const override {
    Position smallest = decode_key(keys);
    for (std::size_t offset = word_count; offset < keys.size(); offset += word_count) {
      smallest = std::min(smallest, decode_key(keys.subspan(offset)));
    }
    return encode_position(smallest);
  }

  [[nodiscard]] std::unique_ptr<MoveGenerator> create_move_generator() const override;

  void write_class(const ClassTables& tables, const CellIndex* anchors, KeyWord* key) const {
    for (std::size_t index = 0; index < tables.piece_count; ++index) {
      const Field& field = fields[tables.first_piece_index + index];
      key[field.word_index] &= ~(field.mask << field.shift);
      key[field.word_index] |= static_cast<KeyWord>(tables.ranks[anchors[index]]) << field.shift;
    }
  }

  void read_position(const KeyWord* key, Position& position) const {
    for (const ClassTables& tables : classes) {
      for (std::size_t index = 0; index < tables.piece_count; ++index) {
        const Field& field = fields[tables.first_piece_index + index];
        position[tables.first_piece_index + index] =
            tables.anchors[(key[field.word_index] >> field.shift) & field.mask];
      }
    }
  }

  Puzzle puzzle;
  Position start;
  std::vector<ClassTables> classes;
  std::vector<Field> fields;
  std::size_t word_count = 0;

 private:
  void add_class(const PieceClass& piece_class) {
    ClassTables& tables = classes.emplace_back();
    tables.first_piece_index = start.size();
    tables.piece_count = piece_class.pieces.size();
    for (const Piece& piece : piece_class.pieces) start.push_back(piece.start_anchor);
    const int width = puzzle.column_count;
    for (const CellOffset& offset : piece_class.shape) {
      tables.cell_offsets.push_back((offset.row * width) + offset.column);
    }
    const auto find_anchor = [&](int anchor_row, int anchor_column) {
      const bool fits = std::ranges::all_of(piece_class.shape, [&](CellOffset offset) {
        const int row = anchor_row + offset.row;
        const int column = anchor_column + offset.column;
        return row >= 0 && row < puzzle.row_count && column >= 0 && column < width &&
               piece_class.is_cell_allowed[(row * width) + column];
      });
      return fits ? (anchor_row * width) + anchor_column : -1;
    };
    for (int cell = 0; cell < puzzle.row_count * width; ++cell) {
      const int row = cell / width;
      const int column = cell % width;
      const bool fits = find_anchor(row, column) >= 0;
      tables.ranks.push_back(fits ? static_cast<int>(tables.anchors.size()) : -1);
      if (fits) tables.anchors.push_back(static_cast<CellIndex>(cell));
      tables.neighbors.push_back(
          {piece_class.moves_horizontally ? find_anchor(row, column - 1) : -1,
           piece_class.moves_horizontally ? find_anchor(row, column + 1) : -1,
           piece_class.moves_vertically ? find_anchor(row - 1, column) : -1,
           piece_class.moves_vertically ? find_anchor(row + 1, column) : -1});
    }
  }
};

class ScalarGenerator final : public MoveGenerator {
 public:
  explicit ScalarGenerator(const FieldSpace& space)
      : space_(space), position_(space.start), cell_owners_(space.puzzle.terrain.size()) {}

  [[nodiscard]] std::size_t get_max_batch_size() const override { return 256; }

  Expansion expand_keys(std::span<const KeyWord> keys) override {
    successors_.clear();
    goal_keys_.clear();
    for (std::size_t offset = 0; offset < keys.size(); offset += space_.word_count) {
      expand_key(keys.subspan(offset, space_.word_count));
    }
    successors_.resize(successors_.size() + kPaddingWordCount);
    goal_keys_.resize(goal_keys_.size() + kPaddingWordCount);
    return {std::span(successors_).first(successors_.size() - kPaddingWordCount),
            std::span(goal_keys_).first(goal_keys_.size() - kPaddingWordCount)};
  }

 private:
  static constexpr std::uint8_t kNoPiece = 255;

  std::span<const CellIndex> get_anchors(const ClassTables& tables) {
    return std::span(position_).subspan(tables.first_piece_index, tables.piece_count);
  }

  bool is_goal_satisfied(const Goal& goal) {
    const auto is_placed = [&](const GoalPlacement& placement) {
      const auto anchors = get_anchors(space_.classes[placement.class_index]);
      return std::ranges::find_first_of(anchors, placement.anchors) != anchors.end();
    };
    return std::ranges::all_of(goal.placements, is_placed) &&
           std::ranges::all_of(goal.empty_cells,
                               [&](CellIndex cell) { return cell_owners_[cell] == kNoPiece; });
  }

  void expand_key(std::span<const KeyWord> key) {
    space_.read_position(key.data(), position_);
    std::ranges::fill(cell_owners_, kNoPiece);
    for (const ClassTables& tables : space_.classes) {
      for (std::size_t index = 0; index < tables.piece_count; ++index) {
        const std::size_t piece_index = tables.first_piece_index + index;
        for (const int offset : tables.cell_offsets) {
          cell_owners_[position_[piece_index] + offset] = static_cast<std::uint8_t>(piece_index);
        }
      }
    }
    if (std::ranges::any_of(space_.puzzle.goals,
                            [&](const Goal& goal) { return is_goal_satisfied(goal); })) {
      goal_keys_.insert(goal_keys_.end(), key.begin(), key.end());
    }
    for (const ClassTables& tables : space_.classes) {
      for (std::size_t index = 0; index < tables.piece_count; ++index) {
        find_destinations(tables, tables.first_piece_index + index);
        for (const int destination : std::span(destinations_).subspan(1)) {
          const auto anchors = get_anchors(tables);
          moved_anchors_.assign(anchors.begin(), anchors.end());
          moved_anchors_[index] = static_cast<CellIndex>(destination);
          std::ranges::sort(moved_anchors_);
          successors_.insert(successors_.end(), key.begin(), key.end());
          space_.write_class(tables, moved_anchors_.data(),
                             &successors_[successors_.size() - key.size()]);
        }
      }
    }
  }

  // Sets destinations_ to the piece's anchor, followed by every anchor that is one move from it.
  void find_destinations(const ClassTables& tables, std::size_t piece_index) {
    const auto can_enter = [&](int anchor) {
      return anchor >= 0 && std::ranges::all_of(tables.cell_offsets, [&](int offset) {
               const std::uint8_t owner = cell_owners_[anchor + offset];
               return owner == kNoPiece || owner == piece_index;
             });
    };
    const Metric metric = space_.puzzle.metric;
    destinations_.assign(1, position_[piece_index]);
    for (std::size_t index = 0; index < destinations_.size(); ++index) {
      for (std::size_t direction = 0; direction < 4; ++direction) {
        int anchor = tables.neighbors[destinations_[index]][direction];
        while (can_enter(anchor) &&
               std::ranges::find(destinations_, anchor) == destinations_.end()) {
          destinations_.push_back(anchor);
          anchor = metric == Metric::kSlide ? tables.neighbors[anchor][direction] : -1;
        }
      }
      if (metric != Metric::kPiece) break;
    }
  }

  const FieldSpace& space_;
  Position position_;
  std::vector<std::uint8_t> cell_owners_;
  std::vector<int> destinations_;
  std::vector<CellIndex> moved_anchors_;
  std::vector<KeyWord> successors_;
  std::vector<KeyWord> goal_keys_;
};

std::unique_ptr<MoveGenerator> FieldSpace::create_move_generator() const {
  return std::make_unique<ScalarGenerator>(*this);
}

}  // namespace

std::shared_ptr<const PositionSpace> create_position_space(const Puzzle& puzzle) {
  return std::make_shared<FieldSpace>(puzzle);
}

}  // namespace neroli
