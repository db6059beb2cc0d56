#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <span>
#include <stop_token>

#include "base/errors.h"
#include "search/keys/key.h"

namespace neroli {

// A lower bound of the moves from a position to the nearest goal.
using MoveBound = std::uint16_t;
// The position is on no optimal solution of any length. Finite bounds saturate below this value.
inline constexpr MoveBound kInfiniteBound = UINT16_MAX;

// Owns scratch memory, so only one thread may use it at a time.
class BoundEvaluator {
 public:
  virtual ~BoundEvaluator() = default;

  // Sets bounds[i] for the i-th of `keys`, which are any number of keys of reachable positions in
  // the PositionSpace, in any order. Precondition: `bounds` has one element per key.
  virtual void evaluate_keys(std::span<const KeyWord> keys, std::span<MoveBound> bounds) = 0;
};

// The tables of one bound. Immutable and thread-safe.
//
// A position's bound depends only on that position. It is admissible: on an optimal solution from
// the start, it does not exceed the remaining moves. Elsewhere it can have any value. Tables that
// depend on the move limit need only be admissible if the optimum is within that limit, so a start
// whose bound exceeds the limit refutes it.
class LowerBound {
 public:
  virtual ~LowerBound() = default;

  // Returns true only if the bounds of any two reachable positions that are one move apart differ
  // by at most 1, or are both infinite.
  [[nodiscard]] virtual bool is_consistent() const = 0;

  [[nodiscard]] virtual std::uint64_t get_byte_count() const = 0;

  // The evaluator must not outlive this object, and its scratch memory is below 256 KiB.
  [[nodiscard]] virtual std::unique_ptr<BoundEvaluator> create_evaluator() const = 0;
};

class ConstructionLog;

// What long work may use of its node. Results must not depend on thread_count or on the schedule.
struct ParallelContext {
  using PartFunction = std::function<void(std::size_t part_index)>;

  // The most parts that run at the same time.
  std::size_t thread_count = 1;
  // Calls the function once for each index below part_count, on any threads and in any order, and
  // returns after all calls. They can run one at a time, so a part must not wait for another, or
  // call run_parts. After a stop request or a part's exception, it omits parts and throws.
  std::function<void(std::size_t part_count, const PartFunction&)> run_parts =
      [](std::size_t part_count, const PartFunction& run_part) {
        for (std::size_t index = 0; index < part_count; ++index) run_part(index);
      };
  std::stop_token stop_token = {};
  ConstructionLog* log = nullptr;  // If set, a table's construction continues from it.

  // Work calls this at least every 50 ms.
  void throw_if_stopped() const {
    if (stop_token.stop_requested()) throw TaskStoppedError();
  }
};

struct BoundCost {
  // An upper bound of the memory of the construction, including its result.
  std::uint64_t peak_byte_count = 0;
  // An estimate of its CPU time, in positions that an exhaustive search expands in that time: about
  // 50 ns each.
  std::uint64_t work = 0;
};

// The bounds of one abstraction of one puzzle, by level. Higher levels are stronger and cost more.
// Every result is a pure function of the puzzle and the arguments, so that all members of a search
// build the same tables. The const methods are fast and thread-safe.
//
// A family's factory returns null for a puzzle that it does not suit, and for a RuleTable with a
// rule outside its RuleSet. It takes at most about 1 ms.
class BoundFamily {
 public:
  virtual ~BoundFamily() = default;

  // Returns at least 1.
  [[nodiscard]] virtual std::uint32_t get_level_count() const = 0;
  [[nodiscard]] virtual BoundCost estimate_cost(std::uint32_t level) const = 0;

  // Returns false if build_bound ignores `move_limit`.
  [[nodiscard]] virtual bool depends_on_limit() const { return false; }

  // Returns null if the abstraction does not fit in estimate_cost(level). Only one call runs at a
  // time, and the family may keep results that speed up later calls, within that cost. The bound
  // must not outlive the family. Throws TaskStoppedError.
  [[nodiscard]] virtual std::shared_ptr<const LowerBound> build_bound(
      std::uint32_t level, std::uint32_t move_limit, const ParallelContext& context) = 0;
};

}  // namespace neroli
