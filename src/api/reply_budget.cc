#include "api/reply_budget.h"

#include <algorithm>
#include <deque>
#include <utility>

namespace neroli {

struct ReplyBudget::State : std::enable_shared_from_this<State> {
  struct Waiter {
    std::size_t byte_count = 0;
    Responder respond;
    std::function<void(Responder)> produce;
  };

  void admit_waiters() {
    while (!waiters.empty() &&
           (reserved_bytes == 0 || reserved_bytes + waiters.front().byte_count <= capacity_bytes)) {
      Waiter waiter = std::move(waiters.front());
      waiters.pop_front();
      reserved_bytes += waiter.byte_count;
      waiter.produce([this, byte_count = waiter.byte_count,
                      respond = std::move(waiter.respond)](HttpResponse response) {
        reserve_body(response);
        respond(std::move(response));
        release_bytes(byte_count);
      });
    }
  }

  void reserve_body(HttpResponse& response) {
    const auto* const body = std::get_if<std::string>(&response.body);
    const std::size_t byte_count = body != nullptr ? body->capacity() : 0;
    reserved_bytes += byte_count;
    response.reservation = {this, [weak_state = weak_from_this(), byte_count](const void*) {
                              if (const auto state = weak_state.lock()) {
                                state->release_bytes(byte_count);
                              }
                            }};
  }

  void release_bytes(std::size_t byte_count) {
    reserved_bytes -= byte_count;
    admit_waiters();
  }

  std::size_t capacity_bytes = 0;
  std::size_t reserved_bytes = 0;
  std::deque<Waiter> waiters;
};

ReplyBudget::ReplyBudget(std::size_t capacity_bytes) : state_(std::make_shared<State>()) {
  state_->capacity_bytes = capacity_bytes;
}

std::size_t ReplyBudget::get_max_part_bytes() const {
  return std::min(state_->capacity_bytes / 4, std::size_t{16} << 20);
}

void ReplyBudget::reserve_bytes(std::size_t byte_count, Responder respond,
                                std::function<void(Responder)> produce) {
  state_->waiters.push_back({byte_count, std::move(respond), std::move(produce)});
  state_->admit_waiters();
}

}  // namespace neroli
