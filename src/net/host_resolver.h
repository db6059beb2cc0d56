#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/address.hpp>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

namespace neroli {

// Resolves each host name on a thread of its own, so that a lookup that times out delays no other
// name. Asio's resolver runs all lookups on one thread. Destroy it after `io_context` has stopped
// for good, and before that is destroyed; it does not wait for lookups.
class HostResolver {
 public:
  struct Result {
    boost::system::error_code error;
    std::vector<boost::asio::ip::address> addresses;  // Not empty unless `error` is set.
  };
  using Handler = std::function<void(const Result&)>;

  explicit HostResolver(boost::asio::io_context& io_context);
  ~HostResolver();
  HostResolver(const HostResolver&) = delete;
  HostResolver& operator=(const HostResolver&) = delete;

  // Calls `handler` on the event thread, after this call has returned. Calls for one `host` share
  // a lookup that is in progress.
  void resolve_host(const std::string& host, Handler handler);

 private:
  struct SharedState;
  struct Lookup;

  void post_result(const std::string& host, Result result);

  boost::asio::io_context& io_context_;
  std::shared_ptr<SharedState> shared_state_;
  std::map<std::string, std::vector<Handler>> handlers_;  // By host, while its lookup runs.
};

}  // namespace neroli
