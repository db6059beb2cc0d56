#pragma once

#include <chrono>
#include <memory>
#include <utility>

#include "search/moves/forwarding_generator.h"

namespace neroli {

using Nanoseconds = std::chrono::duration<double, std::nano>;

// Forwards to another space and measures the time in its move generators. Not thread-safe.
class TimedSpace final : public PositionSpace {
 public:
  // With `keeps_all_moves`, the generators omit no successor.
  TimedSpace(std::shared_ptr<const PositionSpace> space, bool keeps_all_moves)
      : space_(std::move(space)), keeps_all_moves_(keeps_all_moves) {}

  [[nodiscard]] Nanoseconds get_generator_time() const { return generator_time_; }

  [[nodiscard]] std::size_t get_key_word_count() const override {
    return space_->get_key_word_count();
  }
  [[nodiscard]] Key encode_position(const Position& position) const override {
    return space_->encode_position(position);
  }
  [[nodiscard]] Position decode_key(std::span<const KeyWord> key) const override {
    return space_->decode_key(key);
  }
  [[nodiscard]] bool is_bipartite() const override { return space_->is_bipartite(); }
  [[nodiscard]] std::size_t get_max_move_count() const override {
    return space_->get_max_move_count();
  }
  [[nodiscard]] Key get_start_key() const override { return space_->get_start_key(); }
  [[nodiscard]] Key find_smallest_position(std::span<const KeyWord> keys) const override {
    return space_->find_smallest_position(keys);
  }
  [[nodiscard]] std::unique_ptr<MoveGenerator> create_move_generator() const override {
    return std::make_unique<TimedGenerator>(space_->create_move_generator(), keeps_all_moves_,
                                            generator_time_);
  }

 private:
  class TimedGenerator final : public ForwardingGenerator {
   public:
    TimedGenerator(std::unique_ptr<MoveGenerator> generator, bool keeps_all_moves,
                   Nanoseconds& total_time)
        : ForwardingGenerator(std::move(generator)),
          keeps_all_moves_(keeps_all_moves),
          total_time_(total_time) {}

    [[nodiscard]] bool can_omit_successors() const override {
      return !keeps_all_moves_ && ForwardingGenerator::can_omit_successors();
    }

    Expansion expand_keys(std::span<const KeyWord> keys) override {
      const auto start_time = std::chrono::steady_clock::now();
      const Expansion expansion = ForwardingGenerator::expand_keys(keys);
      total_time_ += std::chrono::steady_clock::now() - start_time;
      return expansion;
    }

   private:
    bool keeps_all_moves_;
    Nanoseconds& total_time_;
  };

  std::shared_ptr<const PositionSpace> space_;
  bool keeps_all_moves_;
  mutable Nanoseconds generator_time_{};
};

}  // namespace neroli
