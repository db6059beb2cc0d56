#include "net/host_resolver.h"

#include <pthread.h>

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/post.hpp>
#include <mutex>

namespace neroli {

struct HostResolver::SharedState {
  std::mutex mutex;
  HostResolver* resolver = nullptr;  // Null after its destruction.
};

struct HostResolver::Lookup {
  std::shared_ptr<SharedState> shared_state;
  std::string host;

  // Takes over `argument`, which is a Lookup.
  static void* run_thread(void* argument) {
    const std::unique_ptr<Lookup> lookup(static_cast<Lookup*>(argument));
    Result result;
    boost::asio::io_context io_context;
    boost::asio::ip::tcp::resolver resolver(io_context);
    for (const auto& entry : resolver.resolve(lookup->host, "", {}, result.error)) {
      result.addresses.push_back(entry.endpoint().address());
    }
    const std::lock_guard lock(lookup->shared_state->mutex);
    if (HostResolver* const owner = lookup->shared_state->resolver) {
      owner->post_result(lookup->host, std::move(result));
    }
    return nullptr;
  }
};

HostResolver::HostResolver(boost::asio::io_context& io_context)
    : io_context_(io_context), shared_state_(std::make_shared<SharedState>()) {
  shared_state_->resolver = this;
}

HostResolver::~HostResolver() {
  const std::lock_guard lock(shared_state_->mutex);
  shared_state_->resolver = nullptr;
}

void HostResolver::resolve_host(const std::string& host, Handler handler) {
  std::vector<Handler>& handlers = handlers_[host];
  handlers.push_back(std::move(handler));
  if (handlers.size() > 1) return;
  // A node resolves many names at once, and std::thread takes 8 MiB of address space for each.
  constexpr std::size_t kStackSize = std::size_t{512} << 10;
  pthread_attr_t attributes;
  pthread_attr_init(&attributes);
  pthread_attr_setstacksize(&attributes, kStackSize);
  pthread_attr_setdetachstate(&attributes, PTHREAD_CREATE_DETACHED);
  auto lookup = std::make_unique<Lookup>(Lookup{shared_state_, host});
  pthread_t thread{};
  const int error_number = pthread_create(&thread, &attributes, Lookup::run_thread, lookup.get());
  pthread_attr_destroy(&attributes);
  if (error_number == 0) {
    std::ignore = lookup.release();
  } else {
    post_result(host, {.error = {error_number, boost::system::system_category()}, .addresses = {}});
  }
}

void HostResolver::post_result(const std::string& host, Result result) {
  post(io_context_, [this, host, result = std::move(result)] {
    const auto entry = handlers_.extract(host);
    for (const Handler& handler : entry.mapped()) handler(result);
  });
}

}  // namespace neroli
