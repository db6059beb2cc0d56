#pragma once

#include <cstddef>
#include <functional>
#include <memory>

#include "api/api_error.h"
#include "http/http_message.h"
#include "runtime/environment.h"

namespace neroli {

// Queues the work of requests until the accountant grants its memory. Small, medium and large
// reservations have separate queues, so that slow readers of large responses delay only their like.
// Use it on the event thread. Responses may outlive it.
class ReplyBudget {
 public:
  // `eviction_executor` runs the accountant's evictors.
  ReplyBudget(MemoryAccountant accountant, Clock& clock, Executor& eviction_executor);

  // Returns the memory that one page, or one part of a batch response, should take at most.
  [[nodiscard]] std::size_t get_max_part_bytes() const;
  // Returns that size, or on a full node one that is granted nevertheless.
  [[nodiscard]] std::size_t select_part_bytes() const;
  // Returns the reservation for one job that needs `byte_count` bytes. Such large requests run one
  // at a time, so they can also use a part of the memory that is set aside for the fixed buffers.
  [[nodiscard]] std::size_t limit_job_bytes(std::size_t byte_count) const;
  // Returns the error with which reserve_bytes refuses `byte_count` bytes.
  [[nodiscard]] ApiError create_refusal(std::size_t byte_count) const;
  [[nodiscard]] const MemoryAccountant& get_accountant() const;

  // Calls `produce` once `byte_count` bytes are reserved. `produce` calls its argument once,
  // instead of `respond`. From then on only the body of that response counts, until the response is
  // destroyed. If the accountant refuses for some seconds, it calls `respond` with status 503.
  // A small reservation is never refused.
  void reserve_bytes(std::size_t byte_count, Responder respond,
                     std::function<void(Responder)> produce);

 private:
  class Queue;

  MemoryAccountant accountant_;
  std::shared_ptr<Queue> small_queue_;
  std::shared_ptr<Queue> medium_queue_;
  // For exactly get_max_part_bytes(), which pages and batch submissions reserve however small their
  // responses are.
  std::shared_ptr<Queue> page_queue_;
  std::shared_ptr<Queue> large_queue_;
};

}  // namespace neroli
