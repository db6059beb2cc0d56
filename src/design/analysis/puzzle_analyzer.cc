#include "design/analysis/puzzle_analyzer.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "design/analysis/puzzle_edit.h"
#include "puzzle/position.h"

namespace neroli {
namespace {

// Omitting a piece's moves leaves a shorter solution, unless a goal can refer to that piece,
// or other pieces move with it.
std::vector<std::string> list_removal_candidates(const Puzzle& puzzle, const PuzzleResult& result) {
  std::vector<std::string> labels;
  if (puzzle.goals.empty()) return labels;
  const bool has_groups = RuleTable(puzzle).uses_rule(kGroupRules);
  for (const PieceView& view : list_pieces(puzzle)) {
    const bool is_moved = result.solution &&
                          std::ranges::count(*result.solution, view.piece->label, &Move::piece) > 0;
    if (!is_moved || has_groups || count_goal_placements(puzzle, view.class_index) > 0) {
      labels.push_back(view.piece->label);
    }
  }
  return labels;
}

}  // namespace

std::string describe_analysis_limit(std::string_view subject, std::uint64_t max_positions) {
  return fmt::format(
      "{} has more than {} positions, which is the limit of analyze; submit it without that option",
      subject, max_positions);
}

PuzzleAnalyzer::PuzzleAnalyzer(Puzzle puzzle, const PuzzleResult& result, LocalSearchLimits limits)
    : puzzle_(std::move(puzzle)),
      optimal_moves_(result.optimal_moves),
      limits_(std::move(limits)),
      hasher_(puzzle_),
      search_(create_position_space(puzzle_), limits_),
      untested_labels_(list_removal_candidates(puzzle_, result)) {}

std::optional<PuzzleAnalysis> PuzzleAnalyzer::continue_analysis(std::uint64_t position_budget) {
  for (std::uint64_t position_count = 0; position_count < position_budget;) {
    const std::uint64_t initial_count = search_.get_position_count();
    const bool is_decided =
        removed_label_.empty() ? hash_next_depth() : test_removal_at_next_depth();
    position_count += search_.get_position_count() - initial_count;
    if (is_decided && !start_next_removal()) {
      std::ranges::sort(removable_labels_);
      return PuzzleAnalysis{hasher_.get_hash(), removable_labels_};
    }
  }
  return std::nullopt;
}

// The goal positions identify a component that has any, and are far fewer than its positions.
bool PuzzleAnalyzer::hash_next_depth() {
  if (!complete_next_depth()) return true;
  search_.visit_positions(optimal_moves_ ? kGoalRole : kPreviousRole,
                          [this](const Position& position) { hasher_.add_position(position); });
  return false;
}

bool PuzzleAnalyzer::test_removal_at_next_depth() {
  std::optional<std::uint64_t> move_count;
  if (complete_next_depth()) {
    if (!search_.has_goal()) return search_.get_depth() == optimal_moves_;
    move_count = search_.get_depth();
  }
  if (move_count == optimal_moves_) removable_labels_.push_back(removed_label_);
  return true;
}

bool PuzzleAnalyzer::complete_next_depth() {
  if (search_.complete_next_depth()) return true;
  if (search_.get_state() == LocalSearchState::kComplete) return false;
  const std::string subject =
      removed_label_.empty() ? "the puzzle" : "the puzzle without piece " + removed_label_;
  if (search_.get_state() == LocalSearchState::kPositionLimit) {
    throw AnalysisLimitError(describe_analysis_limit(subject, limits_.max_positions));
  }
  if (search_.get_state() == LocalSearchState::kStopped) {
    throw AnalysisLimitError("the analysis was stopped");
  }
  throw AnalysisMemoryError(fmt::format(
      "analyze cannot search {} in one node's memory; raise --memory or omit that option",
      subject));
}

bool PuzzleAnalyzer::start_next_removal() {
  while (!untested_labels_.empty()) {
    removed_label_ = std::move(untested_labels_.back());
    untested_labels_.pop_back();
    if (const std::optional<Puzzle> reduced_puzzle = remove_piece(puzzle_, removed_label_)) {
      search_ = LocalSearch(create_position_space(*reduced_puzzle), limits_);
      return true;
    }
    // Without the only piece, the start satisfies every goal that places no piece.
    if (list_pieces(puzzle_).size() == 1 && count_goal_placements(puzzle_, 0) == 0 &&
        optimal_moves_ == 0) {
      removable_labels_.push_back(removed_label_);
    }
  }
  return false;
}

}  // namespace neroli
