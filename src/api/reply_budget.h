#pragma once

#include <cstddef>
#include <functional>
#include <memory>

#include "http/http_message.h"

namespace neroli {

// Limits the memory of the bulk responses that are being built or sent. Use it on the event thread.
// Responses may outlive it.
class ReplyBudget {
 public:
  explicit ReplyBudget(std::size_t capacity_bytes);

  // Returns the memory that one page, or one part of a batch response, should take at most.
  [[nodiscard]] std::size_t get_max_part_bytes() const;

  // Calls `produce` once `byte_count` bytes are free or nothing is reserved, in the order of the
  // calls. `produce` calls its argument once, instead of `respond`. From then on only the body of
  // that response counts, until the response is destroyed.
  void reserve_bytes(std::size_t byte_count, Responder respond,
                     std::function<void(Responder)> produce);

 private:
  struct State;
  std::shared_ptr<State> state_;
};

}  // namespace neroli
