#pragma once

#include <memory>
#include <utility>

#include "search/moves/position_space.h"

namespace neroli {

// The base of a decorator: forwards every call to another generator.
class ForwardingGenerator : public MoveGenerator {
 public:
  explicit ForwardingGenerator(std::unique_ptr<MoveGenerator> generator)
      : generator_(std::move(generator)) {}

  [[nodiscard]] std::size_t get_max_batch_size() const override {
    return generator_->get_max_batch_size();
  }
  [[nodiscard]] bool can_omit_successors() const override {
    return generator_->can_omit_successors();
  }
  void set_previous_depth(const DuplicateFilter* filter) override {
    generator_->set_previous_depth(filter);
  }
  void set_successor_sink(std::size_t word_limit, const SuccessorSink& sink) override {
    generator_->set_successor_sink(word_limit, sink);
  }
  [[nodiscard]] std::size_t get_max_pass_move_count() const override {
    return generator_->get_max_pass_move_count();
  }
  Expansion expand_keys(std::span<const KeyWord> keys) override {
    return generator_->expand_keys(keys);
  }
  std::span<const KeyWord> find_goal_keys(std::span<const KeyWord> keys) override {
    return generator_->find_goal_keys(keys);
  }

 private:
  std::unique_ptr<MoveGenerator> generator_;
};

}  // namespace neroli
