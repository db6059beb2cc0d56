#include "testing/simulation/event_queue.h"

#include <algorithm>
#include <utility>

namespace neroli::simulation {

void EventQueue::schedule_event(Duration delay, std::function<void()> callback) {
  std::size_t callback_index = callbacks_.size();
  if (free_callback_indices_.empty()) {
    callbacks_.push_back(std::move(callback));
  } else {
    callback_index = free_callback_indices_.back();
    free_callback_indices_.pop_back();
    callbacks_[callback_index] = std::move(callback);
  }
  heap_.push_back({time_ + std::max(delay, Duration{}), next_sequence_number_++, callback_index});
  std::ranges::push_heap(heap_, std::greater{});
}

bool EventQueue::run_next_event(Duration deadline) {
  if (heap_.empty() || heap_.front().time > deadline) {
    time_ = std::max(time_, deadline);
    return false;
  }
  std::ranges::pop_heap(heap_, std::greater{});
  const Event event = heap_.back();
  heap_.pop_back();
  time_ = event.time;
  ++executed_event_count_;
  const std::function<void()> callback = std::exchange(callbacks_[event.callback_index], nullptr);
  free_callback_indices_.push_back(event.callback_index);
  callback();
  return true;
}

}  // namespace neroli::simulation
