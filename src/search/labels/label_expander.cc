// Selects the moves of a group of labels with one label per vector lane, and then applies them one
// cell at a time.

#include "search/labels/label_expander.h"

#include <algorithm>
#include <array>
#include <bit>
#include <type_traits>
#include <vector>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "search/labels/label_expander.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "search/labels/slide_selector-inl.h"

HWY_BEFORE_NAMESPACE();
namespace neroli::labels::HWY_NAMESPACE {
namespace {

template <typename Label>
class VectorExpander final : public LabelExpander<Label> {
 public:
  VectorExpander(const RowMoves& row_moves, ColumnAutomaton& automaton)
      : layout_(automaton.get_layout()),
        row_moves_(row_moves),
        automaton_(automaton),
        selector_(layout_, row_moves) {
    reserve_tasks(selector_.get_max_slide_count());
  }

  void expand_labels(std::span<const Label> labels, Buffer<Label>& local_candidates,
                     Buffer<Label>& remote_candidates) override {
    load_group(labels);
    load_conflicts(labels);
    Task* task = tasks_.data();
    selector_.select_slides(group_, labels.size(),
                            [&](std::uint32_t parent, std::uint32_t step, EndColumns end_columns) {
                              *task++ = {parent, parent, step, 0, end_columns};
                            });
    for (std::size_t index = 0; index < labels.size(); ++index) {
      results_[index] = labels[index];
      results_[index].sleep_set = group_.sleep_sets[index];
    }
    pending_task_count_ = task - tasks_.data();
    finished_task_count_ = candidate_count_ = 0;
    while (pending_task_count_ > 0) run_pending_tasks();
    route_candidates(local_candidates, remote_candidates);
  }

 private:
  using Key = typename Label::Key;

  // One result of one step of a slide. Task i writes results_[kExpansionGroupSize + i].
  struct Task {
    std::uint32_t parent;  // Indexes results_: the label before the slide.
    std::uint32_t source;  // The label before the step.
    std::uint32_t step;
    std::uint32_t alternative;  // The result of blocking the entered cell; 0 is the first.
    EndColumns end_columns;
  };

  void reserve_tasks(std::size_t task_count) {
    constexpr std::size_t kMaxTaskCount = std::size_t{1} << 16;
    if (task_count < tasks_.size()) return;
    enforce_limit("successors of 16 labels", task_count, kMaxTaskCount);
    resize_buffer(tasks_, task_count + 1);
    resize_buffer(candidate_tasks_, task_count + 1);
    resize_buffer(results_, kExpansionGroupSize + task_count);
  }

  HWY_NOINLINE void load_group(std::span<const Label> labels) {
    for (std::size_t column = 0; column < layout_.columns.size(); ++column) {
      group_.conflict_rows[column] = {};
      for (std::size_t index = 0; index < labels.size(); ++index) {
        group_.enterable_rows[column][index] =
            automaton_.get_state(labels[index].states[column]).enterable_rows;
      }
    }
    for (std::size_t row = 0; row < layout_.rows.size(); ++row) {
      const KeyedLane& lane = layout_.rows[row];
      const CellMask* const occupancies = lane.get_occupancies().data();
      for (std::size_t index = 0; index < labels.size(); ++index) {
        const std::uint32_t placement = lane.get_key_field(labels[index].key);
        group_.placements[row][index] = placement;
        group_.occupancies[row][index] = occupancies[placement];
      }
    }
  }

  HWY_NOINLINE void load_conflicts(std::span<const Label> labels) {
    alignas(64) GroupValues freed_columns{};
    for (std::size_t index = 0; index < labels.size(); ++index) {
      const RowMove& move = row_moves_.moves[labels[index].last_move];
      group_.car_ranks[index] = move.car_rank;
      group_.sleep_sets[index] = labels[index].sleep_set;
      group_.same_car_columns[0][index] = group_.same_car_columns[1][index] = move.next_column;
      freed_columns[index] = move.freed_columns;
    }
    visit_group_bits(freed_columns, layout_.columns.size(),
                     [&](std::size_t column, std::size_t index) HWY_ATTR {
                       const RowMove& move = row_moves_.moves[labels[index].last_move];
                       const Conflicts conflicts =
                           automaton_.get_conflicts(labels[index].states[column], move.row);
                       group_.conflict_rows[column][index] = conflicts.rows;
                       const std::uint32_t can_return =
                           (move.vacated_columns >> column) & conflicts.is_crossable;
                       group_.same_car_columns[1][index] |= move.return_columns * can_return;
                     });
  }

  HWY_INLINE void prefetch_transitions() const {
    for (const Task& task : std::span(&tasks_[finished_task_count_], pending_task_count_)) {
      const RowStep& step = row_moves_.steps[task.step];
      automaton_.prefetch_step(results_[task.parent].states[step.vacated_column],
                               results_[task.source].states[step.entered_column], step.row);
    }
  }

  // A task appends up to two others: the next result of its step, and the next step of its slide.
  // Unlike recursion, this has no branch that depends on the labels.
  HWY_NOINLINE void run_pending_tasks() {
    const std::size_t end_index = finished_task_count_ + pending_task_count_;
    reserve_tasks(end_index + (2 * pending_task_count_));
    prefetch_transitions();
    Label* const results = results_.data();
    Task* const tasks = tasks_.data();
    const RowStep* const steps = row_moves_.steps.data();
    Task* next_task = tasks + end_index;
    std::uint32_t* next_candidate = &candidate_tasks_[candidate_count_];
    const std::uint16_t parent_depth = results[0].depth;
    for (std::size_t index = finished_task_count_; index < end_index; ++index) {
      const Task& task = tasks[index];
      const RowStep& step = steps[task.step];
      const Transition departure =
          automaton_.leave_cell(results[task.parent].states[step.vacated_column], step.row);
      const Label& source = results[task.source];
      const Transition blocking =
          automaton_.block_cell(source.states[step.entered_column], step.row, task.alternative);
      const auto result_index = static_cast<std::uint32_t>(kExpansionGroupSize + index);
      Label& result = results[result_index];
      apply_step(source, task.source < kExpansionGroupSize, step, departure, blocking, result);

      *next_candidate = index;
      next_candidate += task.end_columns[result.depth != parent_depth] >> step.entered_column & 1;
      const EndColumns ends = task.end_columns;
      // leave_cell covers the alternatives of a cell that the car passes.
      const CellMask covering_ends = ends[1] & step.covering_columns;
      *next_task = {
          task.parent, task.source, task.step, blocking.alternative, {ends[0], covering_ends}};
      next_task += (blocking.alternative != 0) & (covering_ends != 0);
      *next_task = {task.parent, result_index, step.next_step, 0, ends};
      next_task += (ends[1] & step.further_columns) != 0;
    }
    candidate_count_ = next_candidate - candidate_tasks_.data();
    finished_task_count_ = end_index;
    pending_task_count_ = next_task - (tasks + end_index);
  }

  // The result's depth does not include the move of the row's car.
  HWY_INLINE static void apply_step(const Label& source, bool is_first_step, const RowStep& step,
                                    Transition departure, Transition blocking, Label& result) {
    const std::array<std::uint16_t, 2> moves{source.last_move, step.null_move};
    result.states = source.states;
    result.states[step.vacated_column] = departure.state;
    result.states[step.entered_column] = blocking.state;
    result.depth = source.depth + blocking.extra_cost;
    result.max_cost = 0;
    result.last_move = moves[is_first_step] + step.direction;
    result.sleep_set = source.sleep_set | step.sleep_bits;
    result.key = source.key + (static_cast<Key>(step.placement_delta) << step.row_shift) +
                 (static_cast<Key>(departure.component_delta) << step.vacated_shift) +
                 (static_cast<Key>(blocking.component_delta) << step.entered_shift);
  }

  HWY_NOINLINE void route_candidates(Buffer<Label>& local_candidates,
                                     Buffer<Label>& remote_candidates) {
    const auto extend_buffer = [&](Buffer<Label>& buffer) {
      resize_buffer(buffer, buffer.size() + candidate_count_);
      return buffer.data() + buffer.size() - candidate_count_;
    };
    Label* next_local = extend_buffer(local_candidates);
    Label* next_remote = extend_buffer(remote_candidates);
    const Key bucket_size = Key{1} << layout_.bucket_shift;
    for (const std::uint32_t index : std::span(candidate_tasks_.data(), candidate_count_)) {
      const Label& result = results_[kExpansionGroupSize + index];
      const bool is_local = (result.key ^ results_[tasks_[index].parent].key) < bucket_size;
      Label& candidate = *std::array{next_remote, next_local}[is_local];
      candidate = result;
      candidate.depth = result.depth + 1;
      next_local += is_local;
      next_remote += !is_local;
    }
    resize_buffer(local_candidates, next_local - local_candidates.data());
    resize_buffer(remote_candidates, next_remote - remote_candidates.data());
  }

  const LabelLayout& layout_;
  const RowMoves& row_moves_;
  ColumnAutomaton& automaton_;
  SlideSelector selector_;
  LabelGroup group_{};
  Buffer<Task> tasks_;
  Buffer<Label> results_;  // The group, and then each task's result.
  Buffer<std::uint32_t> candidate_tasks_;
  std::size_t finished_task_count_ = 0;
  std::size_t pending_task_count_ = 0;
  std::size_t candidate_count_ = 0;
};

}  // namespace

// Highway dispatches only functions that are not templates.
void create_any_expander(const RowMoves& row_moves, ColumnAutomaton& automaton,
                         AnyLabelExpander& expander) {
  std::visit(
      [&]<typename Label>(std::unique_ptr<LabelExpander<Label>>& pointer) {
        pointer = std::make_unique<VectorExpander<Label>>(row_moves, automaton);
      },
      expander);
}

}  // namespace neroli::labels::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace neroli::labels {

HWY_EXPORT(create_any_expander);

void assign_label_expander(const RowMoves& row_moves, ColumnAutomaton& automaton,
                           AnyLabelExpander& expander) {
  HWY_DYNAMIC_DISPATCH(create_any_expander)(row_moves, automaton, expander);
}

}  // namespace neroli::labels
#endif
