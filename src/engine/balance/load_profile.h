#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "engine/protocol/round_summary.h"
#include "engine/resources/run_store.h"

namespace neroli {

// The relative time that a round spends on one input key, by RunRole.
inline constexpr RoleArray<std::uint64_t> kRoleLoads{1, 1, 8, 3, 0, 8, 1, 1, 8, 3, 8};

// Returns the load of all members' input, from a SearchState's expected_digests.
std::uint64_t compute_total_load(const SumList& digests);

struct WeightedRuns {
  std::span<const std::shared_ptr<StoredRun>> runs;
  std::uint64_t key_load = 1;
  bool counts_chunks = false;  // If set, a whole chunk has the load of one key.
};

// Returns `runs` with the weights of kRoleLoads.
std::vector<WeightedRuns> weight_runs(const RunTable& runs);
std::uint64_t compute_load(const std::vector<WeightedRuns>& lists);

// The distribution of a member's load over the prefixes, estimated from its runs' chunk indices.
class LoadProfile {
 public:
  LoadProfile(const std::vector<WeightedRuns>& lists, std::size_t max_sample_count);
  // Returns the profile in which prefix i has loads[i].
  static LoadProfile sample_prefix_loads(std::span<const std::uint32_t> loads,
                                         std::size_t max_sample_count);

  [[nodiscard]] std::uint64_t get_load(const PrefixInterval& interval) const;

  // Returns the front part of `interval` that has about `load`, or all of it if it has little more.
  // The cut is at a multiple of the greatest power of two nearby, where few moves cross it.
  [[nodiscard]] PrefixInterval cut_interval(const PrefixInterval& interval,
                                            std::uint64_t load) const;

  [[nodiscard]] std::span<const KeyWord> list_samples(const PrefixInterval& interval) const;

 private:
  std::vector<KeyWord> prefixes_;  // Ascending.
  std::uint64_t sample_load_ = 1;
};

// Divides `intervals` into tasks. With several threads the tasks shrink from max_load towards
// min_load, so that all threads finish together.
std::vector<std::vector<PrefixInterval>> divide_intervals(const LoadProfile& profile,
                                                          std::span<const PrefixInterval> intervals,
                                                          std::size_t thread_count,
                                                          std::uint64_t min_load,
                                                          std::uint64_t max_load);

}  // namespace neroli
