#include "net/send_queue.h"

#include <utility>

#include "base/check.h"
#include "base/errors.h"

namespace neroli {
namespace {

std::size_t get_queue_index(std::size_t stream) {
  if (stream >= kChannelCount) return 0;
  return stream == kDataStream ? 2 : 1;
}

}  // namespace

void SendQueue::push_message(std::size_t stream, std::string message,
                             MemoryReservation reservation) {
  CHECK(message.size() <= kMaxMessageSize, "stream={}: message size {} exceeds {}", stream,
        message.size(), kMaxMessageSize);
  byte_count_ += sizeof(QueuedMessage) + message.size();
  if (get_queue_index(stream) == 1) shared_queue_bytes_ += message.size();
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
      if (get_queue_index(message.stream) == 1) shared_queue_bytes_ -= message.payload.size();
      if (message.stream == kDataStream) {
        unacknowledged_messages_.splice(unacknowledged_messages_.end(), queue, queue.begin());
      } else {
        queue.pop_front();
      }
    }
  }
}

void SendQueue::acknowledge_messages(std::uint64_t sequence) {
  if (sequence < first_sequence_ || sequence - first_sequence_ > unacknowledged_messages_.size()) {
    throw CorruptDataError(
        fmt::format("acknowledgement has sequence={}, but {} messages from {} await one", sequence,
                    unacknowledged_messages_.size(), first_sequence_));
  }
  for (; first_sequence_ < sequence; ++first_sequence_) unacknowledged_messages_.pop_front();
}

void SendQueue::rewind_data_messages() {
  SendQueue previous = std::exchange(*this, SendQueue(first_sequence_));
  for (auto* const messages : {&previous.unacknowledged_messages_, &previous.queues_.back()}) {
    for (QueuedMessage& message : *messages)
      push_message(kDataStream, std::move(message.payload), std::move(message.reservation));
  }
}

void SendQueue::discard_messages() {
  *this = SendQueue(first_sequence_ + unacknowledged_messages_.size() + queues_.back().size());
}

}  // namespace neroli
