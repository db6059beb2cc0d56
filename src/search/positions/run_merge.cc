#include "search/positions/run_merge.h"

#include <iterator>
#include <map>
#include <utility>

#include "search/keys/key_sorter.h"
#include "search/positions/block_plan.h"
#include "search/runs/chunk_codec.h"
#include "search/runs/run_writer.h"
#include "search/runs/slice_reader.h"

namespace neroli {

MergedRuns merge_candidates(const StepInput& input, std::size_t key_word_count) {
  constexpr std::size_t kBlockWordCount = 16 << 10;
  MergedRuns merged;
  SliceReader reader(key_word_count);
  reader.open_slices(input.slices[kCandidateRole]);
  KeySorter sorter(key_word_count);
  RunWriter writer(key_word_count, {kRunPayloadSizeLimit}, *input.partition_map, merged.runs);
  DecodedKeys keys;
  for (const KeyBlock& block :
       plan_key_blocks(input, kBlockWordCount / key_word_count, key_word_count)) {
    input.throw_if_stopped();
    merged.input_digest += reader.read_keys(block.interval, keys, block.end_key);
    writer.append_keys(sorter.sort_unique_keys(keys.buffer.get_words()));
  }
  writer.finish_runs();
  return merged;
}

void merge_owned_runs(std::vector<OwnedRun>& runs, const StepInput& step,
                      std::size_t key_word_count) {
  std::map<std::uint32_t, std::vector<Run>> runs_by_owner;
  for (auto& [owner, run] : std::exchange(runs, {})) runs_by_owner[owner].push_back(std::move(run));
  for (const auto& [owner, owned_runs] : runs_by_owner) {
    StepInput input{.intervals = {PrefixInterval{}},
                    .partition_map = step.partition_map,
                    .stop_token = step.stop_token};
    for (const Run& run : owned_runs)
      input.slices[kCandidateRole].push_back({run.chunks, run.payload});
    std::ranges::move(merge_candidates(input, key_word_count).runs, std::back_inserter(runs));
  }
}

std::size_t get_slice_scratch_size(std::size_t key_word_count) {
  // A chunk that spans several blocks stays decoded. All its keys can fall into one of them, which
  // holds them a second time, and a third time while it sorts.
  return 3 * get_chunk_key_count(key_word_count) * key_word_count * sizeof(KeyWord);
}

}  // namespace neroli
