#include "engine/balance/load_profile.h"

#include <algorithm>
#include <numeric>
#include <utility>

namespace neroli {
namespace {

// The key at `key_offset` of a run, or any within `tolerance` of it.
struct LoadSample {
  std::span<const Chunk> chunks;
  std::uint64_t half_chunk_index = 0;  // Where it is if all chunks have equal key counts.
  std::uint64_t key_offset = 0;
  std::uint64_t tolerance = 0;
};

KeyWord find_sample_prefix(const LoadSample& sample) {
  const Chunk* chunk = &sample.chunks[sample.half_chunk_index / 2];
  if (chunk->key_offset > sample.key_offset + sample.tolerance ||
      sample.tolerance + chunk->key_offset + chunk->key_count <= sample.key_offset) {
    chunk = &*std::prev(
        std::ranges::upper_bound(sample.chunks, sample.key_offset, {}, &Chunk::key_offset));
  }
  return sample.half_chunk_index % 2 == 0 ? chunk->first_prefix : chunk->last_prefix;
}

std::uint64_t compute_run_load(const WeightedRuns& list, const StoredRun& run) {
  return list.key_load *
         (list.counts_chunks ? run.get_index()->chunks.size() : run.get_digest().count);
}

}  // namespace

std::uint64_t compute_total_load(const SumList& digests) {
  std::uint64_t load = 0;
  for (const RunRole role : kRunRoles) load += kRoleLoads[role] * get_digest(digests, role).count;
  return load;
}

std::vector<WeightedRuns> weight_runs(const RunTable& runs) {
  std::vector<WeightedRuns> lists;
  lists.reserve(kRunRoles.size());
  for (const RunRole role : kRunRoles) lists.push_back({runs[role], kRoleLoads[role]});
  return lists;
}

std::uint64_t compute_load(const std::vector<WeightedRuns>& lists) {
  std::uint64_t load = 0;
  for (const WeightedRuns& list : lists) {
    for (const auto& run : list.runs) load += compute_run_load(list, *run);
  }
  return load;
}

LoadProfile::LoadProfile(const std::vector<WeightedRuns>& lists, std::size_t max_sample_count) {
  // Systematic sampling: each sample stands for `step` of load, and takes the prefix of the chunk
  // end that is nearest to it.
  const std::uint64_t step = compute_load(lists) / max_sample_count + 1;
  std::uint64_t offset = step / 2;
  // Other cores wrote the indices. Reading the samples in a loop of their own overlaps the misses.
  std::vector<std::shared_ptr<const Run>> indices;
  std::vector<LoadSample> samples;
  samples.reserve(max_sample_count);
  for (const WeightedRuns& list : lists) {
    if (list.key_load == 0) continue;
    const std::uint64_t tolerance = list.counts_chunks ? UINT32_MAX : step / list.key_load;
    for (const auto& run : list.runs) {
      const std::uint64_t run_load = compute_run_load(list, *run);
      if (offset < run_load) {
        const Run* index = indices.emplace_back(run->get_index()).get();
        for (; offset < run_load; offset += step) {
          const std::uint64_t half = offset * 2 * index->chunks.size() / run_load;
          samples.push_back({index->chunks, half, offset / list.key_load, tolerance});
        }
      }
      offset -= run_load;
    }
  }
  prefixes_.resize(samples.size());
  std::ranges::transform(samples, prefixes_.begin(), find_sample_prefix);
  std::ranges::sort(prefixes_);
  sample_load_ = step;
}

LoadProfile LoadProfile::sample_prefix_loads(std::span<const std::uint32_t> loads,
                                             std::size_t max_sample_count) {
  LoadProfile profile({}, 1);
  profile.sample_load_ =
      (std::accumulate(loads.begin(), loads.end(), std::uint64_t{0}) / max_sample_count) + 1;
  std::uint64_t load = 0;
  for (KeyWord prefix = 0; prefix < loads.size(); ++prefix) {
    load += loads[prefix];
    profile.prefixes_.resize(load / profile.sample_load_, prefix);
  }
  return profile;
}

std::span<const KeyWord> LoadProfile::list_samples(const PrefixInterval& interval) const {
  return {std::ranges::lower_bound(prefixes_, interval.first),
          std::ranges::upper_bound(prefixes_, interval.last)};
}

std::uint64_t LoadProfile::get_load(const PrefixInterval& interval) const {
  return list_samples(interval).size() * sample_load_;
}

PrefixInterval LoadProfile::cut_interval(const PrefixInterval& interval, std::uint64_t load) const {
  const std::span<const KeyWord> samples = list_samples(interval);
  const std::size_t count = load / sample_load_;
  const std::size_t slack = count / 4;
  if (count + slack >= samples.size()) return interval;
  const KeyWord low = samples[std::max<std::size_t>(count - slack, 1) - 1];
  const auto high = std::ranges::upper_bound(samples.subspan(count + slack), low);
  if (high == samples.end()) return interval;
  return {interval.first, find_aligned_prefix(low, *high) - 1};
}

std::vector<std::vector<PrefixInterval>> divide_intervals(const LoadProfile& profile,
                                                          std::span<const PrefixInterval> intervals,
                                                          std::size_t thread_count,
                                                          std::uint64_t min_load,
                                                          std::uint64_t max_load) {
  std::vector<std::vector<PrefixInterval>> tasks;
  std::uint64_t remaining_load = profile.get_load({});
  // Threads wait for half of the last task on average, about 1% of the round.
  min_load = std::max(min_load, remaining_load / thread_count / 40);
  std::uint64_t task_load = 0;
  std::uint64_t free_load = 0;
  for (PrefixInterval rest : intervals) {
    while (true) {
      if (free_load <= task_load / 4) {
        const std::uint64_t share =
            thread_count == 1 ? max_load : remaining_load / thread_count * 3 / 4;
        task_load = std::min(std::max(share, min_load), max_load);
        free_load = task_load;
        tasks.emplace_back();
      }
      const PrefixInterval part = profile.cut_interval(rest, free_load);
      const std::uint64_t load = profile.get_load(part);
      tasks.back().push_back(part);
      remaining_load -= load;
      free_load -= std::min(load, free_load);
      if (part == rest) break;
      rest.first = part.last + 1;
    }
  }
  return tasks;
}

}  // namespace neroli
