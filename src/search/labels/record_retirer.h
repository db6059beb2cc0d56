#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <memory>
#include <numeric>
#include <ranges>
#include <span>
#include <vector>

#include "search/labels/depth_counter.h"
#include "search/labels/record_hasher.h"
#include "search/labels/record_queries.h"
#include "search/labels/tombstone_list.h"
#include "search/step/depth_stepper.h"

namespace neroli::labels {

// Counts the records of one step whose depths are final, and replaces them with tombstones.
// Not thread-safe.
template <typename Label>
class RecordRetirer {
 public:
  // The arguments must outlive this object.
  RecordRetirer(ColumnAutomaton& automaton, LabelTable<Label>& table,
                TombstoneList<Label>& tombstones)
      : automaton_(automaton),
        table_(table),
        tombstones_(tombstones),
        counter_(create_depth_counter(automaton)) {}

  // Continues the counts of `output`. The step calls `drain_goals` after it has added to
  // get_goal_labels.
  void begin_step(const StepInput& input, const StepOutput& output,
                  std::function<void()> drain_goals) {
    input_ = &input;
    drain_goals_ = std::move(drain_goals);
    depth_ = input.depth;
    const auto max_age = static_cast<std::uint64_t>(automaton_.get_layout().diameter) + 1;
    first_depth_ = -static_cast<int>(std::min(depth_, max_age));
    histogram_ = output.position_counts;
    histogram_.resize(2 - first_depth_);
    goal_count_ = output.goal_count;
    goal_labels_.clear();
  }

  // Retires the records of table.final_indices, which were classified with `max_depth`.
  void retire_final_records(int max_depth) {
    retire_records(get_span(table_.final_indices), max_depth);
  }

  // Retires all records if none has a position of the step's depth or more, so that a search ends
  // with its last depth. Precondition: no label gives all its positions less than the step's depth.
  void retire_exhausted_bucket() {
    if (has_unfinished_record()) return;
    retire_records(std::views::iota(std::size_t{0}, table_.labels.size()),
                   automaton_.get_layout().diameter);
  }

  // Returns the number of positions up to the step's depth in the records that have not retired.
  // Their depths are final, because every later label has a greater one.
  std::uint64_t count_reached_positions() {
    resize_buffer(views_, table_.labels.size());
    records_.clear();
    LabelView* next_view = views_.data();
    const auto is_reached = [&](LabelIndex index) {
      return table_.labels[index].get_relative_depth(depth_) <= 0;
    };
    for (LabelIndex index = 0; index < table_.labels.size(); ++index) {
      if (table_.is_removed[index] || !is_reached(index)) continue;
      // Only the record's first reached label adds it.
      LabelIndex first_index = index;
      table_.visit_record(table_.labels[index].key, [&](LabelIndex member) {
        if (is_reached(member)) first_index = std::min(first_index, member);
      });
      if (first_index != index) continue;
      LabelView* const first_view = next_view;
      table_.visit_record(table_.labels[index].key, [&](LabelIndex member) {
        if (is_reached(member)) *next_view++ = table_.labels[member].get_view(depth_);
      });
      records_.emplace_back(first_view, next_view);
    }
    const auto counts = count_by_depth(records_).first(1 - first_depth_);
    return std::accumulate(counts.begin(), counts.end(), std::uint64_t{0}, add_counts);
  }

  [[nodiscard]] std::uint64_t get_first_counted_depth() const { return depth_ + first_depth_; }
  [[nodiscard]] const std::vector<std::uint64_t>& get_histogram() const { return histogram_; }
  [[nodiscard]] std::uint64_t get_goal_count() const { return goal_count_; }
  // One label of depth 0 per record and goal term, whose costs are distances from the goal.
  [[nodiscard]] Buffer<Label>& get_goal_labels() { return goal_labels_; }

 private:
  void retire_records(const auto& label_indices, int max_depth) {
    if (label_indices.empty()) return;
    resize_buffer(views_, table_.labels.size());
    records_.clear();
    LabelView* next_view = views_.data();
    for (const std::size_t index : label_indices) {
      if (table_.is_removed[index]) continue;
      const Label& label = table_.labels[index];
      next_view += records_.emplace_back(table_.remove_record(label.key, depth_, next_view)).size();
      tombstones_.add_key(label.key, max_depth);
      if (const GoalMask goals = match_goals(automaton_, label)) record_goals(label, goals);
      if (input_->hashes_all_positions)
        hasher_.hash_record(label.key, label.states.data(), std::nullopt,
                            count_positions(automaton_, label.states), *input_->hasher);
    }
    counter_->count_records(records_, first_depth_, histogram_);
  }

  void record_goals(const Label& label, GoalMask goals) {
    const std::uint64_t count = count_goal_positions(automaton_, label.states.data(), goals);
    goal_count_ = add_counts(goal_count_, count);
    if (input_->hasher != nullptr && !input_->hashes_all_positions)
      hasher_.hash_record(label.key, label.states.data(), goals, count, *input_->hasher);
    if (!input_->collect_goals) return;
    for (; goals != 0; goals &= goals - 1) {
      Label goal_label{label.states, 0, 0, 0, 0, label.key};
      automaton_.convert_to_goal_states(goal_label.states, goals & -goals);
      goal_labels_.push_back(goal_label);
    }
    drain_goals_();
  }

  // The newest label almost always decides.
  bool has_unfinished_record() {
    for (std::size_t index = table_.labels.size(); index-- > 0;) {
      if (table_.is_removed[index]) continue;
      views_.clear();
      table_.visit_record(table_.labels[index].key, [&](LabelIndex member) {
        views_.push_back(table_.labels[member].get_view(depth_));
      });
      const bool is_newest_label = views_[0].states == table_.labels[index].states.data();
      if (is_newest_label && is_unfinished(get_span(views_))) return true;
    }
    return false;
  }

  bool is_unfinished(RecordLabels labels) {
    if (labels.size() == 1 || std::ranges::min(labels, {}, &LabelView::depth).depth >= 0)
      return true;
    // Each step would otherwise count a large record again.
    constexpr std::uint64_t kMinLargeRecordSize = 1 << 16;
    const std::span states(labels[0].states, automaton_.get_layout().columns.size());
    if (count_positions(automaton_, states) >= kMinLargeRecordSize &&
        estimate_max_depth(automaton_, labels) >= 0)
      return true;
    return std::ranges::any_of(count_by_depth({&labels, 1}).subspan(-first_depth_),
                               [](std::uint64_t count) { return count > 0; });
  }

  // Returns the histogram of `records` from first_depth_ on. It is valid until the next call.
  std::span<const std::uint64_t> count_by_depth(std::span<const RecordLabels> records) {
    trial_histogram_.assign(histogram_.size() + automaton_.get_layout().diameter, 0);
    counter_->count_records(records, first_depth_, trial_histogram_);
    return trial_histogram_;
  }

  ColumnAutomaton& automaton_;
  LabelTable<Label>& table_;
  TombstoneList<Label>& tombstones_;
  std::unique_ptr<DepthCounter> counter_;
  std::uint64_t depth_ = 0;
  const StepInput* input_ = nullptr;
  std::function<void()> drain_goals_;
  RecordHasher hasher_{automaton_};
  int first_depth_ = 0;  // Of histogram_, relative to depth_.
  std::vector<std::uint64_t> histogram_;
  std::uint64_t goal_count_ = 0;
  Buffer<Label> goal_labels_;
  Buffer<LabelView> views_;
  std::vector<RecordLabels> records_;
  std::vector<std::uint64_t> trial_histogram_;
};

}  // namespace neroli::labels
