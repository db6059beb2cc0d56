#include "engine/exchange/hedge_buffer.h"

#include <algorithm>
#include <utility>

namespace neroli {
namespace {

constexpr Duration kInitialDelay = std::chrono::milliseconds(80);
constexpr int kDelayAverageLength = 4;
// A stall counts as a delay of at most this many timeouts, so that a single one is soon forgotten.
constexpr int kMaxStallTimeoutCount = 4;

}  // namespace

HedgeBuffer::HedgeBuffer(std::size_t max_byte_count, Duration min_timeout)
    : max_byte_count_(max_byte_count), min_timeout_(min_timeout) {}

void HedgeBuffer::add_frame(const std::string& message, Duration now, Duration deferral) {
  ++frame_count_;
  if (message.size() > max_byte_count_) {
    // The loop below would have the same result, but only after a copy of `message`.
    frames_.clear();
    byte_count_ = 0;
    discarded_count_ = frame_count_;
    return;
  }
  frames_.push_back({message, now + deferral, deferral > Duration::zero()});
  byte_count_ += message.size();
  while (byte_count_ > max_byte_count_) {
    remove_first_frame();
    discarded_count_ = get_first_sequence();
  }
}

void HedgeBuffer::acknowledge_frames(std::uint64_t frame_count, Duration now) {
  if (is_stalled() && frame_count >= stalled_count_) {
    add_delay_sample(std::min(now - stall_start_time_, kMaxStallTimeoutCount * get_timeout()));
  }
  acknowledged_count_ = std::max(acknowledged_count_, frame_count);
  bool has_sample = false;
  for (; has_frames() && get_first_sequence() < acknowledged_count_; remove_first_frame()) {
    if (!frames_.front().is_deferred && !std::exchange(has_sample, true))
      add_delay_sample(now - frames_.front().send_time);
  }
}

std::vector<std::string> HedgeBuffer::take_overdue_frames(Duration now) {
  if (!has_frames() || acknowledged_count_ < discarded_count_) return {};
  if (!is_stalled()) {
    const auto oldest = std::ranges::min_element(frames_, {}, &SentFrame::send_time);
    if (now - oldest->send_time < get_timeout()) return {};
    stall_start_time_ = oldest->send_time;
    stalled_count_ = get_first_sequence() + (oldest - frames_.begin()) + 1;
    ++stall_count_;
  }
  std::vector<std::string> messages;
  for (SentFrame& frame : std::exchange(frames_, {})) messages.push_back(std::move(frame.message));
  byte_count_ = 0;
  return messages;
}

std::optional<Duration> HedgeBuffer::get_next_check_time(Duration now) const {
  if (is_stalled() && now - stall_start_time_ < kMaxStallTimeoutCount * get_timeout()) return now;
  if (!has_frames()) return std::nullopt;
  return std::ranges::min_element(frames_, {}, &SentFrame::send_time)->send_time;
}

Duration HedgeBuffer::get_mean_delay() const { return mean_delay_.value_or(kInitialDelay); }

void HedgeBuffer::remove_first_frame() {
  byte_count_ -= frames_.front().message.size();
  frames_.pop_front();
}

void HedgeBuffer::add_delay_sample(Duration delay) {
  mean_delay_ = mean_delay_ ? *mean_delay_ + (delay - *mean_delay_) / kDelayAverageLength : delay;
}

}  // namespace neroli
