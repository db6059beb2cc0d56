#include "search/bounds/interval_refiner.h"

#include <algorithm>
#include <utility>

#include "search/bounds/solution_flaws.h"

namespace neroli {
namespace {

// journal/lane-intervals.md has the measurements.
constexpr int kSampleCount = 64;
constexpr std::size_t kCandidateCount = 24;
// The candidates that run at the same time.
constexpr std::size_t kCandidateBatchSize = 8;

// Estimates in the unit of BoundCost::work.
std::uint64_t estimate_split_work(const LotModel& model, const IntervalGraph& graph) {
  constexpr std::uint64_t kSetupWorkPerCar = 4;
  return (kSetupWorkPerCar * model.cars.size()) + graph.get_node_count() + (graph.edge_count / 4);
}

std::uint64_t estimate_replay_work(const LotModel& model, const IntervalGraph& graph) {
  return kSampleCount *
         ((model.cars.size() * (graph.move_limit + 1)) + model.goal_condition_count) / 8;
}

bool is_within_budget(BoundCost cost, BoundCost budget) {
  return cost.work <= budget.work && cost.peak_byte_count <= budget.peak_byte_count;
}

}  // namespace

IntervalRefiner::IntervalRefiner(const LotModel& model)
    : model_(model), landmarks_(model), graph_(create_uncut_graph(model, 0)) {}

IntervalRefiner::Outcome IntervalRefiner::decide_limit(std::uint32_t move_limit, BoundCost budget,
                                                       const ParallelContext& context) {
  while (limit_costs_.size() <= move_limit && last_outcome_ == Outcome::kRefuted) {
    context.throw_if_stopped();
    if (limit_costs_.size() > kMaxGraphLimit || !is_within_budget(cost_, budget) ||
        !run_step(budget.peak_byte_count, context))
      return Outcome::kUnknown;
  }
  const std::size_t last_limit = limit_costs_.size() - 1;
  if (!is_within_budget(limit_costs_[std::min<std::size_t>(move_limit, last_limit)], budget))
    return Outcome::kUnknown;
  return move_limit < last_limit ? Outcome::kRefuted : last_outcome_;
}

void IntervalRefiner::finish_limit(Outcome outcome) {
  limit_costs_.push_back(cost_);
  last_outcome_ = outcome;
  if (outcome != Outcome::kRefuted) return;
  graph_ = create_uncut_graph(model_, graph_.move_limit + 1);
  applied_count_ = 0;
}

bool IntervalRefiner::run_step(std::uint64_t max_byte_count, const ParallelContext& context) {
  if (graph_.get_node_count() == 0) {
    finish_limit(graph_.is_pruned ? Outcome::kRefuted : Outcome::kUnsolvable);
    return true;
  }
  if (applied_count_ < refinements_.size())
    return apply_best_refinement({refinements_[applied_count_]}, max_byte_count, context);

  SolutionFlaws flaws = find_solution_flaws(model_, graph_, kSampleCount);
  if (flaws.has_real_solution && !solved_node_count_) solved_node_count_ = graph_.get_node_count();
  // Further cuts spare the search of the lot the positions that only look close to a goal.
  constexpr std::size_t kMaxSolvedGrowth = 4;
  if (flaws.refinements.empty() ||
      (solved_node_count_ && graph_.get_node_count() > kMaxSolvedGrowth * *solved_node_count_)) {
    finish_limit(Outcome::kSolved);
    return true;
  }
  flaws.refinements.resize(
      std::min(flaws.refinements.size(), solved_node_count_ ? 1 : kCandidateCount));
  const std::uint64_t replay_work = estimate_replay_work(model_, graph_);
  if (!apply_best_refinement(flaws.refinements, max_byte_count, context)) return false;
  cost_.work += replay_work;
  return true;
}

// The best one leaves the fewest nodes.
bool IntervalRefiner::apply_best_refinement(const std::vector<Refinement>& refinements,
                                            std::uint64_t max_byte_count,
                                            const ParallelContext& context) {
  std::uint64_t split_bytes = 0;
  for (const Refinement& refinement : refinements)
    split_bytes = std::max(split_bytes, GraphSplit::estimate_bytes(graph_, refinement));
  const std::uint64_t used_bytes =
      graph_.get_byte_count() + (split_bytes * std::min(refinements.size(), kCandidateBatchSize));
  if (used_bytes > max_byte_count) return false;

  std::vector<std::size_t> node_counts(refinements.size());
  for (std::size_t first = 0; refinements.size() > 1 && first < refinements.size();
       first += kCandidateBatchSize) {
    context.run_parts(std::min(kCandidateBatchSize, refinements.size() - first),
                      [&](std::size_t index) {
                        node_counts[first + index] =
                            GraphSplit(model_, landmarks_, graph_, refinements[first + index],
                                       {.stop_token = context.stop_token})
                                .get_node_count();
                      });
  }
  const Refinement& best = refinements[std::ranges::min_element(node_counts) - node_counts.begin()];
  std::optional<IntervalGraph> graph = GraphSplit(model_, landmarks_, graph_, best, context)
                                           .build_graph(max_byte_count - used_bytes, context);
  if (!graph) return false;

  cost_.work += (refinements.size() * estimate_split_work(model_, graph_)) +
                estimate_split_work(model_, *graph);
  cost_.peak_byte_count = std::max(cost_.peak_byte_count, used_bytes + graph->get_byte_count());
  graph_ = std::move(*graph);
  if (applied_count_++ == refinements_.size()) refinements_.push_back(best);
  return true;
}

}  // namespace neroli
