#pragma once

#include <algorithm>
#include <cstddef>
#include <memory>
#include <span>
#include <utility>

#include "search/bounds/lower_bound.h"
#include "search/moves/batch_decoder.h"
#include "search/moves/position_space.h"

namespace neroli {

// An evaluator that works on the columns of a BatchDecoder. Its arguments must outlive it.
class ColumnEvaluator : public BoundEvaluator {
 public:
  ColumnEvaluator(const PositionSpace& space, const RuleTable& rules, const DecoderRequest& request)
      : word_count_(space.get_key_word_count()),
        decoder_(create_batch_decoder(space, rules, request)) {}

  void evaluate_keys(std::span<const KeyWord> keys, std::span<MoveBound> bounds) final {
    for (std::size_t first = 0; first < bounds.size(); first += kDecoderBatchSize) {
      const std::size_t count = std::min(kDecoderBatchSize, bounds.size() - first);
      decoder_->decode_keys(keys.subspan(first * word_count_, count * word_count_));
      evaluate_columns(*decoder_, bounds.subspan(first, count));
    }
  }

 private:
  // `bounds` has one element per decoded key.
  virtual void evaluate_columns(const BatchDecoder& decoder, std::span<MoveBound> bounds) = 0;

  std::size_t word_count_;
  std::unique_ptr<BatchDecoder> decoder_;
};

// A bound that consists of the goal distances of abstractions. Exact ones are consistent.
template <typename Tables, typename Evaluator>
class TableBound final : public LowerBound {
 public:
  TableBound(const PositionSpace& space, Tables tables, bool is_consistent = true)
      : space_(space), tables_(std::move(tables)), is_consistent_(is_consistent) {}

  [[nodiscard]] bool is_consistent() const override { return is_consistent_; }
  [[nodiscard]] std::uint64_t get_byte_count() const override { return tables_.byte_count; }
  [[nodiscard]] std::unique_ptr<BoundEvaluator> create_evaluator() const override {
    return std::make_unique<Evaluator>(space_, tables_);
  }

 private:
  const PositionSpace& space_;
  Tables tables_;
  bool is_consistent_;
};

}  // namespace neroli
