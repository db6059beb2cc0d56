#include "api/reply_budget.h"

#include <fmt/core.h>

#include <algorithm>
#include <deque>
#include <utility>

namespace neroli {
namespace {

constexpr std::size_t kMaxSmallBytes = std::size_t{256} << 10;
constexpr std::size_t kMaxPartBytes = std::size_t{16} << 20;
constexpr Duration kReservationTimeout = std::chrono::seconds(5);
constexpr Duration kReservationRetryDelay = std::chrono::milliseconds(20);
constexpr std::size_t kMaxBorrowedBytes = std::size_t{20} << 20;

ApiError create_memory_error(const MemoryAccountant& accountant, std::size_t byte_count) {
  const bool is_permanent = byte_count > accountant.get_capacity_bytes();
  return {is_permanent ? ErrorCode::kInsufficientMemory : ErrorCode::kUnavailable,
          fmt::format("this node cannot free {} MiB for the request; {}, or raise its --memory",
                      1 + (byte_count >> 20), is_permanent ? "use a larger node" : "retry"),
          byte_count};
}

}  // namespace

// First in, first out. Its reservations total at most `capacity_bytes`, unless there is only one.
class ReplyBudget::Queue : public std::enable_shared_from_this<Queue> {
 public:
  Queue(MemoryAccountant accountant, Clock& clock, Executor& executor, std::size_t capacity_bytes)
      : accountant_(std::move(accountant)),
        clock_(clock),
        executor_(executor),
        capacity_bytes_(capacity_bytes) {}

  void add_waiter(std::size_t byte_count, Responder respond,
                  std::function<void(Responder)> produce) {
    waiters_.push_back({byte_count, clock_.get_time() + kReservationTimeout, std::move(respond),
                        std::move(produce)});
    admit_waiters();
  }

 private:
  struct Waiter {
    std::size_t byte_count = 0;
    TimePoint deadline;
    Responder respond;
    std::function<void(Responder)> produce;
  };

  void admit_waiters() {
    while (!is_evicting_ && !waiters_.empty() &&
           (reserved_bytes_ == 0 ||
            reserved_bytes_ + waiters_.front().byte_count <= capacity_bytes_)) {
      const std::size_t byte_count = waiters_.front().byte_count;
      auto reservation = accountant_.try_reserve_bytes(byte_count, MemoryClass::kTransient);
      if (!reservation && byte_count <= accountant_.get_capacity_bytes()) return start_eviction();
      serve_first_waiter(std::move(reservation));
    }
  }

  void start_eviction() {
    is_evicting_ = true;
    const auto reservation = std::make_shared<std::optional<MemoryReservation>>();
    executor_.submit_work(
        [reservation, accountant = accountant_, byte_count = waiters_.front().byte_count] {
          *reservation = accountant.reserve_bytes_evicting(byte_count, MemoryClass::kTransient);
        },
        [this, reservation] { finish_eviction(std::move(*reservation)); });
  }

  void finish_eviction(std::optional<MemoryReservation> reservation) {
    // Reading or cancelling a job must work on a full node. capacity_bytes_ bounds this excess.
    if (const std::size_t byte_count = waiters_.front().byte_count;
        !reservation && byte_count <= kMaxSmallBytes)
      reservation = accountant_.charge_bytes(byte_count);
    if (!reservation && clock_.get_time() < waiters_.front().deadline) {
      retry_timer_ = clock_.start_timer(kReservationRetryDelay, [this] { start_eviction(); });
      return;
    }
    is_evicting_ = false;
    serve_first_waiter(std::move(reservation));
    admit_waiters();
  }

  void serve_first_waiter(std::optional<MemoryReservation> reservation) {
    Waiter waiter = std::move(waiters_.front());
    waiters_.pop_front();
    if (!reservation) {
      return waiter.respond(create_memory_error(accountant_, waiter.byte_count).create_response());
    }
    reserved_bytes_ += waiter.byte_count;
    waiter.produce([this, memory = std::make_shared<MemoryReservation>(std::move(*reservation)),
                    respond = std::move(waiter.respond)](HttpResponse response) {
      reserve_body(memory, response);
      respond(std::move(response));
      admit_waiters();
    });
  }

  void reserve_body(const std::shared_ptr<MemoryReservation>& memory, HttpResponse& response) {
    const auto* const body = std::get_if<std::string>(&response.body);
    resize_reservation(*memory, body != nullptr ? body->capacity() : 0);
    response.reservation = {this, [weak_queue = weak_from_this(), memory](const void*) {
                              if (const auto queue = weak_queue.lock()) {
                                queue->resize_reservation(*memory, 0);
                                queue->admit_waiters();
                              }
                            }};
    response.has_waiters = [weak_queue = weak_from_this()] {
      const auto queue = weak_queue.lock();
      return queue && !queue->waiters_.empty();
    };
  }

  void resize_reservation(MemoryReservation& memory, std::size_t byte_count) {
    reserved_bytes_ += byte_count - memory.get_byte_count();
    memory.set_byte_count(byte_count);
  }

  MemoryAccountant accountant_;
  Clock& clock_;
  Executor& executor_;
  std::size_t capacity_bytes_;
  std::size_t reserved_bytes_ = 0;
  std::deque<Waiter> waiters_;
  bool is_evicting_ = false;  // For the first waiter.
  std::unique_ptr<Timer> retry_timer_;
};

ReplyBudget::ReplyBudget(MemoryAccountant accountant, Clock& clock, Executor& eviction_executor)
    : accountant_(std::move(accountant)) {
  // The shares leave most of the memory to the searches.
  for (std::shared_ptr<Queue>* queue :
       {&small_queue_, &medium_queue_, &page_queue_, &large_queue_}) {
    *queue = std::make_shared<Queue>(accountant_, clock, eviction_executor,
                                     accountant_.get_headroom_bytes() / 2);
  }
}

std::size_t ReplyBudget::get_max_part_bytes() const {
  return std::min(accountant_.get_headroom_bytes() / 4, kMaxPartBytes);
}

std::size_t ReplyBudget::select_part_bytes() const {
  const bool is_full =
      accountant_.get_available_bytes(MemoryClass::kTransient) < get_max_part_bytes();
  return is_full ? std::min(get_max_part_bytes(), kMaxSmallBytes) : get_max_part_bytes();
}

std::size_t ReplyBudget::limit_job_bytes(std::size_t byte_count) const {
  const std::size_t max_bytes = accountant_.get_capacity_bytes() / 2;
  return byte_count <= max_bytes + kMaxBorrowedBytes ? std::min(byte_count, max_bytes) : byte_count;
}

ApiError ReplyBudget::create_refusal(std::size_t byte_count) const {
  return create_memory_error(accountant_, byte_count);
}

const MemoryAccountant& ReplyBudget::get_accountant() const { return accountant_; }

void ReplyBudget::reserve_bytes(std::size_t byte_count, Responder respond,
                                std::function<void(Responder)> produce) {
  Queue& part_queue = byte_count == get_max_part_bytes() ? *page_queue_ : *medium_queue_;
  Queue& bulk_queue = byte_count <= get_max_part_bytes() ? part_queue : *large_queue_;
  Queue& queue = byte_count <= kMaxSmallBytes ? *small_queue_ : bulk_queue;
  queue.add_waiter(byte_count, std::move(respond), std::move(produce));
}

}  // namespace neroli
