#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <list>
#include <string>

#include "base/memory_accountant.h"
#include "net/frame.h"

namespace neroli {

// The messages for one peer. The hello and acknowledgements leave first and kDataStream last; the
// other channels share one FIFO queue, so that none of them starves.
//
// The messages of kDataStream are numbered consecutively, and stay until the peer acknowledges
// them, so that the next connection can send them again (spec/resumption.pml).
class SendQueue {
 public:
  explicit SendQueue(std::uint64_t first_sequence = 0) : first_sequence_(first_sequence) {}

  // Holds `reservation` as long as the message. Precondition: message.size() <= kMaxMessageSize.
  void push_message(std::size_t stream, std::string message, MemoryReservation reservation = {});

  // Appends frames until `output` has at least `target_size` bytes or the queue is empty.
  // Precondition: target_size <= kMaxFramePayloadSize.
  void pop_frames(std::uint64_t cluster_id, std::size_t target_size, std::string& output);

  // Releases the messages of kDataStream that precede `sequence`. Throws CorruptDataError if one of
  // them has not left, or if a later one has been acknowledged.
  void acknowledge_messages(std::uint64_t sequence);

  // Call one of these two when the connection has failed. The first queues every unacknowledged
  // message of kDataStream again, and discards those of the other streams.
  void rewind_data_messages();
  void discard_messages();

  // Returns the number of the oldest unacknowledged message of kDataStream, or of the next one.
  [[nodiscard]] std::uint64_t get_first_sequence() const { return first_sequence_; }
  // Counts the unsent messages, with a fixed overhead for each, so it is 0 only without any.
  [[nodiscard]] std::size_t get_byte_count() const { return byte_count_; }
  // Counts the bytes behind the first message of the channels without flow control.
  [[nodiscard]] std::size_t get_backlog_bytes() const {
    return queues_[1].empty() ? 0 : shared_queue_bytes_ - queues_[1].front().payload.size();
  }

 private:
  struct QueuedMessage {
    std::size_t stream = 0;
    std::string payload;
    std::size_t sent_size = 0;
    MemoryReservation reservation;
  };

  std::array<std::list<QueuedMessage>, 3> queues_;    // By descending priority.
  std::list<QueuedMessage> unacknowledged_messages_;  // Sent; they precede those of the last queue.
  std::uint64_t first_sequence_;
  std::size_t byte_count_ = 0;
  std::size_t shared_queue_bytes_ = 0;  // The payloads of queues_[1].
};

}  // namespace neroli
