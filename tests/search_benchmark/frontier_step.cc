#include "frontier_step.h"

#include <algorithm>
#include <array>
#include <utility>

#include "search/block_plan.h"
#include "search/key_array.h"
#include "search/key_sorter.h"
#include "search/run_writer.h"
#include "search/slice_reader.h"

namespace neroli {
namespace {

constexpr KeyWord kUsedMoveMask = (KeyWord{1} << kUsedMoveBitCount) - 1;
// Has about as many positions of depth d as a block of the real step, which has three depths.
constexpr std::size_t kBlockKeyCount = 24 << 10;
constexpr std::size_t kRemoteKeyLimit = 128 << 10;

// Rounds both bounds down, so that all keys of one position are in one interval.
PrefixInterval align_interval(PrefixInterval interval) {
  return {interval.first & ~kUsedMoveMask, ((interval.last + 1) & ~kUsedMoveMask) - 1};
}

// Replaces the ascending `keys` of each position by their OR.
std::span<KeyWord> fold_keys(std::span<KeyWord> keys) {
  if (keys.empty()) return keys;
  std::size_t last_index = 0;
  KeyWord folded = keys.front();
  for (const KeyWord key : keys) {
    const auto is_new = static_cast<KeyWord>((key ^ folded) > kUsedMoveMask);
    last_index += is_new;
    folded = key | (folded & (is_new - 1));
    keys[last_index] = folded;
  }
  return keys.first(last_index + 1);
}

// Merges two ascending arrays that each have one key per position. Returns the end of `output`.
KeyWord* merge_keys(std::span<const KeyWord> left, std::span<const KeyWord> right,
                    KeyWord* output) {
  std::size_t left_index = 0;
  std::size_t right_index = 0;
  while (left_index < left.size() && right_index < right.size()) {
    const KeyWord left_key = left[left_index];
    const KeyWord right_key = right[right_index];
    const auto takes_left = static_cast<KeyWord>(left_key <= (right_key | kUsedMoveMask));
    const auto takes_right = static_cast<KeyWord>(right_key <= (left_key | kUsedMoveMask));
    *output++ = (left_key & -takes_left) | (right_key & -takes_right);
    left_index += takes_left;
    right_index += takes_right;
  }
  output = std::ranges::copy(left.subspan(left_index), output).out;
  return std::ranges::copy(right.subspan(right_index), output).out;
}

class FrontierStepper final : public DepthStepper {
 public:
  explicit FrontierStepper(std::shared_ptr<const PositionSpace> space)
      : space_(std::move(space)), generator_(space_->create_move_generator()) {}

  StepOutput run_step(const StepInput& input) override {
    StepOutput output;
    const RunLimits limits{.payload_size = kRunPayloadSizeLimit};
    RunWriter accepted_writer(1, limits, *input.partition_map, output.next_accepted);
    RunWriter candidate_writer(1, limits, *input.partition_map, output.next_candidates);
    const auto flush_remote_keys = [&] {
      candidate_writer.append_keys(fold_keys(sorter_.sort_unique_keys(remote_keys_.get_words())));
      candidate_writer.finish_runs();
      remote_keys_.clear();
    };
    accepted_reader_.open_slices(input.accepted);
    candidate_reader_.open_slices(input.candidates);
    for (const PrefixInterval& planned_block : plan_blocks(input, kBlockKeyCount)) {
      if (planned_block.last - (planned_block.first & ~kUsedMoveMask) < kUsedMoveMask) continue;
      const PrefixInterval block = align_interval(planned_block);
      next_keys_.clear();
      for (auto keys = read_block(block, output); !keys.empty();) {
        const auto batch = keys.first(std::min(keys.size(), generator_->get_max_batch_size()));
        keys = keys.subspan(batch.size());
        const std::span<KeyWord> successors = generator_->expand_unused_moves(batch).successors;
        output.expanded_count += batch.size();
        output.successor_count += successors.size();
        next_keys_.append_words(partition_keys(successors, 1, block, remote_keys_));
      }
      accepted_writer.append_keys(fold_keys(sorter_.sort_unique_keys(next_keys_.get_words())));
      if (remote_keys_.get_size() >= kRemoteKeyLimit) flush_remote_keys();
    }
    flush_remote_keys();
    accepted_writer.finish_runs();
    return output;
  }

 private:
  // Returns the block's positions of depth d.
  std::span<const KeyWord> read_block(PrefixInterval block, StepOutput& output) {
    output.accepted_digest += accepted_reader_.read_keys(block, accepted_);
    output.candidate_digest += candidate_reader_.read_keys(block, candidates_);
    // The accepted runs are disjoint and ascending.
    const std::span<const KeyWord> accepted = accepted_.buffer.get_words();
    const auto candidates = fold_keys(sorter_.sort_unique_keys(candidates_.buffer.get_words()));
    KeyWord* keys = current_keys_.reserve_words(accepted.size() + candidates.size());
    return {keys, merge_keys(accepted, candidates, keys)};
  }

  std::shared_ptr<const PositionSpace> space_;
  std::unique_ptr<MoveGenerator> generator_;
  SliceReader accepted_reader_{1};
  SliceReader candidate_reader_{1};
  KeySorter sorter_{1};
  DecodedKeys accepted_;
  DecodedKeys candidates_;
  KeyBuffer current_keys_;
  KeyBuffer next_keys_;
  KeyBuffer remote_keys_;
};

}  // namespace

std::unique_ptr<DepthStepper> create_frontier_stepper(std::shared_ptr<const PositionSpace> space) {
  return std::make_unique<FrontierStepper>(std::move(space));
}

}  // namespace neroli
