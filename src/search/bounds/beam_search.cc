#include "search/bounds/beam_search.h"

#include <algorithm>
#include <memory>
#include <mutex>
#include <span>
#include <utility>

#include "base/check.h"
#include "search/bounds/beam_novelty.h"
#include "search/keys/key_array.h"
#include "search/keys/key_sorter.h"

namespace neroli {
namespace {

// Positions are divided among shards by hash, and each shard keeps its share of the width.
constexpr std::size_t kMinShardWidth = 1024;
constexpr std::size_t kMaxShardCount = 64;

std::size_t count_shards(std::size_t width) {
  return std::clamp<std::size_t>(width / kMinShardWidth, 1, kMaxShardCount);
}

// A set of hashes. A collision only drops a position from the beam.
class HashSet {
 public:
  [[nodiscard]] bool contains(std::uint64_t hash) const { return slots_[find_slot(hash)] != 0; }
  void prefetch_hash(std::uint64_t hash) const {
    __builtin_prefetch(&slots_[get_first_slot(hash)]);
  }

  void insert_hash(std::uint64_t hash) {
    if (2 * ++count_ > slots_.size()) {
      for (const std::uint64_t old_hash :
           std::exchange(slots_, std::vector<std::uint64_t>(2 * slots_.size()))) {
        if (old_hash != 0) slots_[find_slot(old_hash)] = old_hash;
      }
    }
    slots_[find_slot(hash)] = hash | 1;
  }

 private:
  [[nodiscard]] std::size_t get_first_slot(std::uint64_t hash) const {
    return (hash >> 16) & (slots_.size() - 1);
  }
  [[nodiscard]] std::size_t find_slot(std::uint64_t hash) const {
    std::size_t slot = get_first_slot(hash);
    while (slots_[slot] != 0 && slots_[slot] != (hash | 1)) slot = (slot + 1) & (slots_.size() - 1);
    return slot;
  }

  std::vector<std::uint64_t> slots_ = std::vector<std::uint64_t>(16);
  std::size_t count_ = 0;
};

class BeamSearch {
 public:
  BeamSearch(const Puzzle& puzzle, const PositionSpace& space, const LowerBound& bound,
             std::size_t width)
      : space_(space),
        bound_(bound),
        word_count_(space.get_key_word_count()),
        shards_(count_shards(width)),
        shard_width_(width / shards_.size()),
        feature_counts_(puzzle, width) {
    for (Shard& shard : shards_) {
      shard.depths.emplace_back();
      shard.successors.resize(shards_.size());
    }
    const Key start = space.get_start_key();
    MoveBound start_bound = 0;
    bound.create_evaluator()->evaluate_keys(start, {&start_bound, 1});
    // A bound of only a few moves misleads more than it guides, so the penalties outweigh it.
    bound_weight_ =
        std::clamp(std::uint32_t{start_bound} * start_bound, 1U, FeatureCounts::kPenaltyScale);
    Shard& shard = shards_[find_shard(start)];
    shard.depths[0] = start;
    shard.kept_hashes.insert_hash(hash_key(start));
  }

  std::vector<Key> find_solution(std::uint32_t max_move_count, const ParallelContext& context) {
    const auto is_exhausted = [](const Shard& shard) { return shard.depths.back().empty(); };
    for (std::uint32_t depth = 0; !std::ranges::all_of(shards_, is_exhausted); ++depth) {
      context.throw_if_stopped();
      run_shards(context,
                 [&](std::size_t index, Worker& worker) { expand_shard(shards_[index], worker); });
      for (Shard& shard : shards_) {
        if (shard.goal_keys.empty()) continue;
        return trace_solution(sort_unique_keys(shard.goal_keys, word_count_).first(word_count_),
                              depth);
      }
      if (depth == max_move_count) break;
      run_shards(context, [&](std::size_t index, Worker& worker) {
        select_successors(index, max_move_count - depth - 1, worker);
      });
      for (const Shard& shard : shards_) feature_counts_.add_features(shard.kept_features);
    }
    return {};
  }

 private:
  struct Shard {
    std::vector<std::vector<KeyWord>> depths;  // The kept keys of each, ascending.
    HashSet kept_hashes;
    std::vector<FeatureCounts::Feature> kept_features;  // Of the last depth.
    // These two are results of expanding the last depth.
    std::vector<std::vector<KeyWord>> successors;  // By their shard.
    std::vector<KeyWord> goal_keys;
  };

  // The scratch memory of one thread.
  struct Worker {
    std::unique_ptr<MoveGenerator> generator;
    std::unique_ptr<BoundEvaluator> evaluator;
    std::unique_ptr<BatchDecoder> feature_decoder;
    KeySorter sorter;
    KeyBuffer keys;
  };

  [[nodiscard]] std::size_t find_shard(std::span<const KeyWord> key) const {
    return ((hash_key(key) & 0xFFFF) * shards_.size()) >> 16;
  }

  void run_shards(const ParallelContext& context, const auto& run_shard) {
    context.run_parts(shards_.size(), [&](std::size_t index) {
      std::unique_lock lock(mutex_);
      if (idle_workers_.empty()) {
        idle_workers_.push_back(
            std::make_unique<Worker>(Worker{space_.create_move_generator(),
                                            bound_.create_evaluator(),
                                            feature_counts_.create_decoder(space_),
                                            KeySorter(word_count_),
                                            {}}));
      }
      std::unique_ptr<Worker> worker = std::move(idle_workers_.back());
      idle_workers_.pop_back();
      lock.unlock();
      run_shard(index, *worker);
      lock.lock();
      idle_workers_.push_back(std::move(worker));
    });
  }

  void expand_shard(Shard& shard, Worker& worker) const {
    for (std::vector<KeyWord>& keys : shard.successors) keys.clear();
    const std::size_t batch_word_count = worker.generator->get_max_batch_size() * word_count_;
    for (std::span<const KeyWord> rest = shard.depths.back(); !rest.empty();) {
      const std::span<const KeyWord> batch = rest.first(std::min(rest.size(), batch_word_count));
      rest = rest.subspan(batch.size());
      const MoveGenerator::Expansion expansion = worker.generator->expand_keys(batch);
      shard.goal_keys.insert(shard.goal_keys.end(), expansion.goal_keys.begin(),
                             expansion.goal_keys.end());
      for (std::size_t offset = 0; offset < expansion.successors.size(); offset += word_count_) {
        const std::span<const KeyWord> key = expansion.successors.subspan(offset, word_count_);
        std::vector<KeyWord>& keys = shard.successors[find_shard(key)];
        for (const KeyWord word : key) keys.push_back(word);
      }
    }
  }

  // Returns, ascending, the successors for a shard that it has not kept at any depth.
  std::span<KeyWord> collect_new_keys(std::size_t shard_index, Worker& worker) const {
    constexpr std::size_t kPrefetchDistance = 16;
    worker.keys.clear();
    for (const Shard& source : shards_) worker.keys.append_words(source.successors[shard_index]);
    const std::span<KeyWord> keys = worker.sorter.sort_unique_keys(worker.keys.get_words());
    const HashSet& kept_hashes = shards_[shard_index].kept_hashes;
    std::size_t size = 0;
    for (std::size_t offset = 0; offset < keys.size(); offset += word_count_) {
      const std::size_t later_offset = offset + (kPrefetchDistance * word_count_);
      if (later_offset < keys.size())
        kept_hashes.prefetch_hash(hash_key(keys.subspan(later_offset, word_count_)));
      if (kept_hashes.contains(hash_key(keys.subspan(offset, word_count_)))) continue;
      for (std::size_t word = 0; word < word_count_; ++word) keys[size++] = keys[offset + word];
    }
    return keys.first(size);
  }

  // Adds a depth to a shard: its new successors with the least sums of bound and penalty.
  void select_successors(std::size_t shard_index, std::uint32_t max_bound, Worker& worker) {
    const std::span<const KeyWord> keys = collect_new_keys(shard_index, worker);
    const auto get_key = [&](std::size_t index) {
      return keys.subspan(index * word_count_, word_count_);
    };
    std::vector<MoveBound> bounds(keys.size() / word_count_);
    worker.evaluator->evaluate_keys(keys, bounds);
    std::vector<std::uint32_t> hashes(bounds.size());
    for (std::size_t index = 0; index < hashes.size(); ++index)
      hashes[index] = (hash_key(get_key(index)) * kHashMultiplier) >> 32;
    const auto features = feature_counts_.list_features(*worker.feature_decoder, keys, word_count_);
    const auto penalties = feature_counts_.compute_penalties(features, hashes, shards_.size());
    std::vector<std::pair<std::uint64_t, std::size_t>> candidates;  // Priorities and indices.
    for (std::size_t index = 0; index < bounds.size(); ++index) {
      if (bounds[index] == kInfiniteBound || bounds[index] > max_bound) continue;
      const std::uint64_t cost = (bounds[index] * bound_weight_) + penalties[index];
      candidates.emplace_back((cost << 32) | hashes[index], index);
    }
    if (candidates.size() > shard_width_) {
      auto ordered = candidates;
      const auto first_dropped = ordered.begin() + static_cast<std::ptrdiff_t>(shard_width_);
      std::ranges::nth_element(ordered, first_dropped);
      std::erase_if(candidates, [&](const auto& candidate) { return candidate >= *first_dropped; });
    }
    Shard& shard = shards_[shard_index];
    std::vector<KeyWord>& kept_keys = shard.depths.emplace_back();
    kept_keys.reserve(candidates.size() * word_count_);
    shard.kept_features.clear();
    const std::size_t feature_count = feature_counts_.get_features_per_key();
    for (const auto& [priority, index] : candidates) {
      for (const auto feature : std::span(features).subspan(index * feature_count, feature_count))
        shard.kept_features.push_back(feature);
      for (const KeyWord word : get_key(index)) kept_keys.push_back(word);
      shard.kept_hashes.insert_hash(hash_key(get_key(index)));
    }
  }

  // Returns the least of `keys` that the beam has kept at `depth`, or an empty key.
  [[nodiscard]] Key find_kept_key(std::span<const KeyWord> keys, std::uint32_t depth) const {
    for (std::size_t offset = 0; offset < keys.size(); offset += word_count_) {
      const std::span<const KeyWord> key = keys.subspan(offset, word_count_);
      const std::vector<KeyWord>& kept_keys = shards_[find_shard(key)].depths[depth];
      const std::size_t kept_offset = count_words_below(kept_keys, word_count_, key.data());
      if (kept_offset < kept_keys.size() &&
          are_keys_equal(&kept_keys[kept_offset], key.data(), word_count_))
        return {key.begin(), key.end()};
    }
    return {};
  }

  // A position that was dropped and found again has a neighbor several depths back, which shortens
  // the solution.
  [[nodiscard]] std::vector<Key> trace_solution(std::span<const KeyWord> goal_key,
                                                std::uint32_t depth) const {
    constexpr std::uint32_t kMaxShortcutLength = 64;
    MoveGenerator& generator = *idle_workers_.front()->generator;
    std::vector<Key> keys{Key(goal_key.begin(), goal_key.end())};
    while (depth > 0) {
      const std::span<const KeyWord> neighbors =
          sort_unique_keys(generator.expand_keys(keys.back()).successors, word_count_);
      const std::uint32_t end_depth = depth;
      depth -= std::min(depth, kMaxShortcutLength);
      Key key = find_kept_key(neighbors, depth);
      while (key.empty()) {
        ++depth;
        CHECK(depth < end_depth, "a key of depth={} has no kept neighbor", end_depth);
        key = find_kept_key(neighbors, depth);
      }
      keys.push_back(std::move(key));
    }
    std::ranges::reverse(keys);
    return keys;
  }

  const PositionSpace& space_;
  const LowerBound& bound_;
  std::size_t word_count_;
  std::vector<Shard> shards_;
  std::size_t shard_width_;
  FeatureCounts feature_counts_;
  std::uint32_t bound_weight_ = 0;  // The cost of one move of a bound, in units of a penalty.
  std::mutex mutex_;                // Guards idle_workers_.
  std::vector<std::unique_ptr<Worker>> idle_workers_;
};

}  // namespace

std::vector<Key> search_beam(const Puzzle& puzzle, const PositionSpace& space,
                             const LowerBound& bound, std::size_t width,
                             std::uint32_t max_move_count, const ParallelContext& context) {
  return BeamSearch(puzzle, space, bound, width).find_solution(max_move_count, context);
}

std::uint64_t estimate_beam_bytes(const PositionSpace& space, std::size_t width,
                                  std::uint32_t max_move_count) {
  const std::uint64_t key_size = space.get_key_word_count() * sizeof(KeyWord);
  // A HashSet is at least a quarter full. A successor is in up to four arrays, and has 96 bytes for
  // its selection.
  const std::uint64_t depth_size =
      (width * (key_size + (4 * sizeof(std::uint64_t)))) + (count_shards(width) * 64);
  return (depth_size * (std::uint64_t{max_move_count} + 1)) +
         (width * space.get_max_move_count() * ((4 * key_size) + 96)) +
         FeatureCounts::estimate_bytes(width);
}

}  // namespace neroli
