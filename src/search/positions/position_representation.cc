#include "search/positions/position_representation.h"

#include <algorithm>
#include <iterator>
#include <utility>

#include "search/keys/key_set.h"
#include "search/keys/key_sorter.h"
#include "search/positions/depth_step.h"
#include "search/positions/run_merge.h"
#include "search/runs/run_writer.h"

namespace neroli {

namespace {

class PositionRepresentation : public Representation {
 public:
  explicit PositionRepresentation(std::shared_ptr<const PositionSpace> space)
      : space_(std::move(space)), key_word_count_(space_->get_key_word_count()) {}

  [[nodiscard]] std::unique_ptr<DepthStepper> create_stepper(
      std::size_t scratch_byte_limit) const override {
    return create_depth_stepper(space_, scratch_byte_limit);
  }

  [[nodiscard]] std::vector<OwnedRun> encode_keys(
      RunRole /*role*/, std::span<const KeyWord> keys,
      const PartitionMap& partition_map) const override {
    std::vector<OwnedRun> runs;
    RunWriter writer(key_word_count_, {kRunPayloadSizeLimit}, partition_map, runs);
    writer.append_keys(keys);
    writer.finish_runs();
    return runs;
  }

  [[nodiscard]] std::vector<KeyWord> find_keys(std::span<const KeyWord> keys,
                                               std::uint64_t /*depth*/,
                                               const RunSource& source) const override {
    std::vector<KeyWord> found_keys;
    std::vector<KeyWord> chunk_keys;
    source([&](const PrefixInterval& bounds) { return !select_keys(keys, bounds).empty(); },
           [&](const Run& run) {
             for (const Chunk& chunk : run.chunks) {
               const auto query_keys = select_keys(keys, {chunk.first_prefix, chunk.last_prefix});
               if (query_keys.empty()) continue;
               chunk_keys.clear();
               decode_slice(get_chunk_slice(run, chunk), key_word_count_, chunk_keys);
               std::ranges::copy(intersect_keys(query_keys, chunk_keys, key_word_count_),
                                 std::back_inserter(found_keys));
             }
           });
    return found_keys;
  }

  void visit_goal_keys(const Run& run, std::uint64_t /*depth*/,
                       const KeyVisitor& visit) const override {
    std::vector<KeyWord> keys;
    decode_slice({run.chunks, run.payload}, key_word_count_, keys);
    const std::unique_ptr<MoveGenerator> generator = space_->create_move_generator();
    const std::size_t batch_size = generator->get_max_batch_size() * key_word_count_;
    generator->set_successor_sink(batch_size, [](std::span<KeyWord> /*successors*/) {});
    for (std::size_t offset = 0; offset < keys.size(); offset += batch_size) {
      const auto batch =
          std::span(keys).subspan(offset, std::min(batch_size, keys.size() - offset));
      visit(space_->get_reduction() == nullptr ? generator->find_goal_keys(batch)
                                               : generator->expand_keys(batch).goal_keys);
    }
  }

  [[nodiscard]] Key find_smallest_key(const Run& run, std::uint64_t /*depth*/) const override {
    std::vector<KeyWord> keys;
    decode_slice({run.chunks, run.payload}, key_word_count_, keys);
    return space_->find_smallest_position(keys);
  }

  [[nodiscard]] std::vector<OwnedRun> split_run(const Run& run,
                                                const PartitionMap& partition_map) const override {
    return neroli::split_run(run, partition_map, key_word_count_);
  }

  [[nodiscard]] std::optional<MergedRuns> merge_candidates(const StepInput& input) const override {
    return neroli::merge_candidates(input, key_word_count_);
  }

  [[nodiscard]] std::size_t get_slice_scratch_size() const override {
    return neroli::get_slice_scratch_size(key_word_count_);
  }

  [[nodiscard]] std::vector<OwnedRun> subtract_runs(
      const RunSource& source, std::span<const OwnedRun> removed_runs,
      const PartitionMap& partition_map) const override {
    std::vector<KeyWord> keys;
    for (const auto& [owner, run] : removed_runs) {
      decode_slice({run.chunks, run.payload}, key_word_count_, keys);
    }
    const std::span<const KeyWord> removed_keys = sort_unique_keys(keys, key_word_count_);
    std::vector<OwnedRun> runs;
    source([](const PrefixInterval& /*bounds*/) { return true; },
           [&](const Run& run) {
             std::ranges::move(neroli::split_run(run, partition_map, key_word_count_, removed_keys),
                               std::back_inserter(runs));
           });
    return runs;
  }

 protected:
  [[nodiscard]] const PositionSpace& get_space() const { return *space_; }

 private:
  // Returns those of the ascending `keys` whose prefix is inside `bounds`.
  [[nodiscard]] std::span<const KeyWord> select_keys(std::span<const KeyWord> keys,
                                                     PrefixInterval bounds) const {
    keys = keys.first(count_words_up_to(keys, key_word_count_, bounds.last));
    return keys.subspan(
        bounds.first == 0 ? 0 : count_words_up_to(keys, key_word_count_, bounds.first - 1));
  }

  std::shared_ptr<const PositionSpace> space_;
  std::size_t key_word_count_;
};

// Stores no implicit position. One without a delay has the depth of the position on its entrance.
class WeightedRepresentation final : public PositionRepresentation {
 public:
  using PositionRepresentation::PositionRepresentation;

  [[nodiscard]] std::vector<KeyWord> find_keys(std::span<const KeyWord> keys, std::uint64_t depth,
                                               const RunSource& source) const override {
    const PositionSpace& space = get_space();
    const std::size_t word_count = space.get_key_word_count();
    std::vector<KeyWord> stored_keys(keys.begin(), keys.end());
    space.replace_implicit_keys(stored_keys);
    std::vector<KeyWord> found_keys = stored_keys;
    found_keys =
        PositionRepresentation::find_keys(sort_unique_keys(found_keys, word_count), depth, source);
    const std::span<const KeyWord> found = sort_unique_keys(found_keys, word_count);
    std::vector<KeyWord> result;
    for (std::size_t offset = 0; offset < keys.size(); offset += word_count) {
      if (find_key_index(found, std::span(stored_keys).subspan(offset, word_count))) {
        std::ranges::copy(keys.subspan(offset, word_count), std::back_inserter(result));
      }
    }
    return result;
  }
};

}  // namespace

std::shared_ptr<const Representation> create_position_representation(
    std::shared_ptr<const PositionSpace> space) {
  if (space->get_reduction() != nullptr)
    return std::make_shared<WeightedRepresentation>(std::move(space));
  return std::make_shared<PositionRepresentation>(std::move(space));
}

}  // namespace neroli
