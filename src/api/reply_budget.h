#pragma once

#include <cstddef>
#include <functional>
#include <memory>
#include <optional>

#include "api/api_error.h"
#include "http/http_message.h"
#include "runtime/environment.h"

namespace neroli {

// Work that needs `byte_count` bytes. Either `produce` or `refuse` is called, once.
struct MemoryRequest {
  std::size_t byte_count = 0;
  // Gets the granted bytes, and calls its Responder once, which calls `respond`. From then on only
  // the body of that response counts, until the response is destroyed.
  std::function<void(Responder, std::size_t)> produce;
  Responder respond;
  std::function<void(const ApiError&)> refuse;
  // It gets fewer bytes instead of waiting for a full node, or for clients that read slowly.
  bool is_divisible = false;
};

// Queues the work of requests until the accountant grants its memory. Small, medium and large
// reservations have separate queues, so that slow readers of large responses delay only their like.
// Use it on the event thread. Responses may outlive it.
class ReplyBudget {
 public:
  // Returns an error while this node sees no majority.
  using OutageFinder = std::function<std::optional<ApiError>()>;

  // `eviction_executor` runs the accountant's evictors.
  ReplyBudget(MemoryAccountant accountant, Clock& clock, Executor& eviction_executor,
              OutageFinder find_outage);

  // Returns the memory that one page, or one part of a batch response, should take at most.
  [[nodiscard]] std::size_t get_max_part_bytes() const;
  // Returns that size, or on a full node one that is granted nevertheless.
  [[nodiscard]] std::size_t select_part_bytes() const;
  // Returns the reservation for one job that needs `byte_count` bytes. Such large requests run one
  // at a time, so they can also use a part of the memory that is set aside for the fixed buffers.
  [[nodiscard]] std::size_t limit_job_bytes(std::size_t byte_count) const;
  [[nodiscard]] const MemoryAccountant& get_accountant() const;

  // Refuses `request` if the accountant does so for some seconds, which never happens to a small
  // one. A request for get_max_part_bytes() is also refused after it has waited through an outage.
  void reserve_bytes(MemoryRequest request);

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
