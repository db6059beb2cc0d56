#include "search/positions/block_plan.h"

#include <algorithm>
#include <iterator>
#include <map>
#include <ranges>
#include <span>

#include "search/keys/key_sorter.h"
#include "search/runs/chunk_codec.h"

namespace neroli {
namespace {

// A prefix that stands for some input keys near it.
struct Sample {
  KeyWord prefix = 0;
  std::size_t key_count = 0;
};

// Returns the samples in ascending order, or none if the input fits in one block.
std::vector<Sample> collect_samples(const StepInput& input, std::size_t target_key_count) {
  const auto visit_chunks = [&](const auto& visit_chunk) {
    for (const std::vector<RunSlice>& slices : input.slices) {
      for (const RunSlice& slice : slices) std::ranges::for_each(slice.chunks, visit_chunk);
    }
  };
  std::size_t key_count = 0;
  visit_chunks([&](const Chunk& chunk) { key_count += chunk.key_count; });
  std::vector<Sample> samples;
  if (key_count <= target_key_count) return samples;
  visit_chunks([&](const Chunk& chunk) {
    if (chunk.first_prefix >= input.intervals.front().first &&
        chunk.first_prefix <= input.intervals.back().last) {
      samples.push_back({chunk.first_prefix, chunk.key_count});
    }
  });
  std::ranges::stable_sort(samples, {}, &Sample::prefix);
  return samples;
}

// Precondition: `samples` are those inside `interval`.
void divide_interval(PrefixInterval interval, std::span<const Sample> samples,
                     std::size_t target_key_count, std::vector<PrefixInterval>& blocks) {
  std::size_t key_count = 0;
  KeyWord low = 0;
  for (auto sample = samples.begin(); sample != samples.end();) {
    if (key_count <= target_key_count / 2) low = sample->prefix;
    key_count += sample->key_count;
    if (key_count <= target_key_count || sample->prefix == low) {
      ++sample;
      continue;
    }
    const KeyWord boundary = find_aligned_prefix(low, sample->prefix);
    blocks.push_back({interval.first, boundary - 1});
    interval.first = boundary;
    sample = std::ranges::lower_bound(samples, boundary, {}, &Sample::prefix);
    key_count = 0;
  }
  blocks.push_back(interval);
}

// Calls visit_chunk(slice, chunk) for each chunk whose keys all have one prefix.
void visit_single_prefix_chunks(const StepInput& input, const auto& visit_chunk) {
  for (const std::vector<RunSlice>& slices : input.slices) {
    for (const RunSlice& slice : slices) {
      for (const Chunk& chunk : slice.chunks) {
        if (chunk.first_prefix == chunk.last_prefix) visit_chunk(slice, chunk);
      }
    }
  }
}

// Returns the first keys of the chunks of each prefix that has far more than `target_key_count`
// keys.
std::map<KeyWord, std::vector<KeyWord>> sample_oversized_prefixes(const StepInput& input,
                                                                  std::size_t target_key_count,
                                                                  std::size_t key_word_count) {
  std::map<KeyWord, std::vector<KeyWord>> samples;
  if (key_word_count == 1) return samples;
  std::map<KeyWord, std::size_t> key_counts;
  visit_single_prefix_chunks(input, [&](const RunSlice& /*slice*/, const Chunk& chunk) {
    key_counts[chunk.first_prefix] += chunk.key_count;
  });
  KeyBuffer keys;
  visit_single_prefix_chunks(input, [&](const RunSlice& slice, const Chunk& chunk) {
    if (key_counts[chunk.first_prefix] <= 2 * target_key_count) return;
    keys.clear();
    decode_chunk(slice, chunk, key_word_count, keys);
    std::ranges::copy(keys.get_words().first(key_word_count),
                      std::back_inserter(samples[chunk.first_prefix]));
  });
  return samples;
}

}  // namespace

std::vector<PrefixInterval> plan_blocks(const StepInput& input, std::size_t target_key_count) {
  std::vector<PrefixInterval> blocks;
  if (input.intervals.empty()) return blocks;
  const std::vector<Sample> samples = collect_samples(input, target_key_count);
  for (const PrefixInterval& interval : input.intervals) {
    divide_interval(interval,
                    {std::ranges::lower_bound(samples, interval.first, {}, &Sample::prefix),
                     std::ranges::upper_bound(samples, interval.last, {}, &Sample::prefix)},
                    target_key_count, blocks);
  }
  return blocks;
}

std::vector<KeyBlock> plan_key_blocks(const StepInput& input, std::size_t target_key_count,
                                      std::size_t key_word_count) {
  auto samples = sample_oversized_prefixes(input, target_key_count, key_word_count);
  const std::size_t stride =
      (1 + (target_key_count / get_chunk_key_count(key_word_count))) * key_word_count;
  std::vector<KeyBlock> blocks;
  for (const PrefixInterval& interval : plan_blocks(input, target_key_count)) {
    blocks.push_back({interval});
    for (auto& [prefix, sample_keys] : std::ranges::subrange(samples.lower_bound(interval.first),
                                                             samples.upper_bound(interval.last))) {
      if (blocks.back().interval.first == prefix) {
        blocks.pop_back();
      } else {
        blocks.back().interval.last = prefix - 1;
      }
      for (auto keys = sort_unique_keys(sample_keys, key_word_count); keys.size() > stride;) {
        keys = keys.subspan(stride);
        blocks.push_back({{prefix, prefix}, true, Key(keys.data(), keys.data() + key_word_count)});
      }
      blocks.push_back({{prefix, prefix}, true});
      if (prefix < interval.last) blocks.push_back({{prefix + 1, interval.last}});
    }
  }
  return blocks;
}

}  // namespace neroli
