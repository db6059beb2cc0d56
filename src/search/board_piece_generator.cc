// The move generator for a BoardLayout with many cells. It handles one piece of one position at a
// time and touches only the board words under that piece, so its cost does not grow with the board.

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <memory>
#include <vector>

#include "search/board_layout.h"
#include "search/key_buffer.h"

namespace neroli {
namespace {

using Rank = std::uint16_t;

constexpr std::size_t kDirectionCount = 4;

// Twice a Bitboard, so that a shape's words are in bounds at any anchor.
using CoveredCells = std::array<std::uint64_t, 2 * Bitboard::kMaxWordCount>;

struct AnchorEntry {
  std::uint16_t bit = 0;
  // By direction: the anchor after a step, and one cell that the step enters. Where no step is
  // possible, these are the anchor itself and its own cell.
  std::array<Rank, kDirectionCount> neighbors{};
  std::array<std::uint16_t, kDirectionCount> entered_bits{};
};

struct ClassTables {
  explicit ClassTables(const BoardClass& source)
      : board_class(&source), ranks(source.piece_indices.size()) {
    shape_word_count = ((source.shape.offsets.back() + 63) / 64) + 1;
    shape_words.resize(64 * shape_word_count);
    for (std::size_t anchor = 0; anchor < 64; ++anchor) {
      for (const int offset : source.shape.offsets) {
        const std::size_t bit = anchor + offset;
        shape_words[(anchor * shape_word_count) + (bit / 64)] |= std::uint64_t{1} << (bit % 64);
      }
    }
    const std::vector<int>& bits = source.anchor_bits;
    for (const int bit : bits) {
      AnchorEntry entry{.bit = static_cast<std::uint16_t>(bit)};
      for (std::size_t direction = 0; direction < kDirectionCount; ++direction) {
        const StepAxis& axis = direction < 2 ? source.horizontal : source.vertical;
        const bool is_forward = direction % 2 == 0;
        const int edge = is_forward ? bit : bit - axis.distance;
        const bool is_step = edge >= 0 && axis.edges.has_bit(edge);
        const auto next = std::ranges::lower_bound(bits, is_forward ? bit + axis.distance : edge);
        const OffsetSet& entered = is_forward ? axis.forward_cells : axis.backward_cells;
        entry.neighbors[direction] = is_step ? next - bits.begin() : std::ssize(anchors);
        entry.entered_bits[direction] = is_step ? edge + entered.offsets.front() : bit;
      }
      anchors.push_back(entry);
    }
    for (const BitmapField& bitmap : source.bitmap_fields) {
      for (int bit = 0; bit < std::popcount(bitmap.field.value_mask); ++bit) {
        bitmap_bits.push_back({bitmap.field.word_index, bitmap.field.shift + bit, 1});
      }
    }
  }

  [[nodiscard]] std::span<const std::uint64_t> get_shape_words(std::size_t anchor_bit) const {
    return {&shape_words[anchor_bit % 64 * shape_word_count], shape_word_count};
  }

  const BoardClass* board_class;
  std::vector<AnchorEntry> anchors;  // By rank.
  std::size_t shape_word_count = 0;
  std::vector<std::uint64_t> shape_words;  // By the anchor's bit in its word.
  std::vector<KeyField> bitmap_bits;       // By rank, for a bitmap class.
  std::vector<Rank> ranks;                 // Of the current position's pieces.
};

template <typename WordCount>
class PieceGenerator final : public MoveGenerator {
 public:
  PieceGenerator(const BoardLayout& layout, WordCount word_count)
      : layout_(layout), word_count_(word_count), key_(word_count) {
    classes_.reserve(layout.classes.size());
    for (const BoardClass& board_class : layout.classes) classes_.emplace_back(board_class);
    successors_.reserve_words(0);
    goal_keys_.reserve_words(0);
  }

  [[nodiscard]] std::size_t get_max_batch_size() const override { return 128; }

  Expansion expand_keys(std::span<const KeyWord> keys) override {
    successors_.clear();
    goal_keys_.clear();
    for (; !keys.empty(); keys = keys.subspan(word_count_)) {
      decode_key(keys.data());
      if (std::ranges::any_of(layout_.goals,
                              [&](const BoardGoal& goal) { return test_goal(goal); })) {
        goal_keys_.append_words(keys.first(word_count_));
      }
      for (const ClassTables& tables : classes_) {
        for (std::size_t piece = 0; piece < tables.ranks.size(); ++piece) move_piece(tables, piece);
      }
    }
    return {successors_.get_words(), goal_keys_.get_words()};
  }

 private:
  void decode_key(const KeyWord* words) {
    std::memcpy(key_.data(), words, word_count_ * sizeof(KeyWord));
    toggle_prefix_hash({key_.data(), word_count_});
    std::fill_n(covered_cells_.begin(), Bitboard::kMaxWordCount, 0);
    for (ClassTables& tables : classes_) {
      auto rank = tables.ranks.begin();
      for (const KeyField& field : tables.board_class->rank_fields)
        *rank++ = field.read_value(key_);
      int first_rank = 0;
      for (const BitmapField& bitmap : tables.board_class->bitmap_fields) {
        for (KeyWord bits = bitmap.field.read_value(key_); bits != 0; bits &= bits - 1) {
          *rank++ = first_rank + std::countr_zero(bits);
        }
        first_rank += std::countr_one(bitmap.field.value_mask);
      }
      for (const Rank piece_rank : tables.ranks) toggle_piece(tables, piece_rank);
    }
  }

  [[nodiscard]] bool test_goal(const BoardGoal& goal) const {
    for (const BoardGoal::FieldPlacement& placement : goal.field_placements) {
      if (std::ranges::count(placement.ranks, placement.field.read_value(key_)) == 0) return false;
    }
    for (const BoardGoal::Placement& placement : goal.placements) {
      const ClassTables& tables = classes_[placement.class_index];
      const auto is_placed = [&](Rank rank) {
        return placement.anchors.has_bit(tables.board_class->anchor_bits[rank]);
      };
      if (std::ranges::none_of(tables.ranks, is_placed)) return false;
    }
    for (std::size_t word = 0; word < Bitboard::kMaxWordCount; ++word) {
      if ((goal.empty_cells.words[word] & covered_cells_[word]) != 0) return false;
    }
    return true;
  }

  void toggle_piece(const ClassTables& tables, Rank rank) {
    const std::size_t bit = tables.anchors[rank].bit;
    std::uint64_t* cells = &covered_cells_[bit / 64];
    for (const std::uint64_t word : tables.get_shape_words(bit)) *cells++ ^= word;
  }

  [[nodiscard]] bool is_free(const ClassTables& tables, Rank rank) const {
    const std::size_t bit = tables.anchors[rank].bit;
    const std::uint64_t* cells = &covered_cells_[bit / 64];
    std::uint64_t overlap = 0;
    for (const std::uint64_t word : tables.get_shape_words(bit)) overlap |= *cells++ & word;
    return overlap == 0;
  }

  // A quick test that rejects most pieces of a crowded board.
  [[nodiscard]] bool is_enclosed(const AnchorEntry& anchor) const {
    std::uint64_t is_covered = 1;
    for (const std::size_t bit : anchor.entered_bits) {
      is_covered &= covered_cells_[bit / 64] >> (bit % 64);
    }
    return is_covered != 0;
  }

  void move_piece(const ClassTables& tables, std::size_t piece) {
    const Rank source = tables.ranks[piece];
    if (is_enclosed(tables.anchors[source])) return;
    toggle_piece(tables, source);
    // A breadth-first search for the piece metric. The other metrics expand only the source.
    const Metric metric = layout_.metric;
    std::size_t reached_count = 1;
    reached_ranks_[0] = source;
    is_reached_[source] = true;
    for (std::size_t index = 0; index < (metric == Metric::kPiece ? reached_count : 1); ++index) {
      const AnchorEntry& anchor = tables.anchors[reached_ranks_[index]];
      for (std::size_t direction = 0; direction < kDirectionCount; ++direction) {
        Rank rank = anchor.neighbors[direction];
        while (!is_reached_[rank] && is_free(tables, rank)) {
          is_reached_[rank] = true;
          reached_ranks_[reached_count++] = rank;
          if (metric != Metric::kSlide) break;
          rank = tables.anchors[rank].neighbors[direction];
        }
      }
    }
    toggle_piece(tables, source);
    is_reached_[source] = false;
    if (reached_count == 1) return;
    KeyWord* output = successors_.reserve_words(reached_count * word_count_);
    for (std::size_t index = 1; index < reached_count; ++index, output += word_count_) {
      is_reached_[reached_ranks_[index]] = false;
      std::memcpy(output, key_.data(), word_count_ * sizeof(KeyWord));
      replace_rank(tables, piece, reached_ranks_[index], output);
      toggle_prefix_hash({output, word_count_});
    }
    successors_.commit_words((reached_count - 1) * word_count_);
  }

  static void replace_rank(const ClassTables& tables, std::size_t piece, Rank destination,
                           KeyWord* key) {
    const auto toggle_bits = [&](const KeyField& field, KeyWord bits) {
      key[field.word_index] ^= bits << field.shift;
    };
    const std::vector<Rank>& ranks = tables.ranks;
    if (!tables.bitmap_bits.empty()) {
      toggle_bits(tables.bitmap_bits[ranks[piece]], 1);
      toggle_bits(tables.bitmap_bits[destination], 1);
      return;
    }
    const std::vector<KeyField>& fields = tables.board_class->rank_fields;
    if (!tables.board_class->are_pieces_distinct) {
      for (; piece > 0 && ranks[piece - 1] > destination; --piece) {
        toggle_bits(fields[piece], ranks[piece] ^ ranks[piece - 1]);
      }
      for (; piece + 1 < ranks.size() && ranks[piece + 1] < destination; ++piece) {
        toggle_bits(fields[piece], ranks[piece] ^ ranks[piece + 1]);
      }
    }
    toggle_bits(fields[piece], ranks[piece] ^ destination);
  }

  const BoardLayout& layout_;
  WordCount word_count_;
  std::vector<ClassTables> classes_;
  Key key_;  // The current position, without the prefix hash.
  CoveredCells covered_cells_{};
  std::array<Rank, 64 * Bitboard::kMaxWordCount> reached_ranks_{};
  std::array<bool, 64 * Bitboard::kMaxWordCount> is_reached_{};  // All false between pieces.
  KeyBuffer successors_;
  KeyBuffer goal_keys_;
};

}  // namespace

std::unique_ptr<MoveGenerator> create_piece_generator(const BoardLayout& layout) {
  return dispatch_word_count(
      layout.key_word_count, [&](auto word_count) -> std::unique_ptr<MoveGenerator> {
        return std::make_unique<PieceGenerator<decltype(word_count)>>(layout, word_count);
      });
}

}  // namespace neroli
