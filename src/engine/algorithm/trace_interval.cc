#include "engine/algorithm/trace_interval.h"

#include <algorithm>
#include <bit>
#include <memory>
#include <vector>

namespace neroli {

bool is_sampling_round(const wire::SearchState& state) {
  constexpr std::uint64_t kMinSamplingInterval = 8;
  // A sample costs as much as a whole single-task round, and only a deep search has many of those.
  const std::uint64_t interval =
      std::max(kMinSamplingInterval, std::bit_floor(std::uint64_t{state.depth()} / 16));
  return state.depth() < kMinSamplingInterval / 2 || state.depth() % interval == 0;
}

void count_neighbors(const PositionSpace& space, std::span<const KeyWord> keys, SumList& counters) {
  constexpr std::size_t kMaxNeighborCount = 4096;
  if (keys.empty()) return;
  const std::size_t word_count = space.get_key_word_count();
  const std::unique_ptr<MoveGenerator> generator = space.create_move_generator();
  const std::size_t sample_size = std::min(
      {keys.size() / word_count, 1 + (kMaxNeighborCount / (space.get_max_move_count() + 1)),
       generator->get_max_batch_size()});
  add_sum(counters, kSampledPositionCounter, sample_size);
  const auto count_keys = [&](std::span<KeyWord> neighbors) {
    add_sum(counters, kSampledNeighborCounter, neighbors.size() / word_count);
  };
  generator->set_successor_sink(kMaxNeighborCount, count_keys);
  count_keys(generator->expand_keys(keys.first(sample_size * word_count)).successors);
}

void update_neighbor_count(wire::SearchState& state, const wire::RoundSummary& summary) {
  const std::uint64_t sample_size = get_sum(summary.counters(), kSampledPositionCounter);
  if (sample_size == 0) return;
  state.set_neighbor_count(get_sum(summary.counters(), kSampledNeighborCounter) / sample_size);
}

std::uint64_t choose_trace_interval(std::uint64_t neighbor_count, std::uint64_t frontier_size,
                                    const SearchTuning& tuning) {
  constexpr std::uint64_t kMinTraceSize = 100;
  constexpr std::uint64_t kMaxTraceSize = 20'000;
  const std::uint64_t size_limit = std::clamp(frontier_size, kMinTraceSize, kMaxTraceSize);
  // Storing and copying a depth this large takes longer than a trace across twice the interval.
  constexpr std::uint64_t kLargeFrontierSize = 100 * kMaxTraceSize;
  const std::uint64_t max_interval =
      std::uint64_t{tuning.max_trace_interval} * (frontier_size >= kLargeFrontierSize ? 2 : 1);
  std::uint64_t interval = 1;
  // The estimate is the number of multisets of `interval` moves.
  for (std::uint64_t size = neighbor_count + 1; interval < max_interval; ++interval) {
    size = size * (neighbor_count + interval + 1) / (interval + 1);
    if (size > size_limit) break;
  }
  return interval;
}

}  // namespace neroli
