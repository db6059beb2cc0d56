#include "node/asio_clock.h"

#include <boost/asio/steady_timer.hpp>
#include <ctime>

namespace neroli {
namespace {

class AsioTimer final : public Timer {
 public:
  AsioTimer(boost::asio::io_context& io_context, Duration delay, std::function<void()> callback)
      : timer_(io_context, delay),
        callback_(std::make_shared<std::function<void()>>(std::move(callback))) {
    // Asio cannot cancel a timer that has expired and awaits its turn, so the weak pointer decides.
    timer_.async_wait([weak_callback = std::weak_ptr(callback_)](boost::system::error_code) {
      if (const auto locked_callback = weak_callback.lock()) {
        std::exchange(*locked_callback, nullptr)();
      }
    });
  }

 private:
  boost::asio::steady_timer timer_;
  std::shared_ptr<std::function<void()>> callback_;
};

class AsioClock final : public Clock {
 public:
  explicit AsioClock(boost::asio::io_context& io_context) : io_context_(io_context) {}

  [[nodiscard]] TimePoint get_time() const override { return std::chrono::steady_clock::now(); }

  [[nodiscard]] Duration get_thread_time() const override {
    timespec time{};
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
  }

  [[nodiscard]] std::chrono::system_clock::time_point get_wall_time() const override {
    return std::chrono::system_clock::now();
  }

  [[nodiscard]] std::unique_ptr<Timer> start_timer(Duration delay,
                                                   std::function<void()> callback) override {
    return std::make_unique<AsioTimer>(io_context_, delay, std::move(callback));
  }

 private:
  boost::asio::io_context& io_context_;
};

}  // namespace

std::unique_ptr<Clock> create_asio_clock(boost::asio::io_context& io_context) {
  return std::make_unique<AsioClock>(io_context);
}

}  // namespace neroli
