#include "search/depth_step.h"

#include <algorithm>
#include <utility>

#include "search/block_plan.h"
#include "search/block_table.h"
#include "search/key_array.h"
#include "search/key_buffer.h"
#include "search/key_sorter.h"
#include "search/run_writer.h"
#include "search/slice_reader.h"

namespace neroli {
namespace {

constexpr std::size_t kRunPayloadSizeLimit = 240 << 10;

class BlockStepper final : public DepthStepper {
 public:
  BlockStepper(std::shared_ptr<const PositionSpace> space, std::size_t scratch_byte_limit)
      : space_(std::move(space)),
        generator_(space_->create_move_generator()),
        key_word_count_(space_->get_key_word_count()),
        block_key_count_(std::min<std::size_t>(65536, scratch_byte_limit / 128) / key_word_count_),
        remote_word_limit_(std::min<std::size_t>(1 << 18, scratch_byte_limit / 64)) {}

  StepOutput run_step(const StepInput& input) override {
    Task task(input, key_word_count_);
    older_reader_.open_slices(input.older);
    previous_reader_.open_slices(input.previous);
    accepted_reader_.open_slices(input.accepted);
    candidate_reader_.open_slices(input.candidates);
    remote_keys_.clear();
    for (const PrefixInterval& block : plan_blocks(input, block_key_count_)) {
      complete_block(block, task);
      expand_block(block, task);
    }
    flush_remote_keys(task);
    task.admitted_writer.finish_runs();
    task.accepted_writer.finish_runs();
    task.goal_writer.finish_runs();
    return std::move(task.output);
  }

 private:
  // The state of one run_step call.
  struct Task {
    Task(const StepInput& step_input, std::size_t key_word_count)
        : input(step_input),
          admitted_writer(create_writer(key_word_count, output.admitted)),
          accepted_writer(create_writer(key_word_count, output.next_accepted)),
          candidate_writer(create_writer(key_word_count, output.next_candidates)),
          goal_writer(create_writer(key_word_count, output.goals)) {}

    RunWriter create_writer(std::size_t key_word_count, std::vector<OwnedRun>& runs) const {
      return {key_word_count, kRunPayloadSizeLimit, *input.partition_map, runs};
    }

    const StepInput& input;
    StepOutput output;
    RunWriter admitted_writer;
    RunWriter accepted_writer;
    RunWriter candidate_writer;
    RunWriter goal_writer;
  };

  // Leaves the positions of depth d in current_keys_.
  void complete_block(PrefixInterval block, Task& task) {
    known_keys_.clear();
    current_keys_.clear();
    next_keys_.clear();
    task.output.older_digest += older_reader_.read_keys(block, known_keys_);
    task.output.previous_digest += previous_reader_.read_keys(block, known_keys_);
    task.output.accepted_digest += accepted_reader_.read_keys(block, current_keys_);
    task.output.candidate_digest += candidate_reader_.read_keys(block, next_keys_);
    table_.reset_keys((known_keys_.get_size() + (2 * current_keys_.get_size())) / key_word_count_);
    table_.insert_keys(known_keys_.get_words(), nullptr);
    table_.insert_keys(current_keys_.get_words(), nullptr);
    const std::size_t accepted_size = current_keys_.get_size();
    table_.insert_keys(next_keys_.get_words(), &current_keys_);
    task.admitted_writer.append_keys(
        sorter_.sort_unique_keys(current_keys_.get_words().subspan(accepted_size)));
  }

  void expand_block(PrefixInterval block, Task& task) {
    next_keys_.clear();
    goal_keys_.clear();
    const std::size_t batch_word_count = generator_->get_max_batch_size() * key_word_count_;
    for (std::span<const KeyWord> keys = current_keys_.get_words(); !keys.empty();) {
      const auto batch = keys.first(std::min(keys.size(), batch_word_count));
      keys = keys.subspan(batch.size());
      const auto [successors, goal_keys] = generator_->expand_keys(batch);
      task.output.expanded_count += batch.size() / key_word_count_;
      task.output.successor_count += successors.size() / key_word_count_;
      goal_keys_.append_words(goal_keys);
      table_.insert_keys(partition_keys(successors, key_word_count_, block, remote_keys_),
                         &next_keys_);
      if (remote_keys_.get_size() >= remote_word_limit_) flush_remote_keys(task);
    }
    task.accepted_writer.append_keys(sorter_.sort_unique_keys(next_keys_.get_words()));
    record_goals(task);
  }

  void flush_remote_keys(Task& task) {
    task.candidate_writer.append_keys(sorter_.sort_unique_keys(remote_keys_.get_words()));
    task.candidate_writer.finish_runs();
    remote_keys_.clear();
  }

  void record_goals(Task& task) {
    if (goal_keys_.get_size() == 0) return;
    task.output.goal_count += goal_keys_.get_size() / key_word_count_;
    if (task.input.collect_goals) {
      task.goal_writer.append_keys(sorter_.sort_unique_keys(goal_keys_.get_words()));
    }
    if (task.input.find_smallest_goal) {
      if (task.output.smallest_goal) goal_keys_.append_words(*task.output.smallest_goal);
      task.output.smallest_goal = space_->find_smallest_position(goal_keys_.get_words());
    }
  }

  std::shared_ptr<const PositionSpace> space_;
  std::unique_ptr<MoveGenerator> generator_;
  std::size_t key_word_count_;
  std::size_t block_key_count_;
  std::size_t remote_word_limit_;
  SliceReader older_reader_{key_word_count_};
  SliceReader previous_reader_{key_word_count_};
  SliceReader accepted_reader_{key_word_count_};
  SliceReader candidate_reader_{key_word_count_};
  BlockTable table_{key_word_count_};
  KeySorter sorter_{key_word_count_};
  KeyBuffer known_keys_;
  KeyBuffer current_keys_;
  KeyBuffer next_keys_;
  KeyBuffer remote_keys_;
  KeyBuffer goal_keys_;
};

}  // namespace

std::unique_ptr<DepthStepper> create_depth_stepper(std::shared_ptr<const PositionSpace> space,
                                                   std::size_t scratch_byte_limit) {
  return std::make_unique<BlockStepper>(std::move(space), scratch_byte_limit);
}

}  // namespace neroli
