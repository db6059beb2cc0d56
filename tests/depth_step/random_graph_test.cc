#include <gtest/gtest.h>
#include <hwy/targets.h>

#include <algorithm>
#include <map>
#include <random>
#include <set>

#include "tests/depth_step/planned_search.h"
#include "tests/depth_step/random_plan.h"

namespace neroli {
namespace {

struct GraphShape {
  std::size_t key_word_count = 1;
  std::size_t vertex_count = 1;
  bool is_bipartite = false;
  std::optional<KeyWord> prefix_mask = std::nullopt;
};

// A random undirected graph whose vertices have random keys. A Position is a vertex's index.
class RandomGraph final : public PositionSpace {
 public:
  RandomGraph(const GraphShape& shape, std::mt19937_64& random) : shape_(shape) {
    // Few random bits in the high words give many keys the same prefix.
    std::vector<KeyWord> masks;
    for (std::size_t index = 0; index < shape.key_word_count; ++index) {
      const std::uint64_t bit_count = index == 0 ? 18 + (random() % 47) : 1 + (random() % 64);
      masks.push_back(~KeyWord{0} >> (64 - bit_count) << (random() % (65 - bit_count)));
    }
    masks.back() = shape.prefix_mask.value_or(masks.back());
    Key key(shape.key_word_count, 0);
    while (keys_.size() < shape.vertex_count) {
      if (vertices_.emplace(key, keys_.size()).second) keys_.push_back(key);
      for (std::size_t index = 0; index < key.size(); ++index) key[index] = random() & masks[index];
    }
    neighbors_.resize(shape.vertex_count);
    for (std::size_t edge = 0; edge < shape.vertex_count * 3; ++edge) {
      const std::size_t first = random() % shape.vertex_count;
      const std::size_t second = random() % shape.vertex_count;
      if (first == second || (shape.is_bipartite && first % 2 == second % 2)) continue;
      neighbors_[first].insert(second);
      neighbors_[second].insert(first);
    }
  }

  [[nodiscard]] std::vector<std::set<Key>> compute_depths() const {
    std::vector<std::set<Key>> depths;
    std::set<std::size_t> visited{0};
    for (std::vector<std::size_t> frontier{0}; !frontier.empty();) {
      depths.emplace_back();
      for (const std::size_t vertex : std::exchange(frontier, {})) {
        depths.back().insert(keys_[vertex]);
        for (const std::size_t neighbor : neighbors_[vertex]) {
          if (visited.insert(neighbor).second) frontier.push_back(neighbor);
        }
      }
    }
    return depths;
  }

  [[nodiscard]] bool is_goal(const Key& key) const { return vertices_.at(key) % 7 == 3; }

  [[nodiscard]] std::size_t get_key_word_count() const override { return shape_.key_word_count; }
  [[nodiscard]] bool is_bipartite() const override { return shape_.is_bipartite; }
  [[nodiscard]] std::size_t get_max_move_count() const override {
    return std::ranges::max(neighbors_, {}, &std::set<std::size_t>::size).size();
  }
  [[nodiscard]] Key get_start_key() const override { return keys_[0]; }
  [[nodiscard]] Key encode_position(const Position& position) const override {
    return keys_[position[0]];
  }
  [[nodiscard]] Position decode_key(std::span<const KeyWord> key) const override {
    return {static_cast<CellIndex>(vertices_.at({key.begin(), key.end()}))};
  }
  [[nodiscard]] Key find_smallest_position(std::span<const KeyWord> keys) const override {
    std::set<Position> positions;
    for (const Key& key : split_keys(keys, shape_.key_word_count))
      positions.insert(decode_key(key));
    return encode_position(*positions.begin());
  }
  [[nodiscard]] std::unique_ptr<MoveGenerator> create_move_generator() const override {
    return std::make_unique<Generator>(*this);
  }

 private:
  class Generator final : public MoveGenerator {
   public:
    explicit Generator(const RandomGraph& graph) : graph_(graph) {}
    [[nodiscard]] std::size_t get_max_batch_size() const override { return 700; }

    Expansion expand_keys(std::span<const KeyWord> keys) override {
      successors_.clear();
      goal_keys_.clear();
      for (const Key& key : split_keys(keys, graph_.get_key_word_count())) {
        if (graph_.is_goal(key)) std::ranges::copy(key, std::back_inserter(goal_keys_));
        for (const std::size_t neighbor : graph_.neighbors_[graph_.vertices_.at(key)]) {
          std::ranges::copy(graph_.keys_[neighbor], std::back_inserter(successors_));
        }
      }
      return {add_padding(successors_), add_padding(goal_keys_)};
    }

   private:
    static std::span<KeyWord> add_padding(std::vector<KeyWord>& words) {
      words.resize(words.size() + 8);
      return {words.data(), words.size() - 8};
    }

    const RandomGraph& graph_;
    std::vector<KeyWord> successors_;
    std::vector<KeyWord> goal_keys_;
  };

  GraphShape shape_;
  std::vector<Key> keys_;
  std::map<Key, std::size_t> vertices_;
  std::vector<std::set<std::size_t>> neighbors_;
};

void check_random_graph(const GraphShape& shape, std::uint64_t seed) {
  SCOPED_TRACE(testing::Message() << "seed=" << seed << " key_word_count=" << shape.key_word_count);
  std::mt19937_64 random(seed);
  const auto graph = std::make_shared<RandomGraph>(shape, random);
  const std::vector<std::set<Key>> expected_depths = graph->compute_depths();
  std::vector<std::multiset<Key>> depths(expected_depths.size() + 2);
  std::vector<std::multiset<Key>> goals(depths.size());
  depths[0].insert(graph->get_start_key());

  const auto observe_step = [&](std::size_t depth, const DepthPlan& plan,
                                const StepOutput& output) {
    const auto decode_runs = [&](const std::vector<OwnedRun>& runs) {
      return decode_owned_runs(runs, plan.partition_map, shape.key_word_count);
    };
    depths.at(depth).merge(decode_runs(output.runs[kPreviousRole]));
    depths.at(depth + 1).merge(decode_runs(output.runs[kAcceptedRole]));
    decode_runs(output.runs[kCandidateRole]);
    std::multiset<Key> step_goals = decode_runs(output.runs[kGoalRole]);
    EXPECT_EQ(output.goal_count, step_goals.size());
    std::optional<Key> expected_goal;
    if (!step_goals.empty()) {
      expected_goal =
          std::ranges::min(step_goals, {}, [&](const Key& key) { return graph->decode_key(key); });
    }
    EXPECT_EQ(output.smallest_goal, expected_goal);
    goals[depth].merge(step_goals);
  };
  const std::vector<std::uint64_t> histogram = run_planned_search(
      *graph, *create_depth_stepper(graph, 2 << 20),
      {.plan_depth = [&](const auto& runs) { return create_random_plan(runs, random); },
       .observe_step = observe_step,
       .collect_goals = true});

  ASSERT_EQ(histogram.size(), expected_depths.size());
  for (std::size_t depth = 0; depth < histogram.size(); ++depth) {
    EXPECT_EQ(histogram[depth], expected_depths[depth].size()) << "depth=" << depth;
    EXPECT_TRUE(std::ranges::equal(depths[depth], expected_depths[depth])) << "depth=" << depth;
    std::vector<Key> expected_goals;
    std::ranges::copy_if(expected_depths[depth], std::back_inserter(expected_goals),
                         [&](const Key& key) { return graph->is_goal(key); });
    EXPECT_TRUE(std::ranges::equal(goals[depth], expected_goals)) << "depth=" << depth;
  }
}

TEST(RandomGraphTest, MatchesBreadthFirstSearchForEveryKeyWidth) {
  std::uint64_t seed = 0;
  for (const std::size_t key_word_count : {1, 2, 3, 4, 5, 6, 7, 11, 32, 64}) {
    for (const std::size_t vertex_count : {1, 2, 10, 100, 300, 1000, 4000}) {
      check_random_graph({key_word_count, vertex_count, false}, ++seed);
      check_random_graph({key_word_count, vertex_count, true}, ++seed);
    }
  }
}

TEST(RandomGraphTest, MatchesBreadthFirstSearchWhenAPrefixExceedsABlock) {
  std::uint64_t seed = 2000;
  for (const KeyWord prefix_mask : {0, 1, 6}) {
    for (const std::size_t key_word_count : {2, 16}) {
      check_random_graph({key_word_count, 50'000, prefix_mask == 1, prefix_mask}, ++seed);
    }
  }
}

TEST(RandomGraphTest, MatchesBreadthFirstSearchOnEveryTarget) {
  std::uint64_t seed = 1000;
  for (const std::int64_t target : hwy::SupportedAndGeneratedTargets()) {
    SCOPED_TRACE(hwy::TargetName(target));
    hwy::SetSupportedTargetsForTest(target);
    for (const std::size_t key_word_count : {1, 2}) {
      for (const std::size_t vertex_count : {20, 500, 3000, 30'000}) {
        check_random_graph({key_word_count, vertex_count, false}, ++seed);
        check_random_graph({key_word_count, vertex_count, true}, ++seed);
      }
    }
    for (const std::size_t key_word_count : {3, 4, 5, 9}) {
      check_random_graph({key_word_count, 3000, false}, seed + key_word_count);
    }
  }
  hwy::SetSupportedTargetsForTest(0);
}

}  // namespace
}  // namespace neroli
