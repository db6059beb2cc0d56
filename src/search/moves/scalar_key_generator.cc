#include "search/moves/scalar_key_generator.h"

#include "puzzle/scalar_generator.h"
#include "search/keys/key_buffer.h"

namespace neroli {
namespace {

class ScalarKeyGenerator final : public MoveGenerator {
 public:
  ScalarKeyGenerator(const PositionSpace& space, const Puzzle& puzzle, const RuleTable& rules)
      : space_(space), puzzle_(puzzle), generator_(rules) {
    // An empty result must be followed by padding too.
    successors_.reserve_words(0);
    goal_keys_.reserve_words(0);
  }

  [[nodiscard]] std::size_t get_max_batch_size() const override { return kMaxBatchSize; }

  Expansion expand_keys(std::span<const KeyWord> keys) override {
    successors_.clear();
    goal_keys_.clear();
    const std::size_t word_count = space_.get_key_word_count();
    for (; !keys.empty(); keys = keys.subspan(word_count)) {
      const Position position = space_.decode_key(keys.first(word_count));
      if (is_goal_position(puzzle_, position)) goal_keys_.append_words(keys.first(word_count));
      for (const Position& successor : generator_.list_successors(position))
        successors_.append_words(space_.encode_position(successor));
    }
    return {successors_.get_words(), goal_keys_.get_words()};
  }

 private:
  static constexpr std::size_t kMaxBatchSize = 64;

  const PositionSpace& space_;
  const Puzzle& puzzle_;
  ScalarGenerator generator_;
  KeyBuffer successors_;
  KeyBuffer goal_keys_;
};

}  // namespace

std::unique_ptr<MoveGenerator> create_scalar_key_generator(const PositionSpace& space,
                                                           const Puzzle& puzzle,
                                                           const RuleTable& rules) {
  return std::make_unique<ScalarKeyGenerator>(space, puzzle, rules);
}

}  // namespace neroli
