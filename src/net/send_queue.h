#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <list>
#include <string>

#include "base/memory_accountant.h"
#include "net/frame.h"

namespace neroli {

// The unsent messages of one connection. The hello leaves first and kSearchData last; the other
// channels share one FIFO queue, so that none of them starves.
class SendQueue {
 public:
  // Holds `reservation` until the message has left. Precondition: message.size() <=
  // kMaxMessageSize.
  void push_message(std::size_t stream, std::string message, MemoryReservation reservation = {});

  // Appends frames until `output` has at least `target_size` bytes or the queue is empty.
  // Precondition: target_size <= kMaxFramePayloadSize.
  void pop_frames(std::uint64_t cluster_id, std::size_t target_size, std::string& output);

  // Includes a fixed overhead per message, so it is 0 only for an empty queue.
  [[nodiscard]] std::size_t get_byte_count() const { return byte_count_; }

 private:
  struct QueuedMessage {
    std::size_t stream = 0;
    std::string payload;
    std::size_t sent_size = 0;
    MemoryReservation reservation;
  };

  std::array<std::list<QueuedMessage>, 3> queues_;  // By descending priority.
  std::size_t byte_count_ = 0;
};

}  // namespace neroli
