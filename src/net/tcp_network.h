#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <limits>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "net/network_address.h"
#include "runtime/configuration.h"

namespace boost::asio {
class io_context;
}  // namespace boost::asio

namespace neroli {

struct Hello;

struct TcpNetworkOptions {
  NodeId node_id = 0;
  BootId boot_id = 0;
  std::uint64_t cluster_id = 0;
  std::string secret;
  // The nodes of cluster.toml. These addresses take precedence over those of a roster.
  std::map<NodeId, NetworkAddress> addresses;
  std::string http_address;                    // This node's, for its hellos.
  ConfigurationPointer configuration;          // Of the first roster.
  std::optional<NetworkAddress> bind_address;  // Required of a worker.
  std::optional<int> listener_descriptor;
  // Counts the queued messages. A connection fails when a message does not fit, and its queue
  // already holds more than the accountant's headroom.
  MemoryAccountant memory_accountant = MemoryAccountant();
  // The sockets beyond one per node. At this limit, a new connection replaces the least important
  // one that does not lead to a node.
  std::size_t max_additional_socket_count = std::numeric_limits<std::uint32_t>::max();
  // A lower limit, which rises with the roster, so that only workers that are not listed and
  // unidentified connections are subject to it.
  std::size_t preferred_additional_socket_count = max_additional_socket_count;
  // For TLS and the hello. It is long, because a retry adds load to a peer that is merely slow.
  Duration handshake_timeout = std::chrono::seconds(30);
};

// Totals since the start, except for connected_peer_count. Bytes include TLS.
struct NetworkCounters {
  std::uint64_t connected_peer_count = 0;
  std::uint64_t messages_sent = 0;
  std::uint64_t messages_received = 0;
  std::uint64_t bytes_sent = 0;
  std::uint64_t bytes_received = 0;
  std::uint64_t write_call_count = 0;
  std::uint64_t lost_connection_count = 0;
  std::uint64_t rejected_connection_count = 0;
};

// The Network over TLS connections, one per pair of nodes (docs/wire-protocol.md). Connections to
// the grid neighbors are opened at the start and reopened when they fail. The next connection
// repeats the unacknowledged messages of kSearchData, also to a peer that has restarted. A message
// handler that throws CorruptDataError closes the sender's connection.
class TcpNetwork : public Network {
 public:
  [[nodiscard]] virtual const NetworkCounters& get_counters() const = 0;
  // Returns the hello of the open connection to `peer_id`, or null.
  [[nodiscard]] virtual const Hello* find_hello(NodeId peer_id) const = 0;
  // A changed `secret` closes every connection, so that the previous secret grants no access.
  virtual void set_secret(std::string_view secret) = 0;
};

// Binds the node's address; throws like Listener. One thread runs `io_context`. Destroy
// the network after `io_context` has stopped for good, and before it is destroyed.
std::unique_ptr<TcpNetwork> create_tcp_network(boost::asio::io_context& io_context,
                                               TcpNetworkOptions options);

}  // namespace neroli
