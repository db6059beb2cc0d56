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
// As long as a request waits for a majority.
constexpr Duration kOutageTimeout = std::chrono::seconds(3);
constexpr std::size_t kMaxBorrowedBytes = std::size_t{20} << 20;

ApiError create_memory_error(const MemoryAccountant& accountant, std::size_t byte_count) {
  const bool is_permanent = byte_count > accountant.get_capacity_bytes();
  return {is_permanent ? ErrorCode::kInsufficientMemory : ErrorCode::kUnavailable,
          fmt::format("this node cannot free {} MiB for the request; {}, or raise its --memory",
                      1 + (byte_count >> 20), is_permanent ? "use a larger node" : "retry"),
          byte_count};
}

}  // namespace

// First in, first out. Its reservations stay within its Limits, unless there is only one.
class ReplyBudget::Queue : public std::enable_shared_from_this<Queue> {
 public:
  struct Limits {
    std::size_t max_work_bytes = 0;   // Of the requests that are being produced.
    std::size_t max_total_bytes = 0;  // With the bodies that are being sent.
  };

  // `find_outage` is null unless all requests of this queue need a majority.
  Queue(MemoryAccountant accountant, Clock& clock, Executor& executor, Limits limits,
        OutageFinder find_outage)
      : accountant_(std::move(accountant)),
        clock_(clock),
        executor_(executor),
        limits_(limits),
        find_outage_(std::move(find_outage)) {}

  void add_waiter(MemoryRequest request) {
    const std::size_t work_bytes = request.byte_count;
    waiters_.push_back({std::move(request), clock_.get_time(), work_bytes});
    admit_waiters();
  }

 private:
  struct Waiter : MemoryRequest {
    TimePoint start_time;
    // The byte_count before any division. A short page still holds one job of any size, so it
    // counts as a whole one toward the limits.
    std::size_t work_bytes = 0;
  };

  [[nodiscard]] std::size_t select_byte_count(const Waiter& waiter) const {
    const bool is_short =
        body_bytes_ + waiter.byte_count > limits_.max_work_bytes ||
        accountant_.get_available_bytes(MemoryClass::kTransient) < waiter.byte_count;
    return waiter.is_divisible && is_short ? std::min(waiter.byte_count, kMaxSmallBytes)
                                           : waiter.byte_count;
  }

  [[nodiscard]] bool has_room(std::size_t byte_count) const {
    return work_bytes_ + body_bytes_ == 0 ||
           (work_bytes_ + byte_count <= limits_.max_work_bytes &&
            work_bytes_ + body_bytes_ + byte_count <= limits_.max_total_bytes);
  }

  // Without a majority, each admitted request holds its memory until its own timeout.
  [[nodiscard]] std::optional<ApiError> find_long_outage(const Waiter& waiter) const {
    if (!find_outage_ || clock_.get_time() < waiter.start_time + kOutageTimeout)
      return std::nullopt;
    return find_outage_();
  }

  Waiter take_first_waiter() {
    Waiter waiter = std::move(waiters_.front());
    waiters_.pop_front();
    return waiter;
  }

  void admit_waiters() {
    while (!is_evicting_ && !waiters_.empty()) {
      if (const std::optional<ApiError> error = find_long_outage(waiters_.front())) {
        take_first_waiter().refuse(*error);
        continue;
      }
      if (!has_room(waiters_.front().work_bytes)) return;
      const std::size_t byte_count = select_byte_count(waiters_.front());
      waiters_.front().byte_count = byte_count;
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
    // Reading or cancelling a job must work on a full node. limits_ bounds this excess.
    if (const std::size_t byte_count = waiters_.front().byte_count;
        !reservation && byte_count <= kMaxSmallBytes)
      reservation = accountant_.charge_bytes(byte_count);
    if (!reservation && clock_.get_time() < waiters_.front().start_time + kReservationTimeout) {
      retry_timer_ = clock_.start_timer(kReservationRetryDelay, [this] { start_eviction(); });
      return;
    }
    is_evicting_ = false;
    serve_first_waiter(std::move(reservation));
    admit_waiters();
  }

  void serve_first_waiter(std::optional<MemoryReservation> reservation) {
    Waiter waiter = take_first_waiter();
    if (!reservation) return waiter.refuse(create_memory_error(accountant_, waiter.byte_count));
    work_bytes_ += waiter.work_bytes;
    waiter.produce(
        [this, work_bytes = waiter.work_bytes,
         memory = std::make_shared<MemoryReservation>(std::move(*reservation)),
         respond = std::move(waiter.respond)](HttpResponse response) {
          work_bytes_ -= work_bytes;
          reserve_body(memory, response);
          respond(std::move(response));
          admit_waiters();
        },
        waiter.byte_count);
  }

  void reserve_body(const std::shared_ptr<MemoryReservation>& memory, HttpResponse& response) {
    const auto* const body = std::get_if<std::string>(&response.body);
    memory->set_byte_count(body != nullptr ? body->capacity() : 0);
    body_bytes_ += memory->get_byte_count();
    response.reservation = {this, [weak_queue = weak_from_this(), memory](const void*) {
                              if (const auto queue = weak_queue.lock()) {
                                queue->body_bytes_ -= memory->get_byte_count();
                                memory->set_byte_count(0);
                                queue->admit_waiters();
                              }
                            }};
    response.has_waiters = [weak_queue = weak_from_this()] {
      const auto queue = weak_queue.lock();
      return queue && !queue->waiters_.empty();
    };
  }

  MemoryAccountant accountant_;
  Clock& clock_;
  Executor& executor_;
  Limits limits_;
  OutageFinder find_outage_;
  std::size_t work_bytes_ = 0;
  std::size_t body_bytes_ = 0;
  std::deque<Waiter> waiters_;
  bool is_evicting_ = false;  // For the first waiter.
  std::unique_ptr<Timer> retry_timer_;
};

ReplyBudget::ReplyBudget(MemoryAccountant accountant, Clock& clock, Executor& eviction_executor,
                         OutageFinder find_outage)
    : accountant_(std::move(accountant)) {
  // The shares leave most of the memory to the searches.
  const std::size_t share_bytes = accountant_.get_headroom_bytes() / 2;
  for (std::shared_ptr<Queue>* queue : {&small_queue_, &medium_queue_, &large_queue_}) {
    *queue = std::make_shared<Queue>(accountant_, clock, eviction_executor,
                                     Queue::Limits{share_bytes, share_bytes}, nullptr);
  }
  // Pages become short before their bodies fill the share, so one whole part always has room.
  page_queue_ = std::make_shared<Queue>(
      accountant_, clock, eviction_executor,
      Queue::Limits{share_bytes, share_bytes + get_max_part_bytes()}, std::move(find_outage));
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

const MemoryAccountant& ReplyBudget::get_accountant() const { return accountant_; }

void ReplyBudget::reserve_bytes(MemoryRequest request) {
  const std::size_t byte_count = request.byte_count;
  Queue& part_queue = byte_count == get_max_part_bytes() ? *page_queue_ : *medium_queue_;
  Queue& bulk_queue = byte_count <= get_max_part_bytes() ? part_queue : *large_queue_;
  Queue& queue = byte_count <= kMaxSmallBytes ? *small_queue_ : bulk_queue;
  queue.add_waiter(std::move(request));
}

}  // namespace neroli
