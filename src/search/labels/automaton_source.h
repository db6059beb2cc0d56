#pragma once

#include <cstddef>
#include <memory>
#include <mutex>
#include <utility>

#include "base/probe.h"
#include "search/labels/column_automaton.h"

namespace neroli::labels {

// Replaces an automaton before its state IDs run out. Each payload defines the IDs that it uses, so
// only the states of the buckets in progress must fit in one automaton. Thread-safe.
class AutomatonSource {
 public:
  // `layout` must outlive this object and its automata.
  AutomatonSource(const LabelLayout& layout, MemoryAccountant accountant)
      : layout_(layout), accountant_(std::move(accountant)) {}

  std::shared_ptr<ColumnAutomaton> get_automaton() {
    const std::scoped_lock lock(mutex_);
    if (automaton_->is_nearly_full()) {
      record_probe("search.replace_automaton");
      automaton_ = std::make_shared<ColumnAutomaton>(layout_, accountant_);
    }
    return automaton_;
  }

  [[nodiscard]] std::size_t get_byte_count() {
    const std::scoped_lock lock(mutex_);
    return automaton_->get_byte_count();
  }

 private:
  const LabelLayout& layout_;
  MemoryAccountant accountant_;
  std::mutex mutex_;
  std::shared_ptr<ColumnAutomaton> automaton_ =
      std::make_shared<ColumnAutomaton>(layout_, accountant_);
};

}  // namespace neroli::labels
