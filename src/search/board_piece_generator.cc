// The move generator for a BoardLayout with many cells. It touches only the board words under a
// piece, so its cost does not grow with the board. Each pass handles one piece in all positions of
// the batch, and appends its results without a branch.

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <memory>
#include <ranges>
#include <vector>

#include "puzzle/definition.h"
#include "search/board_layout.h"
#include "search/board_piece_tables.h"
#include "search/duplicate_filter.h"
#include "search/key_buffer.h"

namespace neroli {
namespace {

constexpr std::size_t kMaxBatchSize = 64;
constexpr AnchorRank kNoRank = 0xFFFF;
constexpr std::size_t kDownDirection = 2;

// One position of the batch.
struct Board {
  CellBytes bytes{};
  std::uint16_t index = 0;
  // The first known move to the previous depth: the rank of its source if it is of the current
  // class of identical pieces, and a box around the cells that it enters.
  AnchorRank back_move_source = kNoRank;
  CellBox back_move_box;

  // Returns false if a move to `rank` that enters only cells of `box` can be omitted
  // (docs/keys.md).
  [[nodiscard]] bool requires_move(std::size_t rank, CellBox box) const {
    return (static_cast<unsigned>(box.has_overlap(back_move_box)) |
            static_cast<unsigned>(rank > back_move_source)) != 0;
  }
};

std::uint64_t load_word(const std::uint8_t* bytes) {
  std::uint64_t word = 0;
  std::memcpy(&word, bytes, sizeof(word));
  return word;
}

struct ClassTables : PieceTables {
  // By piece, then by position of the batch.
  std::vector<std::array<AnchorRank, kMaxBatchSize>> ranks;
};

// One piece at one anchor in one position.
struct Placement {
  Board* board;
  std::size_t rank;
};

// Moves the placements for which `is_kept` holds to the front without a branch. Returns their end.
template <typename Predicate>
[[gnu::always_inline]] inline Placement* keep_placements(std::span<Placement> placements,
                                                         Predicate is_kept) {
  Placement* end = placements.data();
  for (const Placement placement : placements) {
    *end = placement;
    end += static_cast<std::size_t>(is_kept(placement));
  }
  return end;
}

// Moves the pieces of one class. Passed by value, so that loops keep it in registers. `WordCount`
// is as in dispatch_word_count.
template <typename WordCount>
struct ShapeView {
  WordCount word_count;
  const AnchorEntry* anchors;

  [[gnu::always_inline]] void toggle_piece(Placement placement) const {
    const AnchorEntry& anchor = anchors[placement.rank];
    std::uint8_t* bytes = &placement.board->bytes[anchor.byte_offset];
    const std::uint64_t* shape = anchor.shape_words;
    for (std::size_t index = 0; index < word_count; ++index, bytes += 8) {
      const std::uint64_t word = load_word(bytes) ^ shape[index];
      std::memcpy(bytes, &word, sizeof(word));
    }
  }

  [[nodiscard, gnu::always_inline]] bool is_free(Placement placement) const {
    const AnchorEntry& anchor = anchors[placement.rank];
    const std::uint8_t* bytes = &placement.board->bytes[anchor.byte_offset];
    std::uint64_t overlap = 0;
    for (std::size_t index = 0; index < word_count; ++index) {
      overlap |= load_word(bytes + (8 * index)) & anchor.shape_words[index];
    }
    return overlap == 0;
  }

  // A quick test that rejects most pieces of a crowded board.
  [[nodiscard]] bool is_enclosed(Placement placement) const {
    unsigned is_covered = 1;
    for (const std::size_t bit : anchors[placement.rank].entered_bits) {
      is_covered &= placement.board->bytes[bit / 8] >> (bit % 8);
    }
    return is_covered != 0;
  }

  [[nodiscard]] Placement take_step(Placement placement, std::size_t direction) const {
    return {placement.board, anchors[placement.rank].neighbors[direction]};
  }
};

class PieceGenerator final : public MoveGenerator {
 public:
  explicit PieceGenerator(const BoardLayout& layout) : layout_(layout) {
    std::size_t max_rank_count = 0;
    std::size_t covered_count = 0;
    classes_.reserve(layout.classes.size());
    for (const BoardClass& board_class : layout.classes) {
      classes_.push_back({{board_class, layout.row_stride}, {}});
      classes_.back().ranks.resize(board_class.piece_indices.size());
      max_rank_count = std::max(max_rank_count, board_class.anchor_bits.size());
      covered_count += board_class.piece_indices.size() * board_class.shape.offsets.size();
    }
    is_crowded_ = 2 * covered_count > layout.floor.count_bits();
    // The source and at most two lines, or every anchor; and a rejected placement is written too.
    const std::size_t max_line_rank_count = (2 * kMaxBoardSide) + 1;
    placements_.resize(
        kMaxBatchSize * (layout.metric == Metric::kPiece ? max_rank_count : max_line_rank_count) +
        1);
    if (layout.metric == Metric::kPiece) is_reached_.resize(kMaxBatchSize * (max_rank_count + 1));
    for (std::size_t index = 0; index < kMaxBatchSize; ++index) {
      std::fill_n(boards_[index].bytes.begin(), kFirstCellByte, 0xFF);
      boards_[index].index = index;
    }
    successors_.reserve_words(0);
    goal_keys_.reserve_words(0);
  }

  [[nodiscard]] std::size_t get_max_batch_size() const override { return kMaxBatchSize; }

  [[nodiscard]] bool can_omit_successors() const override { return layout_.can_omit_successors(); }
  void set_previous_depth(const DuplicateFilter* filter) override {
    if (can_omit_successors()) previous_depth_ = filter;
  }

  Expansion expand_keys(std::span<const KeyWord> keys) override {
    successors_.clear();
    goal_keys_.clear();
    decode_keys(keys);
    const std::size_t word_count = layout_.key_word_count;
    for (std::size_t index = 0; index < key_count_; ++index) {
      if (std::ranges::any_of(layout_.goals,
                              [&](const BoardGoal& goal) { return test_goal(goal, index); })) {
        goal_keys_.append_words(keys.subspan(index * word_count, word_count));
      }
    }
    for (const ClassTables& tables : classes_ | std::views::reverse) {
      for (Board& board : boards_) board.back_move_source = kNoRank;
      for (std::size_t piece = tables.ranks.size(); piece-- > 0;) move_piece(tables, piece);
    }
    return {successors_.get_words(), goal_keys_.get_words()};
  }

 private:
  template <typename Function>
  static auto dispatch_shape(const ClassTables& tables, Function function)
      -> std::invoke_result_t<Function, ShapeView<std::size_t>> {
    if (tables.shape_word_count == 3) {
      return function(ShapeView<std::integral_constant<std::size_t, 3>>{{}, tables.anchors.data()});
    }
    return dispatch_word_count(tables.shape_word_count, [&]<typename WordCount>(WordCount count) {
      return function(ShapeView<WordCount>{count, tables.anchors.data()});
    });
  }

  [[nodiscard]] std::span<KeyWord> get_key(std::size_t index) const {
    return keys_.get_words().subspan(index * layout_.key_word_count, layout_.key_word_count);
  }

  void decode_keys(std::span<const KeyWord> keys) {
    const std::size_t key_count = key_count_ = keys.size() / layout_.key_word_count;
    keys_.clear();
    keys_.append_words(keys);
    for (std::size_t index = 0; index < key_count; ++index) toggle_prefix_hash(get_key(index));
    for (Board& board : std::span(boards_).first(key_count)) {
      std::fill_n(&board.bytes[kFirstCellByte], sizeof(Bitboard), 0);
      board.back_move_box = {};
    }
    for (ClassTables& tables : classes_) {
      decode_ranks(tables);
      dispatch_shape(tables, [&](auto shape) {
        for (const auto& ranks : tables.ranks) {
          for (std::size_t index = 0; index < key_count; ++index) {
            shape.toggle_piece({&boards_[index], ranks[index]});
          }
        }
      });
    }
  }

  void decode_ranks(ClassTables& tables) const {
    const std::span<const KeyField> fields = tables.board_class->rank_fields;
    for (std::size_t piece = 0; piece < fields.size(); ++piece) {
      for (std::size_t index = 0; index < key_count_; ++index) {
        tables.ranks[piece][index] = fields[piece].read_value(get_key(index));
      }
    }
    if (!fields.empty()) return;
    for (std::size_t index = 0; index < key_count_; ++index) {
      auto ranks = tables.ranks.begin();
      int first_rank = 0;
      for (const BitmapField& bitmap : tables.board_class->bitmap_fields) {
        for (KeyWord bits = bitmap.field.read_value(get_key(index)); bits != 0; bits &= bits - 1) {
          (*ranks++)[index] = first_rank + std::countr_zero(bits);
        }
        first_rank += std::countr_one(bitmap.field.value_mask);
      }
    }
  }

  [[nodiscard]] bool test_goal(const BoardGoal& goal, std::size_t index) const {
    for (const BoardGoal::FieldPlacement& placement : goal.field_placements) {
      const KeyWord rank = placement.field.read_value(get_key(index));
      if (std::ranges::find(placement.ranks, rank) == placement.ranks.end()) return false;
    }
    for (const BoardGoal::Placement& placement : goal.placements) {
      const ClassTables& tables = classes_[placement.class_index];
      const auto is_placed = [&](const auto& ranks) {
        return placement.anchors.has_bit(tables.board_class->anchor_bits[ranks[index]]);
      };
      if (std::ranges::none_of(tables.ranks, is_placed)) return false;
    }
    for (std::size_t word = 0; word < Bitboard::kMaxWordCount; ++word) {
      if ((goal.empty_cells.words[word] &
           load_word(&boards_[index].bytes[kFirstCellByte + (8 * word)])) != 0)
        return false;
    }
    return true;
  }

  void move_piece(const ClassTables& tables, std::size_t piece) {
    const std::span<const Placement> destinations = dispatch_shape(
        tables, [&](auto shape) { return find_destinations(shape, tables.ranks[piece]); });
    if (destinations.empty()) return;
    append_successors(tables, piece, destinations);
    if (previous_depth_ == nullptr) return;
    const std::size_t word_count = layout_.key_word_count;
    KeyWord* rows = back_rows_.reserve_words(destinations.size());
    const std::size_t back_count = previous_depth_->remove_known_keys(
        successors_.get_words().last(destinations.size() * word_count), rows);
    successors_.truncate_words(successors_.get_size() - (back_count * word_count));
    for (const std::size_t row : std::span(rows, back_count)) {
      Board& board = *destinations[row].board;
      if (board.back_move_box != CellBox{}) continue;
      board.back_move_box =
          find_entered_box(tables.anchors.data(), tables.ranks[piece], destinations[row]);
      if (!tables.board_class->are_pieces_distinct) {
        board.back_move_source = tables.ranks[piece][board.index];
      }
    }
  }

  // Returns a box around the cells that the piece with `ranks` enters on its way to `destination`.
  [[nodiscard]] CellBox find_entered_box(const AnchorEntry* anchors,
                                         std::span<const AnchorRank> ranks,
                                         Placement destination) const {
    const CellBox box = anchors[destination.rank].box;
    if (layout_.metric == Metric::kStep) return box;
    return box.join_box(anchors[ranks[destination.board->index]].box);
  }

  // Returns the destinations of the piece that has `ranks`, valid until the next call.
  template <typename Shape>
  std::span<const Placement> find_destinations(const Shape shape,
                                               std::span<const AnchorRank> ranks) {
    Placement* const first = placements_.data();
    Placement* end = first;
    const bool is_step = layout_.metric == Metric::kStep;
    for (std::size_t index = 0, key_count = key_count_; index < key_count; ++index) {
      *end = {&boards_[index], ranks[index]};
      // Of the steps of a piece, only the one down can pass the anchor of an identical piece.
      const AnchorEntry& anchor = shape.anchors[ranks[index]];
      end += static_cast<std::size_t>(
          !is_step ||
          boards_[index].requires_move(anchor.neighbors[kDownDirection], anchor.box.add_border()));
    }
    if (is_crowded_) {
      end = keep_placements({first, end},
                            [=](Placement source) { return !shape.is_enclosed(source); });
    }
    const std::span sources(first, end);
    for (const Placement source : sources) shape.toggle_piece(source);
    end = layout_.metric == Metric::kPiece ? append_floods(shape, sources)
                                           : append_rays(shape, sources);
    for (const Placement source : sources) shape.toggle_piece(source);
    if (previous_depth_ != nullptr) {
      end = keep_placements({first + sources.size(), end}, [=, this](Placement move) {
        return move.board->requires_move(move.rank, find_entered_box(shape.anchors, ranks, move));
      });
    }
    return {first + sources.size(), end};
  }

  // These two write the destinations after `sources`, as a queue, and return their end.
  template <typename Shape>
  Placement* append_rays(const Shape shape, std::span<Placement> sources) const {
    Placement* end = sources.data() + sources.size();
    for (std::size_t direction = 0; direction < kDirectionCount; ++direction) {
      const auto append_step = [&](Placement placement) __attribute__((always_inline)) {
        const Placement next = shape.take_step(placement, direction);
        const bool is_free = shape.is_free(next);
        *end = next;
        end += static_cast<std::size_t>(is_free);
      };
      const Placement* unexpanded = end;
      for (const Placement source : sources) append_step(source);
      if (layout_.metric == Metric::kStep) continue;
      while (unexpanded < end) append_step(*unexpanded++);
    }
    return end;
  }

  template <typename Shape>
  Placement* append_floods(const Shape shape, std::span<Placement> sources) {
    const auto get_flag = [flags = is_reached_.data()](Placement placement) -> std::uint8_t& {
      return flags[(placement.rank * kMaxBatchSize) + placement.board->index];
    };
    Placement* end = sources.data() + sources.size();
    for (const Placement source : sources) get_flag(source) = 1;
    for (const Placement* unexpanded = sources.data(); unexpanded < end;) {
      const Placement placement = *unexpanded++;
      for (std::size_t direction = 0; direction < kDirectionCount; ++direction) {
        const Placement next = shape.take_step(placement, direction);
        const std::uint8_t is_free = shape.is_free(next) ? 1 : 0;
        const std::uint8_t was_reached = get_flag(next);
        get_flag(next) = was_reached | is_free;
        *end = next;
        end += is_free & ~was_reached;
      }
    }
    for (const Placement placement : std::span(sources.data(), end)) get_flag(placement) = 0;
    return end;
  }

  void append_successors(const ClassTables& tables, std::size_t piece,
                         std::span<const Placement> destinations) {
    dispatch_word_count(layout_.key_word_count, [&](auto word_count) {
      const auto write_keys = [&](auto replace_rank) {
        const KeyWord* parents = keys_.get_words().data();
        KeyWord* key = successors_.reserve_words(destinations.size() * word_count);
        for (const Placement destination : destinations) {
          std::memcpy(key, parents + (destination.board->index * word_count),
                      word_count * sizeof(KeyWord));
          replace_rank(destination, key);
          toggle_prefix_hash({key, word_count});
          key += word_count;
        }
        successors_.commit_words(destinations.size() * word_count);
      };
      const AnchorRank* sources = tables.ranks[piece].data();
      if (!tables.bitmap_bits.empty()) {
        write_keys([&](Placement destination, KeyWord* key) {
          toggle_bits(tables.bitmap_bits[sources[destination.board->index]], 1, key);
          toggle_bits(tables.bitmap_bits[destination.rank], 1, key);
        });
      } else if (tables.ranks.size() > 1 && !tables.board_class->are_pieces_distinct) {
        write_keys([&](Placement destination, KeyWord* key) {
          replace_sorted_rank(tables, piece, destination, key);
        });
      } else {
        write_keys([=, field = tables.board_class->rank_fields[piece]](Placement destination,
                                                                       KeyWord* key) {
          toggle_bits(field, sources[destination.board->index] ^ destination.rank, key);
        });
      }
    });
  }

  static void toggle_bits(const KeyField& field, KeyWord bits, KeyWord* key) {
    key[field.word_index] ^= bits << field.shift;
  }

  static void replace_sorted_rank(const ClassTables& tables, std::size_t piece,
                                  Placement destination, KeyWord* key) {
    const std::vector<KeyField>& fields = tables.board_class->rank_fields;
    const auto get_rank = [&](std::size_t index) {
      return tables.ranks[index][destination.board->index];
    };
    for (; piece > 0 && get_rank(piece - 1) > destination.rank; --piece) {
      toggle_bits(fields[piece], get_rank(piece) ^ get_rank(piece - 1), key);
    }
    for (; piece + 1 < fields.size() && get_rank(piece + 1) < destination.rank; ++piece) {
      toggle_bits(fields[piece], get_rank(piece) ^ get_rank(piece + 1), key);
    }
    toggle_bits(fields[piece], get_rank(piece) ^ destination.rank, key);
  }

  const BoardLayout& layout_;
  std::vector<ClassTables> classes_;
  bool is_crowded_ = false;  // Pieces cover over half of the floor.
  std::size_t key_count_ = 0;
  KeyBuffer keys_;  // Without the prefix hash.
  std::array<Board, kMaxBatchSize> boards_{};
  std::vector<Placement> placements_;
  std::vector<std::uint8_t> is_reached_;  // By rank, then by position. All 0 between pieces.
  const DuplicateFilter* previous_depth_ = nullptr;
  KeyBuffer back_rows_;
  KeyBuffer successors_;
  KeyBuffer goal_keys_;
};

}  // namespace

std::unique_ptr<MoveGenerator> create_piece_generator(const BoardLayout& layout) {
  return std::make_unique<PieceGenerator>(layout);
}

}  // namespace neroli
