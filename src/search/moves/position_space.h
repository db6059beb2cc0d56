#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <span>
#include <vector>

#include "puzzle/rule_table.h"
#include "search/keys/key.h"
#include "search/moves/reduction.h"

namespace neroli {

class DuplicateFilter;

// Generates moves for arrays of keys. Owns scratch memory, so only one thread may use it at a time.
class MoveGenerator {
 public:
  virtual ~MoveGenerator() = default;

  // Returns the number of keys per call that keeps the scratch memory in the CPU's cache.
  [[nodiscard]] virtual std::size_t get_max_batch_size() const = 0;

  // Returns whether the generator makes use of set_previous_depth.
  [[nodiscard]] virtual bool can_omit_successors() const { return false; }

  // Declares that the keys expanded until the next call have depth d, and that `filter` has only
  // positions of depth d - 1. Unless it is null, the generator may omit successors, but expanding
  // all of depth d still returns each position of depth d + 1 at least once (docs/keys.md).
  virtual void set_previous_depth(const DuplicateFilter* /*filter*/) {}

  // The span is valid during the call, and 64 readable bytes follow it.
  using SuccessorSink = std::function<void(std::span<KeyWord> successors)>;
  // On a large board, one position can have 100 MB of successors. Once expand_keys holds
  // `word_limit` words of them, it may pass them to `sink` instead of returning them.
  virtual void set_successor_sink(std::size_t /*word_limit*/, const SuccessorSink& /*sink*/) {}
  // Returns an upper bound of the successors per input key that it adds between two tests of
  // `word_limit`.
  [[nodiscard]] virtual std::size_t get_max_pass_move_count() const { return SIZE_MAX; }

  struct Expansion {
    // Every key that is one move from an input key, in any order: one per (input, neighbor) pair,
    // unless set_previous_depth allows fewer.
    std::span<KeyWord> successors;
    // The input keys, and the implicit positions that they stand for, that satisfy the goal.
    std::span<const KeyWord> goal_keys;
    // The implicit positions that the input keys stand for, by delay.
    std::span<const std::uint64_t> implicit_counts = {};
  };

  // The spans are valid until the next call, and 64 readable bytes follow each.
  // Precondition: `keys` has 1 to get_max_batch_size() valid keys.
  virtual Expansion expand_keys(std::span<const KeyWord> keys) = 0;

  // Like expand_keys, but returns only those of `keys` that satisfy the goal.
  virtual std::span<const KeyWord> find_goal_keys(std::span<const KeyWord> keys) {
    return expand_keys(keys).goal_keys;
  }
};

// The key encoding of one puzzle. Immutable and thread-safe. The encoding is a pure function of the
// puzzle: it does not depend on the CPU.
//
// Ownership is by ranges of prefixes, so the encoding decides the locality of the search: pieces
// that rarely move occupy the most significant bits, and no prefix is shared by a large share of
// the positions.
class PositionSpace {
 public:
  virtual ~PositionSpace() = default;

  [[nodiscard]] virtual std::size_t get_key_word_count() const = 0;
  // Precondition: `position` is reachable from the start.
  [[nodiscard]] virtual Key encode_position(const Position& position) const = 0;
  [[nodiscard]] virtual Position decode_key(std::span<const KeyWord> key) const = 0;
  [[nodiscard]] virtual Key get_start_key() const = 0;

  // Returns true only if no move connects two positions at the same distance from one position.
  [[nodiscard]] virtual bool is_bipartite() const = 0;

  // Returns an upper bound of the moves of any position.
  [[nodiscard]] virtual std::size_t get_max_move_count() const = 0;

  // Returns the key with the smallest Position. Precondition: `keys` is not empty.
  [[nodiscard]] virtual Key find_smallest_position(std::span<const KeyWord> keys) const = 0;

  // If it is not null, the generator makes no move to an implicit anchor, and counts those instead.
  [[nodiscard]] virtual const Reduction* get_reduction() const { return nullptr; }
  // Moves the piece from each implicit anchor without a delay to its entrance.
  virtual void replace_implicit_keys(std::span<KeyWord> /*keys*/) const {}

  // The generator must not outlive this object.
  [[nodiscard]] virtual std::unique_ptr<MoveGenerator> create_move_generator() const = 0;
};

// Changes whenever the key of any position changes. Logs of another version are ignored.
inline constexpr std::uint32_t kKeyEncodingVersion = 10;

// The top bit of every key word is 0.
inline constexpr int kMaxWordBitCount = 63;

// Tests pass a smaller `word_bit_limit` to give any puzzle wide keys.
std::shared_ptr<const PositionSpace> create_position_space(const Puzzle& puzzle,
                                                           int word_bit_limit = kMaxWordBitCount);

// The same with the steps and stops of `rules`. It has the fastest generator that supports them.
std::shared_ptr<const PositionSpace> create_position_space(const Puzzle& puzzle,
                                                           const RuleTable& rules,
                                                           int word_bit_limit = kMaxWordBitCount);

// Returns a space with the same keys whose get_reduction() is not null, or null if there is none.
std::shared_ptr<const PositionSpace> create_weighted_space(const Puzzle& puzzle,
                                                           int word_bit_limit = kMaxWordBitCount);

}  // namespace neroli
