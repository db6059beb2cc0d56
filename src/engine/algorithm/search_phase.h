#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "engine/protocol/engine.pb.h"
#include "jobs/search_outcome.h"
#include "search/bounds/bound_catalog.h"
#include "search/moves/position_space.h"

namespace neroli {

// What a phase requests from the steps of one depth. StepInput describes the fields.
struct StepOptions {
  bool has_parity = false;
  bool finds_smallest_goal = false;
  bool is_depth_queried = true;
  bool collects_goals = false;
  bool ends_at_goal = false;
  bool tests_successors = false;
  bool is_last_depth = false;
  std::optional<BoundChoice> bound_choice = std::nullopt;
  std::uint32_t move_limit = 0;
  wire::HashedPositions hashed_positions = wire::HASHED_POSITIONS_NONE;
};

// The BoundCost::work of one position of a bounded search.
inline constexpr std::uint64_t kBoundedPositionWork = 4;

// The rules of one breadth-first search of a job: its seeds, what its steps compute, the depths
// that it retains, when it stops, and what follows it.
//
// A phase has no data members. Its parameters are the fields of state.phase, which is part of the
// history ID, and its results are other fields of the state. Every member must derive the same
// state, so no function may depend on the node, a clock or floating-point arithmetic.
class SearchPhase {
 public:
  virtual ~SearchPhase() = default;

  // Returns the action of the round that writes the candidates of depth 0.
  [[nodiscard]] virtual wire::RoundAction get_seed_action() const = 0;

  // Returns true if a step may be followed by a conversion to another representation.
  [[nodiscard]] virtual bool allows_conversion() const = 0;

  // A replay passes the result of create_replay_state, so options that change the runs that a
  // later step reads must follow from state.phase and state.depth.
  [[nodiscard]] virtual StepOptions get_step_options(const wire::SearchState& state,
                                                     const Puzzle& puzzle,
                                                     const PositionSpace& space) const = 0;

  // Returns true if the solution trace can need state.depth.
  [[nodiscard]] virtual bool retains_depths(const wire::SearchState& state,
                                            const Puzzle& puzzle) const = 0;

  // Adds the counts and the goals that the step of state.depth has found to `state`.
  virtual void apply_step_results(wire::SearchState& state, const wire::RoundSummary& summary,
                                  const PositionSpace& space) const = 0;

  // Returns the counted positions to which max_positions applies, or nothing if it does not apply
  // to this phase. The phase is known to reach `last_depth`.
  [[nodiscard]] virtual std::optional<std::uint64_t> count_limited_positions(
      const wire::SearchState& state, std::uint64_t last_depth) const = 0;

  // Returns true if the phase ends although positions remain to be expanded.
  [[nodiscard]] virtual bool has_reached_target(const wire::SearchState& state) const = 0;

  // Sets the action that follows the last step, or begins the next phase.
  virtual void end_phase(wire::SearchState& state) const = 0;

  // Sets the histograms of `progress` to the depths whose counts are final.
  virtual void fill_progress(const wire::SearchState& state, SearchProgress& progress) const = 0;

  // Sets the counts of `outcome`, and its fields that only this phase computes.
  // Precondition: the search is complete, and this was its last phase.
  virtual void fill_outcome(const wire::SearchState& state, const PositionSpace& space,
                            SearchOutcome& outcome) const = 0;
};

// Returns the rules of state.phase.
const SearchPhase& get_search_phase(const wire::SearchState& state);

// Begins the phase with which a job with `options` starts.
void begin_first_phase(wire::SearchState& state, const stored::JobOptions& options);

// Returns true if an analysis needs the depth that the last step has completed, to list its goals.
bool needs_goal_depth(const wire::SearchState& state);

// Makes the next round write the seeds of `phase`. That round resets state.depth. Unless it reads
// the previous phase's runs, this discards their counts and digests, and any trace layers that lead
// to no goal.
void begin_phase(wire::SearchState& state, const wire::Phase& phase);

// Returns false if a round with `action` depends on no run, so that no replay goes back beyond it.
bool reads_input(wire::RoundAction action);

std::uint64_t count_phase_positions(const wire::SearchState& state);

// Returns the final counts of the exhaustive search that has come farthest from the start.
std::vector<std::uint64_t> list_exhaustive_counts(const wire::SearchState& state);

}  // namespace neroli
