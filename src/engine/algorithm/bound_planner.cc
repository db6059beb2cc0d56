#include "engine/algorithm/bound_planner.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <bit>
#include <chrono>
#include <cmath>
#include <numeric>
#include <optional>
#include <utility>
#include <vector>

#include "base/probe.h"
#include "design/forecast/growth_model.h"
#include "design/forecast/placement_count.h"
#include "engine/algorithm/search_outcome.h"
#include "engine/algorithm/search_phase.h"
#include "engine/algorithm/search_state.h"
#include "engine/protocol/round_summary.h"
#include "jobs/outcome_codec.h"
#include "search/bounds/beam_search.h"

namespace neroli {
namespace {

// Work is measured like BoundCost::work. journal/bounded-search.md has the measurements.

// The limits are chosen so that each search costs about this many times the one before it.
constexpr std::uint64_t kTargetGrowth = 3;
// The last search before max_seconds is planned to take this share of the remaining time.
constexpr double kFinalSearchTimeShare = 0.7;
// A probe's tables, and a beam search, cost at most these fractions of the search's work so far.
constexpr std::uint64_t kProbeTableDivisor = 8;
constexpr std::uint64_t kDistantGoalTableDivisor = 4;
constexpr std::uint64_t kBeamDivisor = 16;
// A job with counts first probes this much later, and with half of the work.
constexpr std::uint64_t kFullJobProbeFactor = 32;
// It does so only if its enumeration is *infeasible*: expected to take over 14 CPU hours.
constexpr double kMaxFeasibleWork = 1e12;
// The least predicted ratio of the exhaustive search's positions to those of the last bounded one.
constexpr double kMinGain = 64;
// From kMinHorizonSampleWork on, a search that cannot reach the best known solution needs only
// kMinHorizonGain, at the depth that it would reach with kHorizonWork, or kMinHorizonFactor times
// its work.
constexpr double kMinHorizonSampleWork = 2e8;
constexpr double kMinHorizonGain = 32;
constexpr double kHorizonWork = 1e11;
constexpr double kMinHorizonFactor = 16;
// A trial that has exceeded its budget is repeated once the exhaustive search has cost this many
// times as much.
constexpr std::uint64_t kTrialRetryFactor = 8;

// A key with more neighbors than this costs more than one unit of work, except in a lot.
constexpr double kUnitNeighborCount = 8;
// A probe may use a quarter of the memory for searches, or this much of it.
constexpr std::uint64_t kMinProbeCapacityBytes = 32 << 20;

// The threads that a probe counts on: for most tables, and for the work that is mostly serial.
constexpr std::size_t kMinTableThreadCount = 4;
constexpr std::size_t kMaxTableThreadCount = 16;
constexpr std::uint64_t kTableWorkPerThread = 10'000'000;
constexpr std::size_t kNarrowThreadCount = 2;

constexpr std::uint64_t kBeamWidthPerThread = 1024;
constexpr std::uint64_t kMinBeamWidth = 16;
constexpr std::uint64_t kMinBeamMoveCount = 256;
constexpr std::uint64_t kMaxBeamMoveCount = 2048;

bool is_full_job(const wire::SearchState& state) {
  return state.exhaustive_phase().kind() == wire::PHASE_KIND_ENUMERATION;
}

// Returns the ratio of the keys of the exhaustive search's last two depths, within limits.
double estimate_key_growth(const wire::SearchState& state) {
  constexpr double kMaxKeyGrowth = 5;
  const std::uint64_t older_count = get_digest(state.expected_digests(), kOlderRole).count;
  return std::clamp(
      static_cast<double>(get_frontier_size(state)) / static_cast<double>(older_count + 1), 1.0,
      kMaxKeyGrowth);
}

// Returns the keys that the exhaustive search has expanded when a probe beside its next step can
// take effect.
std::uint64_t forecast_probed_work(const wire::SearchState& state) {
  return state.phase_work() +
         static_cast<std::uint64_t>(estimate_key_growth(state) *
                                    static_cast<double>(get_frontier_size(state)));
}

// Returns p such that the positions up to depth d are about proportional to d^p near the last
// depth.
double estimate_growth_exponent(std::span<const std::uint64_t> histogram) {
  // An even distance hides the alternation of a bipartite puzzle.
  const std::size_t distance = 2 * (1 + (histogram.size() / 16));
  if (histogram.size() <= 2 * distance) return 0;
  const auto get_log_ratio = [](std::uint64_t numerator, std::uint64_t denominator) {
    return std::log(static_cast<double>(numerator) / static_cast<double>(denominator));
  };
  const auto earlier = histogram.first(histogram.size() - distance);
  return get_log_ratio(std::reduce(histogram.begin(), histogram.end()),
                       std::reduce(earlier.begin(), earlier.end())) /
         get_log_ratio(histogram.size(), earlier.size());
}

class BoundPlanner {
 public:
  BoundPlanner(const wire::SearchState& state, const AttemptContext& context,
               const ParallelContext& threads)
      : state_(state), context_(context), threads_(threads), catalog_(context.prepared->bounds) {
    progress_ = state.bound_progress();
    plan_.set_lower_bound(state.lower_bound());
  }

  wire::BoundPlan create_plan() && {
    state_.action() == wire::ROUND_ACTION_PLAN ? plan_next_phase() : probe_bounds();
    if (plan_.next_phase().kind() == wire::PHASE_KIND_BOUNDED) {
      spdlog::debug("job {}: bounded search with level={} and move_limit={}", context_.job_id,
                    progress_.level(), plan_.next_phase().move_limit());
    }
    return std::move(plan_);
  }

 private:
  void plan_next_phase() {
    std::optional<BoundChoice> loaded;
    if (state_.phase().has_tables()) load_tables(loaded.emplace(get_phase_tables()));
    const bool is_too_small = loaded && loaded->move_limit && !bound_;
    const bool gives_up = progress_.has_max_search_work() &&
                          (is_too_small || progress_.search_work() > progress_.max_search_work());
    if (gives_up) end_trial();
    if (plan_.lower_bound() >= kInfiniteBound - 1) progress_.set_is_disabled(true);
    if (gives_up || progress_.is_disabled()) {
      *plan_.mutable_next_phase() = state_.exhaustive_phase();
      return;
    }
    std::uint64_t earned_work = context_.node.tuning.initial_table_work;
    // The exhaustive search may have been about to end.
    if (progress_.probed_work() > 0)
      earned_work = std::min(earned_work, progress_.probed_work() / 4);
    // The next search counts for less than its work, since new tables save only a part of that.
    const std::uint64_t next_work = predict_search_work();
    const std::uint64_t saved_work = next_work / kTargetGrowth;
    // The work that has paid for the current tables does not count again.
    const std::uint64_t paid_work = std::min(
        progress_.search_work(), convert_to_keys(catalog_.estimate_cost(progress_.level())));
    earned_work += progress_.search_work() - paid_work + saved_work;
    const bool is_last_search =
        next_work > 0 && !progress_.best_known_solution().empty() &&
        plan_.lower_bound() + progress_.limit_increment() >= progress_.best_known_move_count();
    const BoundChoice choice = choose_tables(is_last_search ? saved_work : earned_work);
    if (choice != loaded || !bound_) return set_next_phase(wire::PHASE_KIND_PLANNING, choice);
    if (!choice.move_limit) search_best_known_solution(earned_work / kBeamDivisor);
    set_next_phase(wire::PHASE_KIND_BOUNDED, choice);
    plan_.mutable_next_phase()->set_move_limit(choice.move_limit ? *choice.move_limit
                                                                 : choose_move_limit());
    // Tables that depend on the limit refute it, or keep only optimal solutions, at every level.
    // No time remains to repeat a final search.
    std::uint64_t max_work = choice.move_limit || find_final_limit()
                                 ? UINT64_MAX
                                 : std::max(find_next_level_work(), 2 * next_work);
    if (progress_.has_max_search_work()) max_work = std::min(max_work, progress_.max_search_work());
    progress_.set_max_phase_work(max_work);
  }

  // Returns 0 before the first search with the current tables.
  [[nodiscard]] std::uint64_t predict_search_work() const {
    constexpr std::uint64_t kMaxGrowth = 16;
    return progress_.last_work() * std::clamp(progress_.work_growth(), kTargetGrowth, kMaxGrowth);
  }

  void end_trial() {
    record_probe("engine.abandon_bounded_search");
    const std::uint64_t work = std::max(progress_.search_work(), progress_.max_search_work());
    // The next probe is due at twice this work.
    progress_.set_probed_work(work * (kTrialRetryFactor / 2));
    progress_.clear_search_work();
    progress_.clear_max_search_work();
    if (context_.node.tuning.bounded_search_depth) progress_.set_is_disabled(true);
  }

  // The proven depths that the exhaustive search has yet to expand would multiply its work. Its
  // growth slows, so only half of them count.
  [[nodiscard]] std::uint64_t compute_trial_work() const {
    constexpr double kMaxTrialWork = 1e15;
    const std::uint64_t depth = std::min<std::uint64_t>(state_.depth(), plan_.lower_bound());
    const double factor =
        std::pow(estimate_key_growth(state_), static_cast<double>(plan_.lower_bound() - depth) / 2);
    const double work = factor * static_cast<double>(progress_.probed_work()) / 4;
    return std::max(static_cast<std::uint64_t>(std::min(work, kMaxTrialWork)),
                    context_.node.tuning.initial_table_work);
  }

  void probe_bounds() {
    progress_.set_probed_work(forecast_probed_work(state_));
    const SearchTuning& tuning = context_.node.tuning;
    if (!tuning.bounded_search_depth && !predict_bounded_gain()) return;
    // Without a predicted gain, the change is only a trial.
    if (tuning.bounded_search_depth || catalog_.choose_tables(progress_.level(), 0).move_limit)
      progress_.set_max_search_work(compute_trial_work());
    plan_.mutable_next_phase()->set_kind(wire::PHASE_KIND_PLANNING);
  }

  // Returns true if the exhaustive search should end.
  bool predict_bounded_gain() {
    const std::vector<std::uint64_t> histogram = list_exhaustive_counts(state_);
    if (is_full_job(state_) &&
        is_count_feasible(extrapolate_position_count(histogram, estimate_placement_count())))
      return false;
    // The level can be that of a driver with more memory.
    if (!is_within_limits(catalog_.estimate_cost(progress_.level()))) {
      progress_.clear_level();
      progress_.clear_next_level();
    }
    // The other members wait for the probe, and so do the threads that its tables cannot use.
    const std::uint64_t work =
        progress_.probed_work() / (is_full_job(state_) ? 2 : 1) / std::max(state_.width(), 1U);
    const double exponent = estimate_growth_exponent(histogram);
    const std::uint64_t table_work =
        work / (has_distant_goal(exponent) ? kDistantGoalTableDivisor : kProbeTableDivisor);
    const std::size_t table_thread_count =
        depends_on_limit() ? kNarrowThreadCount
                           : std::clamp<std::size_t>(table_work / kTableWorkPerThread,
                                                     kMinTableThreadCount, kMaxTableThreadCount);
    BoundChoice choice = choose_tables(limit_work(table_work, table_thread_count));
    load_tables(choice);
    // A level's cost includes all limits that it can refute.
    while (bound_ && choice.move_limit && *choice.move_limit < plan_.lower_bound() &&
           !progress_.is_disabled()) {
      choice.move_limit = plan_.lower_bound();
      load_tables(choice);
    }
    if (!bound_) load_tables(choice = {progress_.level()});
    if (!bound_ || progress_.is_disabled()) return false;
    if (choice.move_limit) return true;
    search_best_known_solution(work / kBeamDivisor);
    if (progress_.best_known_solution().empty()) return false;
    // A search with limit L has about as many positions as a blind one to depth L - start_bound_.
    const auto get_blind_depth = [&](double limit) { return std::max(limit - start_bound_, 1.0); };
    const auto predict_gain = [&](double limit) {
      return std::pow(limit / get_blind_depth(limit), exponent) / count_positions_per_key();
    };
    if (exponent <= 0) return false;
    progress_.set_limit_increment(static_cast<std::uint32_t>(
        std::log(kTargetGrowth) * get_blind_depth(static_cast<double>(plan_.lower_bound())) /
        std::max(exponent, 1.0)));
    if (predict_gain(progress_.best_known_move_count()) >= kMinGain) return true;
    // A poor solution hides the gain at all depths that the job has the time to reach.
    const double work_factor = std::max(kHorizonWork / count_probed_units(), kMinHorizonFactor);
    const double horizon_depth =
        static_cast<double>(state_.depth()) * std::pow(work_factor, 1 / exponent);
    return predict_gain(horizon_depth) >= kMinHorizonGain && has_distant_goal(exponent);
  }

  [[nodiscard]] double count_probed_units() const {
    return static_cast<double>(progress_.probed_work()) * estimate_key_work();
  }

  // Returns true if an exhaustive search to the depth of the best known solution is infeasible.
  [[nodiscard]] bool has_distant_goal(double exponent) const {
    const double depth_ratio =
        progress_.best_known_move_count() / static_cast<double>(state_.depth() + 1);
    return count_probed_units() >= kMinHorizonSampleWork && exponent > 0 &&
           count_probed_units() * std::pow(depth_ratio, exponent) >= kMaxFeasibleWork &&
           !is_count_feasible(estimate_placement_count());
  }

  [[nodiscard]] bool depends_on_limit() const {
    return catalog_.choose_tables(1, 0).move_limit.has_value();
  }

  // Returns the BoundCost::work of one key of this puzzle's exhaustive search.
  [[nodiscard]] double estimate_key_work() const {
    if (depends_on_limit()) return 1;
    return std::max(1.0, static_cast<double>(state_.neighbor_count()) / kUnitNeighborCount);
  }

  // Returns the cost of a level's tables in such keys.
  [[nodiscard]] std::uint64_t convert_to_keys(const BoundCost& cost) const {
    return static_cast<std::uint64_t>(static_cast<double>(cost.work) / estimate_key_work());
  }

  // Returns what `useful_thread_count` threads do in the time in which all threads do `work`.
  [[nodiscard]] std::uint64_t limit_work(std::uint64_t work,
                                         std::size_t useful_thread_count) const {
    return work * std::min(useful_thread_count, threads_.thread_count) / threads_.thread_count;
  }

  [[nodiscard]] std::optional<double> estimate_placement_count() const {
    constexpr std::size_t kPlacementStateBudget = 10'000;
    const MemoryReservation memory =
        context_.node.memory_accountant.charge_bytes(kEstimateMemoryBytes);
    return count_placements(context_.puzzle, kPlacementStateBudget);
  }

  [[nodiscard]] bool is_count_feasible(std::optional<double> position_count) const {
    return position_count.value_or(INFINITY) / count_positions_per_key() < kMaxFeasibleWork;
  }

  // A key of labels or of weighted positions stands for several positions.
  [[nodiscard]] double count_positions_per_key() const {
    return std::max(1.0, static_cast<double>(count_phase_positions(state_)) /
                             static_cast<double>(state_.phase_work() + 1));
  }

  [[nodiscard]] BoundChoice get_phase_tables() const {
    return decode_bound_choice(state_.phase().tables());
  }

  // Sets bound_ and start_bound_, and records what the tables prove.
  void load_tables(BoundChoice choice) {
    bound_ = nullptr;
    bound_ = catalog_.get_bound(choice, threads_);
    progress_.set_next_level(std::max(progress_.next_level(), choice.level + 1));
    if (!bound_) {
      record_probe("engine.bound_level_too_small");
      if (choice.move_limit) progress_.set_level(0);
      return;
    }
    if (choice.level != progress_.level()) {
      progress_.set_level(choice.level);
      progress_.clear_beam_width();
      progress_.clear_last_work();
      progress_.clear_previous_work();
    }
    bound_->create_evaluator()->evaluate_keys(context_.space->get_start_key(), {&start_bound_, 1});
    // Only an exhaustive search may show that the puzzle is unsolvable.
    if (start_bound_ == kInfiniteBound) return progress_.set_is_disabled(true);
    std::uint64_t lower_bound = start_bound_;
    if (choice.move_limit)
      lower_bound = start_bound_ > *choice.move_limit ? *choice.move_limit + 1 : 0;
    plan_.set_lower_bound(std::max(plan_.lower_bound(), lower_bound));
    if (plan_.lower_bound() >= kInfiniteBound - 1) progress_.set_is_disabled(true);
  }

  [[nodiscard]] std::uint64_t get_capacity_bytes() const {
    const std::uint64_t capacity_bytes =
        std::min(context_.node.memory_accountant.get_capacity_bytes(),
                 context_.prepared->catalog.get_member_capacity());
    if (state_.action() == wire::ROUND_ACTION_PLAN) return capacity_bytes;
    // A probe runs beside an exhaustive search, and the node's admission does not know of it.
    return std::max(capacity_bytes / 4, std::min(capacity_bytes, kMinProbeCapacityBytes));
  }

  [[nodiscard]] bool is_within_limits(const BoundCost& cost) const {
    const std::uint64_t max_positions = context_.invite.options().max_positions();
    return cost.peak_byte_count <= get_capacity_bytes() / 2 &&
           (max_positions == 0 || cost.work <= context_.node.tuning.initial_table_work ||
            cost.work / kBoundedPositionWork <= max_positions);
  }

  // Returns the highest untried level that costs at most `max_work`, or else the current one.
  [[nodiscard]] BoundChoice choose_tables(std::uint64_t max_work) const {
    std::uint32_t best_level = progress_.level();
    for (std::uint32_t level = progress_.next_level(); level < catalog_.get_level_count();
         ++level) {
      const BoundCost cost = catalog_.estimate_cost(level);
      if (is_within_limits(cost) && convert_to_keys(cost) <= max_work) best_level = level;
    }
    return catalog_.choose_tables(best_level, plan_.lower_bound());
  }

  [[nodiscard]] std::uint64_t find_next_level_work() const {
    for (std::uint32_t level = progress_.next_level(); level < catalog_.get_level_count();
         ++level) {
      const BoundCost cost = catalog_.estimate_cost(level);
      if (is_within_limits(cost)) return convert_to_keys(cost);
    }
    return UINT64_MAX;
  }

  // Returns the greatest limit that a search is expected to refute within max_seconds, unless the
  // time suffices for two more increments.
  [[nodiscard]] std::optional<std::uint64_t> find_final_limit() const {
    using Seconds = std::chrono::duration<double>;
    const Seconds max_time(context_.invite.options().max_seconds());
    if (max_time == Seconds::zero() || progress_.last_microseconds() == 0) return std::nullopt;
    const double time_ratio = kFinalSearchTimeShare *
                              (max_time - get_reported_search_time(state_)) /
                              std::chrono::microseconds(progress_.last_microseconds());
    const double increment_count = std::log(std::max(time_ratio, 1.0)) / std::log(kTargetGrowth);
    if (increment_count >= 2) return std::nullopt;
    return progress_.last_limit() +
           static_cast<std::uint64_t>(increment_count * progress_.limit_increment());
  }

  // A limit above the optimum only costs time, and the best known solution is within its own.
  std::uint32_t choose_move_limit() {
    if (progress_.previous_work() > 0 && progress_.last_work() > 0) {
      constexpr double kMinGrowth = 1.01;
      const double growth =
          std::max(kMinGrowth, static_cast<double>(progress_.last_work()) /
                                   static_cast<double>(progress_.previous_work()));
      const double factor = std::min(2.0, std::log(kTargetGrowth) / std::log(growth));
      progress_.set_limit_increment(
          std::lround(factor * (progress_.last_limit() - progress_.previous_limit())));
    }
    const std::uint32_t increment = progress_.limit_increment();
    const std::uint64_t limit = std::max<std::uint64_t>(
        plan_.lower_bound(), find_final_limit().value_or(progress_.last_limit() + increment));
    std::uint64_t max_limit = progress_.best_known_solution().empty()
                                  ? kInfiniteBound - 1
                                  : progress_.best_known_move_count();
    if (const wire::Removal& removal = state_.removal(); removal.optimal_moves() > 0)
      max_limit = std::min(max_limit, removal.optimal_moves() - (removal.keeps_solution() ? 1 : 0));
    return limit + (increment / 2) >= max_limit ? max_limit : limit;
  }

  void search_best_known_solution(std::uint64_t max_work) {
    const bool has_solution = !progress_.best_known_solution().empty();
    const std::uint64_t useless_bound =
        has_solution ? progress_.best_known_move_count() : kMaxBeamMoveCount / 2;
    if (plan_.lower_bound() >= useless_bound) return;
    const auto max_move_count = static_cast<std::uint32_t>(
        has_solution ? progress_.best_known_move_count() - 1
                     : std::clamp(4 * plan_.lower_bound(), kMinBeamMoveCount, kMaxBeamMoveCount));
    const PositionSpace& space = *context_.space;
    const std::uint64_t parallel_width =
        static_cast<std::uint64_t>(static_cast<double>(max_work) * estimate_key_work()) /
        (max_move_count + 1) / (state_.neighbor_count() + 2) / 2;
    // A beam uses one thread per kBeamWidthPerThread, so a wider one takes no longer.
    std::uint64_t width = limit_work(parallel_width, kNarrowThreadCount);
    width = std::bit_floor(width >= kBeamWidthPerThread ? parallel_width : width);
    while (width > 0 &&
           estimate_beam_bytes(space, width, max_move_count) > get_capacity_bytes() / 4)
      width /= 2;
    if (width < std::max(kMinBeamWidth, 2 * progress_.beam_width())) return;
    progress_.set_beam_width(width);
    const MemoryAccountant& accountant = context_.node.memory_accountant;
    const MemoryReservation memory =
        accountant.charge_bytes(estimate_beam_bytes(space, width, max_move_count));
    accountant.restore_headroom();
    std::vector<KeyWord> keys;
    for (const Key& key :
         search_beam(context_.puzzle, space, *bound_, width, max_move_count, threads_))
      keys.insert(keys.end(), key.begin(), key.end());
    if (keys.empty()) return;
    const std::vector<Move> moves = build_solution(context_, keys);
    progress_.set_best_known_move_count(moves.size());
    progress_.set_best_known_solution(encode_solution(moves));
  }

  void set_next_phase(wire::PhaseKind kind, BoundChoice choice) {
    wire::Phase& phase = *plan_.mutable_next_phase();
    phase.set_kind(kind);
    phase.mutable_tables()->set_level(choice.level);
    if (choice.move_limit) phase.mutable_tables()->set_move_limit(*choice.move_limit);
    plan_.set_min_capacity_bytes(2 * catalog_.estimate_cost(choice.level).peak_byte_count);
  }

  const wire::SearchState& state_;
  const AttemptContext& context_;
  const ParallelContext& threads_;
  BoundCatalog& catalog_;
  wire::BoundPlan plan_;
  wire::BoundProgress& progress_ = *plan_.mutable_progress();
  std::shared_ptr<const LowerBound> bound_;  // From the last load_tables.
  MoveBound start_bound_ = 0;
};

}  // namespace

bool is_bound_probe_due(const wire::SearchState& state, const AttemptContext& context) {
  const SearchTuning& tuning = context.node.tuning;
  const std::uint64_t min_work =
      std::max(tuning.min_probe_work * (is_full_job(state) ? kFullJobProbeFactor : 1),
               2 * state.bound_progress().probed_work());
  const bool is_due = tuning.bounded_search_depth ? state.depth() == *tuning.bounded_search_depth
                                                  : forecast_probed_work(state) >= min_work;
  return is_due && !state.is_replay() && !state.bound_progress().is_disabled() &&
         state.phase().kind() == state.exhaustive_phase().kind() && !context.puzzle.goals.empty() &&
         state.goal_key().empty() && state.pending_goal_key().empty() &&
         decode_options(context.invite.options()).representation == RepresentationKind::kAuto &&
         get_main_representation(state) != RepresentationKind::kMatrices;
}

wire::BoundPlan plan_bounded_search(const wire::SearchState& state, const AttemptContext& context,
                                    const ParallelContext& threads) {
  return BoundPlanner(state, context, threads).create_plan();
}

BoundChoice decode_bound_choice(const wire::BoundTables& tables) {
  if (!tables.has_move_limit()) return {tables.level()};
  return {tables.level(), tables.move_limit()};
}

}  // namespace neroli
