#include "net/send_queue.h"

#include "base/check.h"

namespace neroli {
namespace {

std::size_t get_queue_index(std::size_t stream) {
  if (stream == kHelloStream) return 0;
  return stream == static_cast<std::size_t>(Channel::kSearchData) ? 2 : 1;
}

}  // namespace

void SendQueue::push_message(std::size_t stream, std::string message,
                             MemoryReservation reservation) {
  CHECK(message.size() <= kMaxMessageSize, "stream={}: message size {} exceeds {}", stream,
        message.size(), kMaxMessageSize);
  byte_count_ += sizeof(QueuedMessage) + message.size();
  queues_[get_queue_index(stream)].push_back(
      {.stream = stream, .payload = std::move(message), .reservation = std::move(reservation)});
}

void SendQueue::pop_frames(std::uint64_t cluster_id, std::size_t target_size, std::string& output) {
  for (std::list<QueuedMessage>& queue : queues_) {
    while (!queue.empty() && output.size() < target_size) {
      QueuedMessage& message = queue.front();
      const std::string_view payload =
          std::string_view(message.payload).substr(message.sent_size, target_size - output.size());
      append_frame({.cluster_id = cluster_id,
                    .stream = message.stream,
                    .message_size = message.payload.size(),
                    .payload = payload},
                   output);
      message.sent_size += payload.size();
      if (message.sent_size < message.payload.size()) return;
      byte_count_ -= sizeof(QueuedMessage) + message.payload.size();
      queue.pop_front();
    }
  }
}

}  // namespace neroli
