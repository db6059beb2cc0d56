#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <random>
#include <vector>

#include "design/generation/piece_mutator.h"
#include "search/local/local_search.h"

namespace neroli {

struct GeneratedPuzzle {
  Puzzle puzzle;
  std::uint64_t optimal_moves = 0;
  std::uint64_t component_id = 0;
};

// Whether a start may cover a gate. A definition can state that only with masks.
enum class GateRule : std::uint8_t { kMayCover, kKeepEmpty };

inline constexpr int kDefaultSelectivity = 18;

// A Metropolis walk over sets of pieces that maximizes the move count of the component's hardest
// start. It is a pure function of its arguments, until a stop is requested. Not thread-safe.
class DesignOptimizer {
 public:
  // A mutation whose component is over `limits` is rejected.
  DesignOptimizer(Puzzle design, PieceMutator mutator, std::uint64_t seed, LocalSearchLimits limits,
                  GateRule gate_rule = GateRule::kMayCover);

  // Evaluates one mutation. Returns true if it has become the current design. One that loses moves
  // is accepted with the ratio of the move counts to the power of `selectivity`.
  bool try_mutation(int selectivity = kDefaultSelectivity);

  // Returns the move count of the current design's hardest start, or 0 if it has none.
  [[nodiscard]] std::uint64_t get_move_count() const { return current_.get_move_count(); }
  [[nodiscard]] std::uint64_t get_position_count() const { return current_.position_count; }

  // Returns the current design with its hardest start of at most `max_moves`, and no component_id.
  [[nodiscard]] std::optional<GeneratedPuzzle> select_start(std::uint64_t max_moves) const;

  // Returns a deterministic measure of the time spent, in units of one searched position.
  [[nodiscard]] std::uint64_t get_work_count() const { return work_count_; }

 private:
  struct Start {
    std::uint64_t move_count = 0;
    Key key;
  };

  struct Evaluation {
    Puzzle puzzle;
    std::shared_ptr<const PositionSpace> space;
    std::vector<Start> starts;  // A random one per distance from the goal, ascending.
    std::uint64_t position_count = 0;
    MemoryReservation memory = {};  // Of `starts`.

    [[nodiscard]] std::uint64_t get_move_count() const {
      return starts.empty() ? 0 : starts.back().move_count;
    }
  };

  Evaluation evaluate_design(Puzzle puzzle);
  [[nodiscard]] Puzzle apply_start(const Start& start) const;

  PieceMutator mutator_;
  std::mt19937_64 random_;
  LocalSearchLimits limits_;
  GateRule gate_rule_;
  std::uint64_t work_count_ = 0;
  Evaluation current_;
};

}  // namespace neroli
