#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "engine/exchange/attempt_frame.h"
#include "engine/protocol/routed_run.h"
#include "engine/resources/attempt_context.h"

namespace neroli {

// A routed run at its destination.
struct ReceivedRun {
  RoutedRunTrailer trailer;
  std::shared_ptr<StoredRun> run;  // Null in kHeaderRole.
  std::string header;              // Only in that role.
};

struct ReceivedFrame {
  NodeId sender = 0;
  Frame frame;
  std::vector<ReceivedRun> runs = {};                   // Those for this member.
  std::optional<wire::Failure> failure = std::nullopt;  // Of their decoding.
};

// The frames with routed runs that a member has yet to read. Compute threads decode the runs of
// large ones, because one event thread cannot keep up with many of them. The frames of a round
// leave in the order of their arrival, so the exchange sees only a longer delay.
class ReceivedFrames {
 public:
  // `handle_progress` runs after a frame has been decoded in the background, unless this object
  // has been cleared or destroyed.
  ReceivedFrames(Executor& compute_executor, const NodeResources& node,
                 std::function<void()> handle_progress);

  void add_frame(NodeId sender, Frame frame);
  // Starts to decode the frames up to `round` for `slot`, and removes the first decoded ones.
  std::vector<ReceivedFrame> take_frames(std::uint64_t round, Slot slot,
                                         const std::shared_ptr<AttemptByteCounter>& run_bytes);
  // Returns true if a frame is on a compute thread, or waits for one.
  [[nodiscard]] bool is_decoding() const;
  void clear() { entries_.clear(); }

 private:
  struct Entry {
    std::uint64_t round = 0;
    std::shared_ptr<ReceivedFrame> received;  // The decoding thread has the only access.
    bool has_started = false;
    bool is_decoded = false;
  };

  void start_decoding(const std::shared_ptr<Entry>& entry, Slot slot,
                      const std::shared_ptr<AttemptByteCounter>& run_bytes);

  Executor& compute_executor_;
  const NodeResources& node_;
  std::function<void()> handle_progress_;
  std::deque<std::shared_ptr<Entry>> entries_;
};

}  // namespace neroli
