#include "design/forecast/placement_count.h"

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <cmath>
#include <numeric>
#include <random>
#include <utility>

#include "design/forecast/piece_groups.h"
#include "puzzle/goal_parity.h"
#include "search/local/local_search.h"

namespace neroli {
namespace {

constexpr double kMaxPlacementCount = 1e300;
constexpr std::size_t kSampleCount = 5;
constexpr std::size_t kMaxStatesPerCell = 4000;
// A cell's successor states are sampled whenever they reach this multiple of the kept ones.
constexpr std::size_t kMaxStateGrowth = 2;

// The partial placements that leave the same problem for the remaining cells.
struct PlacementState {
  BoardMask covered_cells;                                         // Bit 0 is the next cell.
  boost::container::small_vector<std::uint8_t, 32> placed_counts;  // By group.
  int empty_count = 0;                                             // Of the remaining cells.
  int piece_count = 0;                                             // Unplaced, and in no lane.
  double weight = 1;

  // A collision only perturbs the estimate.
  [[nodiscard]] std::size_t compute_hash() const {
    std::size_t hash = std::hash<BoardMask>()(covered_cells);
    boost::hash_range(hash, placed_counts.data(), placed_counts.data() + placed_counts.size());
    return hash;
  }
};

// Scans the cells in order. A free cell stays empty or anchors the next member of a group.
class PlacementCounter {
 public:
  PlacementCounter(const Puzzle& puzzle, std::span<const PieceGroup> groups,
                   std::size_t state_budget, std::uint64_t seed)
      : groups_(groups), states_(1), random_(seed) {
    PlacementState& state = states_.front();
    state.placed_counts.resize(groups_.size());
    for (const PieceGroup& group : groups_) {
      if (!group.front().is_in_lane) state.piece_count += static_cast<int>(group.size()) - 1;
      for (const GroupMember& member : group) {
        state.empty_count -= static_cast<int>(member.shape.count());
        for (std::size_t cell = 0; cell < puzzle.terrain.size(); ++cell) {
          if (member.anchors[cell]) remaining_cells_ |= member.shape << cell;
        }
      }
    }
    state.empty_count += static_cast<int>(remaining_cells_.count());
    max_state_count_ =
        std::clamp<std::size_t>(state_budget / remaining_cells_.count(), 1, kMaxStatesPerCell);
    for (int count = 1; count <= state.empty_count + state.piece_count; ++count) {
      log_factorials_.push_back(log_factorials_.back() + std::log(count));
    }
  }

  // Returns 0 if no sample is a placement. Call it once.
  double count_placements() {
    double log_count = 0;
    for (; remaining_cells_.any(); ++cell_) {
      if (!remaining_cells_[cell_]) {
        for (PlacementState& state : states_) state.covered_cells >>= 1;
        continue;
      }
      remaining_cells_.reset(cell_);
      scan_cell();
      if (states_.empty()) return 0;
      double weight_sum = 0;
      for (const PlacementState& state : states_) weight_sum += state.weight;
      for (PlacementState& state : states_) state.weight /= weight_sum;
      log_count += std::log(weight_sum);
    }
    return std::exp(log_count);
  }

  [[nodiscard]] bool is_sampled() const { return is_sampled_; }

 private:
  void scan_cell() {
    std::vector<std::size_t> group_indices;
    const auto has_anchor = [&](const GroupMember& member) { return member.anchors[cell_]; };
    for (std::size_t index = 0; index < groups_.size(); ++index) {
      if (std::ranges::any_of(groups_[index], has_anchor)) group_indices.push_back(index);
    }
    // With many distinct pieces, the successors of a state dominate the time.
    const std::size_t kept_count = std::max<std::size_t>(
        1, max_state_count_ / (1 + (group_indices.size() * groups_.size() / 128)));
    sample_states(kept_count);
    for (const PlacementState& state : std::exchange(states_, {})) {
      expand_state(state, group_indices);
      if (states_.size() >= kMaxStateGrowth * kMaxStatesPerCell) sample_states(kMaxStatesPerCell);
    }
  }

  void expand_state(const PlacementState& state, std::span<const std::size_t> group_indices) {
    // A group for which this cell is the last possible anchor excludes every other choice.
    const auto forced = std::ranges::find_if(group_indices, [&](std::size_t index) {
      return groups_[index][state.placed_counts[index]].completion_counts[cell_ + 1] == 0;
    });
    const bool is_covered = state.covered_cells[0];
    if (forced == group_indices.end() && (is_covered || state.empty_count > 0)) {
      PlacementState successor = state;
      if (!is_covered) --successor.empty_count;
      add_state(std::move(successor));
    }
    if (forced != group_indices.end()) group_indices = {forced, 1};
    for (const std::size_t index : group_indices) {
      const GroupMember& member = groups_[index][state.placed_counts[index]];
      if (!member.anchors[cell_] || (member.shape & state.covered_cells).any()) continue;
      PlacementState successor = state;
      successor.covered_cells |= member.shape;
      ++successor.placed_counts[index];
      if (!member.is_in_lane) --successor.piece_count;
      add_state(std::move(successor));
    }
  }

  void add_state(PlacementState state) {
    state.covered_cells >>= 1;
    const auto [entry, is_new] = state_indices_.try_emplace(state.compute_hash(), states_.size());
    if (is_new) {
      states_.push_back(std::move(state));
    } else {
      states_[entry->second].weight += state.weight;
    }
  }

  // Returns the square root of each state's approximate share of the count, up to a factor.
  [[nodiscard]] std::vector<double> compute_priorities() const {
    const double log_cell_count = std::log(remaining_cells_.count() + 2);
    std::vector<double> priorities;
    for (const PlacementState& state : states_) {
      long double product = state.weight;
      for (std::size_t index = 0; index < groups_.size(); ++index) {
        const GroupMember& member = groups_[index][state.placed_counts[index]];
        std::size_t anchor = member.next_anchors[cell_];
        while (anchor + 1 < member.next_anchors.size() && state.covered_cells[anchor - cell_]) {
          anchor = member.next_anchors[anchor + 1];
        }
        product *= member.completion_counts[anchor];
      }
      priorities.push_back(static_cast<double>(std::log(product)) +
                           log_factorials_[state.piece_count + state.empty_count] -
                           log_factorials_[state.empty_count] -
                           (state.piece_count * log_cell_count));
    }
    const double maximum =
        std::max(std::ranges::max(priorities), std::numeric_limits<double>::lowest());
    for (double& priority : priorities) priority = std::exp((priority - maximum) / 2);
    return priorities;
  }

  // Keeps at most about `kept_count` states by systematic sampling, with unbiased weights.
  void sample_states(std::size_t kept_count) {
    state_indices_.clear();
    if (states_.size() <= kept_count) return;
    is_sampled_ = true;
    const std::vector<double> priorities = compute_priorities();
    const double scale = static_cast<double>(kept_count) /
                         std::max(1.0, std::reduce(priorities.begin(), priorities.end()));
    double offset = std::generate_canonical<double, 64>(random_);
    auto priority = priorities.begin();
    for (PlacementState& state : states_) {
      const double probability = std::min(1.0, *priority++ * scale);
      offset += probability;
      state.weight = offset >= 1 ? state.weight / probability : 0;
      offset -= std::floor(offset);
    }
    std::erase_if(states_, [](const PlacementState& state) { return state.weight == 0; });
  }

  std::span<const PieceGroup> groups_;
  BoardMask remaining_cells_;  // Those that some piece can cover.
  std::size_t cell_ = 0;
  std::size_t max_state_count_ = 0;
  std::vector<double> log_factorials_{0};
  std::vector<PlacementState> states_;
  boost::unordered_flat_map<std::size_t, std::size_t> state_indices_;  // By hash.
  std::mt19937_64 random_;
  bool is_sampled_ = false;
};

}  // namespace

std::optional<double> count_placements(const Puzzle& puzzle, std::size_t state_budget,
                                       double sampling_margin) {
  const std::vector<PieceGroup> groups = create_piece_groups(puzzle);
  std::vector<double> counts;
  for (std::uint64_t seed = 0; seed < kSampleCount; ++seed) {
    // The first scan has the whole budget, so that it is exact if possible. The others share it.
    PlacementCounter counter(puzzle, groups,
                             seed == 0 ? state_budget : state_budget / (kSampleCount - 1), seed);
    counts.push_back(counter.count_placements());
    if (!counter.is_sampled()) break;
  }
  // One sample is more often too low than too high, so the greatest is used, with a margin.
  const auto [min_count, max_count] = std::ranges::minmax(counts);
  const double bound =
      counts.size() == 1
          ? std::round(max_count)
          : std::round(sampling_margin * (max_count + ((max_count - min_count) / 4)));
  if (bound <= 0 || bound >= kMaxPlacementCount) return std::nullopt;
  // Exchanging two such tiles pairs each reachable placement with an unreachable one.
  const auto have_equal_anchors = [](const PieceGroup& left, const PieceGroup& right) {
    return left.size() == 2 && right.size() == 2 && left[0].anchors == right[0].anchors;
  };
  const bool is_half_reachable =
      has_parity_invariant(puzzle) &&
      std::ranges::adjacent_find(groups, have_equal_anchors) != groups.end();
  return is_half_reachable ? std::ceil(bound / 2) : bound;
}

std::optional<double> estimate_position_count(const Puzzle& puzzle, std::size_t effort_divisor) {
  constexpr std::size_t kMaxSuccessorWordCount = 2'000'000;
  // Carried subsets can give the start alone a gigabyte of successors.
  constexpr std::size_t kMaxStartWordCount = 16'000'000;
  constexpr std::size_t kStateBudget = 400'000;
  // All samples can be too low together, and their range then understates the error.
  constexpr double kSamplingMargin = 1.5;
  const std::shared_ptr<const PositionSpace> space = create_position_space(puzzle);
  const std::size_t words_per_position =
      (space->get_max_move_count() + 1) * space->get_key_word_count();
  LocalSearch search(space, {.max_positions = std::max<std::size_t>(
                                 1, kMaxSuccessorWordCount / effort_divisor / words_per_position)});
  while (words_per_position <= kMaxStartWordCount && search.complete_next_depth()) {
  }
  const auto found_count = static_cast<double>(search.get_position_count());
  if (search.get_state() == LocalSearchState::kComplete) return found_count;
  const std::optional<double> placement_count =
      count_placements(puzzle, kStateBudget / effort_divisor, kSamplingMargin);
  return placement_count >= found_count ? placement_count : std::nullopt;
}

}  // namespace neroli
