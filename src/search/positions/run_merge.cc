#include "search/positions/run_merge.h"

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
  reader.open_slices(input.candidates);
  KeySorter sorter(key_word_count);
  RunWriter writer(key_word_count, {kRunPayloadSizeLimit}, *input.partition_map, merged.runs);
  DecodedKeys keys;
  for (const PrefixInterval& block : plan_blocks(input, kBlockWordCount / key_word_count)) {
    merged.input_digest += reader.read_keys(block, keys);
    writer.append_keys(sorter.sort_unique_keys(keys.buffer.get_words()));
  }
  writer.finish_runs();
  return merged;
}

std::size_t get_slice_scratch_size(std::size_t key_word_count) {
  // A chunk that spans several blocks stays decoded. All its keys can fall into one of them, which
  // holds them a second time, and a third time while it sorts.
  return 3 * get_chunk_key_count(key_word_count) * key_word_count * sizeof(KeyWord);
}

}  // namespace neroli
