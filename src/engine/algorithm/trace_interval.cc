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
  return state.goal_count() == 0 &&
         (state.depth() < kMinSamplingInterval / 2 || state.depth() % interval == 0);
}

void sample_neighbors(const PositionSpace& space, const StepOutput& output, SumList& counters) {
  constexpr std::size_t kMaxSampleSize = 16;
  constexpr std::size_t kMaxNeighborCount = 4096;
  const auto& runs = output.next_accepted.empty() ? output.next_candidates : output.next_accepted;
  if (runs.empty()) return;
  const Run& run = runs[runs.size() / 2].run;
  const Chunk& chunk = run.chunks[run.chunks.size() / 2];
  const std::size_t word_count = space.get_key_word_count();
  std::vector<KeyWord> keys;
  decode_slice(get_chunk_slice(run, chunk), word_count, keys);

  const std::unique_ptr<MoveGenerator> generator = space.create_move_generator();
  const std::size_t sample_size =
      std::min({kMaxSampleSize, 1 + (kMaxNeighborCount / (space.get_max_move_count() + 1)),
                std::size_t{chunk.key_count}, generator->get_max_batch_size()});
  std::vector<KeyWord> sample;
  for (std::size_t index = 0; index < sample_size; ++index) {
    const auto key =
        std::span(keys).subspan(index * chunk.key_count / sample_size * word_count, word_count);
    sample.insert(sample.end(), key.begin(), key.end());
  }
  add_sum(counters, kSampledPositionCounter, sample_size);
  add_sum(counters, kSampledNeighborCounter,
          generator->expand_keys(sample).successors.size() / word_count);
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
  std::uint64_t interval = 1;
  // The estimate is the number of multisets of `interval` moves.
  for (std::uint64_t size = neighbor_count + 1; interval < tuning.max_trace_interval; ++interval) {
    size = size * (neighbor_count + interval + 1) / (interval + 1);
    if (size > size_limit) break;
  }
  return interval;
}

}  // namespace neroli
