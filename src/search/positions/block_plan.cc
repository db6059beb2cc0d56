#include "search/positions/block_plan.h"

#include <algorithm>
#include <span>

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

}  // namespace neroli
