#include "search/depth_step.h"

#include <algorithm>
#include <initializer_list>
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

// Input keys of a block whose table fills about two thirds of a 1 MiB cache.
constexpr std::size_t kBlockWordCount = 32 << 10;
// Cross-block successors per sort. Each sort adds a run per owner that later tasks must read.
constexpr std::size_t kRemoteWordLimit = 256 << 10;
// An upper estimate of all scratch memory per input word of a block.
constexpr std::size_t kScratchBytesPerWord = 128;

// Candidates form clusters about as wide as their parents' intervals, with other tasks in between.
KeyWord compute_width(std::span<const PrefixInterval> intervals) {
  return intervals.empty() ? 0 : intervals.back().last - intervals.front().first;
}

class BlockStepper final : public DepthStepper {
 public:
  BlockStepper(std::shared_ptr<const PositionSpace> space, std::size_t scratch_byte_limit)
      : space_(std::move(space)),
        generator_(space_->create_move_generator()),
        key_word_count_(space_->get_key_word_count()),
        is_bipartite_(space_->is_bipartite()),
        block_key_count_(std::min(kBlockWordCount * (is_bipartite_ ? 2 : 1),
                                  scratch_byte_limit / kScratchBytesPerWord) /
                         key_word_count_),
        remote_word_limit_(std::min(kRemoteWordLimit, scratch_byte_limit / kScratchBytesPerWord)) {}

  StepOutput run_step(const StepInput& input) override {
    Task task(input, key_word_count_);
    older_reader_.open_slices(input.older);
    previous_reader_.open_slices(input.previous);
    accepted_reader_.open_slices(input.accepted);
    candidate_reader_.open_slices(input.candidates);
    remote_keys_.clear();
    for (const PrefixInterval& block : plan_blocks(input, block_key_count_)) {
      read_block(block, task.output);
      complete_block(task);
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
          candidate_writer(create_writer(key_word_count, output.next_candidates,
                                         compute_width(input.intervals))),
          goal_writer(create_writer(key_word_count, output.goals)) {}

    RunWriter create_writer(std::size_t key_word_count, std::vector<OwnedRun>& runs,
                            KeyWord prefix_gap_limit = kMaxPrefix) const {
      return {key_word_count, {kRunPayloadSizeLimit, prefix_gap_limit}, *input.partition_map, runs};
    }

    const StepInput& input;
    StepOutput output;
    RunWriter admitted_writer;
    RunWriter accepted_writer;
    RunWriter candidate_writer;
    RunWriter goal_writer;
  };

  void read_block(PrefixInterval block, StepOutput& output) {
    older_keys_.clear();
    previous_keys_.clear();
    current_keys_.clear();
    candidate_keys_.clear();
    output.older_digest += older_reader_.read_keys(block, older_keys_);
    output.previous_digest += previous_reader_.read_keys(block, previous_keys_);
    generator_->set_previous_depth(previous_keys_.get_words());
    output.accepted_digest += accepted_reader_.read_keys(block, current_keys_);
    output.candidate_digest += candidate_reader_.read_keys(block, candidate_keys_);
  }

  // Leaves the positions of depth d in current_keys_, and in the table every known position that
  // can be one of their successors.
  void complete_block(Task& task) {
    const bool has_candidates = candidate_keys_.get_size() > 0;
    if (is_bipartite_ && task.input.has_single_source) {
      // Parity keeps candidates out of depth d - 1 and successors out of depth d, so two tables of
      // half the size suffice.
      if (has_candidates) {
        load_table({&older_keys_, &current_keys_}, candidate_keys_.get_size() / 4);
        admit_candidates(task);
      }
      load_table({&previous_keys_}, current_keys_.get_size() * 5 / 4);
    } else if (has_candidates) {
      load_table({&older_keys_, &previous_keys_, &current_keys_},
                 std::max(current_keys_.get_size(), candidate_keys_.get_size() / 4));
      admit_candidates(task);
    } else {
      load_table({&previous_keys_, &current_keys_}, current_keys_.get_size() * 5 / 4);
    }
  }

  void load_table(std::initializer_list<const KeyBuffer*> buffers,
                  std::size_t expected_new_word_count) {
    std::size_t word_count = expected_new_word_count;
    for (const KeyBuffer* buffer : buffers) word_count += buffer->get_size();
    table_.reset_keys(word_count / key_word_count_);
    for (const KeyBuffer* buffer : buffers) table_.load_keys(buffer->get_words());
  }

  void admit_candidates(Task& task) {
    const std::size_t accepted_size = current_keys_.get_size();
    table_.insert_keys(candidate_keys_.get_words(), current_keys_);
    const auto admitted_keys =
        sorter_.sort_unique_keys(current_keys_.get_words().subspan(accepted_size));
    current_keys_.truncate_words(accepted_size + admitted_keys.size());
    task.admitted_writer.append_keys(admitted_keys);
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
                         next_keys_);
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
  bool is_bipartite_;
  std::size_t block_key_count_;
  std::size_t remote_word_limit_;
  SliceReader older_reader_{key_word_count_};
  SliceReader previous_reader_{key_word_count_};
  SliceReader accepted_reader_{key_word_count_};
  SliceReader candidate_reader_{key_word_count_};
  BlockTable table_{key_word_count_};
  KeySorter sorter_{key_word_count_};
  KeyBuffer older_keys_;
  KeyBuffer previous_keys_;
  KeyBuffer candidate_keys_;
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
