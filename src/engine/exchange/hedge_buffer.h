#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "runtime/environment.h"

namespace neroli {

// Copies of one link's unacknowledged frames, and the decision to send them again through a third
// node. One stalled TCP connection would otherwise delay the round on every member. The link is
// stalled from the timeout of a frame until that frame's acknowledgement.
//
// Frames are numbered from 0, in the order of add_frame. `now` is any monotonic time.
class HedgeBuffer {
 public:
  // Keeps at most `max_byte_count` bytes. A frame times out after `min_timeout` plus twice the mean
  // delay of the acknowledgements, so that a link that is merely slow is not hedged.
  HedgeBuffer(std::size_t max_byte_count, Duration min_timeout);

  // A positive `deferral` is added to the frame's timeout, and its delay is not measured.
  void add_frame(const std::string& message, Duration now, Duration deferral = {});
  // Takes the count of frames that have arrived over the link itself. Ignores an outdated count.
  void acknowledge_frames(std::uint64_t frame_count, Duration now);

  // Removes and returns all frames, in order, if the link is stalled.
  std::vector<std::string> take_overdue_frames(Duration now);

  // Returns the time from which the passing of time can start a stall, or lengthen a measured
  // delay.
  [[nodiscard]] std::optional<Duration> get_next_check_time(Duration now) const;
  [[nodiscard]] std::uint64_t get_stall_count() const { return stall_count_; }
  // Returns a pessimistic guess before the first acknowledgement.
  [[nodiscard]] Duration get_mean_delay() const;

 private:
  struct SentFrame {
    std::string message;
    Duration send_time;  // Plus the deferral.
    bool is_deferred = false;
  };

  [[nodiscard]] bool has_frames() const { return !frames_.empty(); }
  [[nodiscard]] bool is_stalled() const { return acknowledged_count_ < stalled_count_; }
  [[nodiscard]] Duration get_timeout() const { return min_timeout_ + 2 * get_mean_delay(); }
  [[nodiscard]] std::uint64_t get_first_sequence() const { return frame_count_ - frames_.size(); }
  void remove_first_frame();
  void add_delay_sample(Duration delay);

  std::size_t max_byte_count_;
  Duration min_timeout_;
  std::deque<SentFrame> frames_;  // The last ones added.
  std::size_t byte_count_ = 0;
  std::uint64_t frame_count_ = 0;
  std::uint64_t acknowledged_count_ = 0;
  std::uint64_t discarded_count_ = 0;  // Later frames are useless to the peer until it has these.
  std::uint64_t stalled_count_ = 0;    // The link is stalled until these are acknowledged.
  std::uint64_t stall_count_ = 0;
  Duration stall_start_time_{};  // The send time of the stalled frame.
  std::optional<Duration> mean_delay_;
};

}  // namespace neroli
