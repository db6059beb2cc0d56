#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <stop_token>
#include <vector>

#include "search/keys/key_sorter.h"
#include "search/moves/position_space.h"

namespace neroli {

// Returns the keys per call of expand_keys with which `generator` adds at most about
// `successor_word_limit` words between two tests of its sink's limit.
std::size_t choose_batch_key_count(const PositionSpace& space, const MoveGenerator& generator,
                                   std::size_t successor_word_limit);

// The progress of NeighborScanner::take_neighbors through one array of keys.
struct NeighborCursor {
  std::size_t word_count = 0;  // Of the leading keys whose neighbors have all been taken.
  // Unless it is 0, the keys of this many further words have neighbors above last_key left.
  std::size_t partial_word_count = 0;
  Key last_key = {};

  [[nodiscard]] bool is_at_start() const { return word_count == 0 && partial_word_count == 0; }
};

// Generates neighbors outside a depth step. One position can have millions of them, so they pass
// through a buffer of constant size, and each method throws TaskStoppedError soon after a stop
// request. Not thread-safe, and a sink must not call the scanner.
class NeighborScanner {
 public:
  // `space` must outlive this object.
  explicit NeighborScanner(const PositionSpace& space, std::stop_token stop_token = {});
  NeighborScanner(const NeighborScanner&) = delete;
  NeighborScanner& operator=(const NeighborScanner&) = delete;

  // Passes the neighbors of `keys` to `sink`, once per (key, neighbor) pair and in any order.
  void visit_neighbors(std::span<const KeyWord> keys, const MoveGenerator::SuccessorSink& sink);

  // Returns, ascending, those of the ascending `candidates` that are one move from any of `keys`.
  std::vector<KeyWord> select_neighbors(std::span<const KeyWord> keys,
                                        std::span<const KeyWord> candidates);

  // Returns the next part of the neighbors of `keys`, ascending. The parts can overlap, and have
  // all neighbors once cursor.word_count equals keys.size(). A part has about `target_word_count`
  // words, and at most get_max_part_word_count of that. Keys with more neighbors are expanded
  // again for each part.
  std::vector<KeyWord> take_neighbors(std::span<const KeyWord> keys, NeighborCursor& cursor,
                                      std::size_t target_word_count);
  [[nodiscard]] std::size_t get_max_part_word_count(std::size_t target_word_count) const;

  // Returns the number of neighbors that all calls have generated.
  [[nodiscard]] std::uint64_t get_successor_count() const { return successor_count_; }

 private:
  void pass_successors(std::span<KeyWord> successors);
  void remove_duplicates(std::vector<KeyWord>& keys);

  std::unique_ptr<MoveGenerator> generator_;
  std::stop_token stop_token_;
  std::size_t key_word_count_;
  std::size_t batch_word_count_;
  KeySorter sorter_;
  const MoveGenerator::SuccessorSink* sink_ = nullptr;  // Valid during visit_neighbors.
  std::uint64_t successor_count_ = 0;
};

}  // namespace neroli
