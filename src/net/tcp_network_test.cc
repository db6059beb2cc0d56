#include "net/tcp_network.h"

#include <gmock/gmock.h>

#include <boost/asio/read.hpp>
#include <boost/asio/write.hpp>
#include <deque>
#include <filesystem>
#include <random>
#include <thread>

#include "base/errors.h"
#include "base/probe.h"
#include "net/frame.h"
#include "net/tls_session.h"
#include "runtime/roster.h"
#include "tests/support/loopback.h"

namespace neroli {
namespace {

using ::testing::Contains;
using ::testing::ElementsAre;
using ::testing::IsEmpty;

constexpr std::uint64_t kClusterId = 77;
constexpr std::string_view kSecret = "the secret of the cluster";

struct TestNode {
  explicit TestNode(TcpNetworkOptions options)
      : network(create_tcp_network(io_context, std::move(options))) {
    for (const Channel channel : {Channel::kRecords, Channel::kSearchData}) {
      network->set_message_handler(channel, [this](NodeId sender, std::string message) {
        if (message == "corrupt") throw CorruptDataError("planted");
        senders.push_back(sender);
        messages.push_back(std::move(message));
      });
    }
    network->add_disconnect_handler([this](NodeId peer) { disconnects.push_back(peer); });
  }

  void send_message(NodeId receiver, std::string message,
                    Channel channel = Channel::kRecords) const {
    network->send_message(receiver, channel, std::move(message));
  }
  [[nodiscard]] const NetworkCounters& get_counters() const { return network->get_counters(); }

  boost::asio::io_context io_context;
  std::unique_ptr<TcpNetwork> network;
  std::vector<NodeId> senders;
  std::vector<std::string> messages;
  std::vector<NodeId> disconnects;
};

// Forwards connections to a port. One thread calls transfer_bytes between the nodes' handlers.
class TestProxy {
 public:
  explicit TestProxy(const ReservedPort& target) : target_(target.get_endpoint()) {
    acceptor_.non_blocking(true);
  }

  [[nodiscard]] NetworkAddress get_address() const {
    return {.host = "127.0.0.1", .port = acceptor_.local_endpoint().port()};
  }

  // Forwards at most `max_size` bytes in each direction.
  void transfer_bytes(std::size_t max_size) {
    boost::system::error_code error;
    if (Socket client = acceptor_.accept(error); !error) {
      close_connection();
      sockets_.push_back(std::move(client));
      sockets_.emplace_back(io_context_).connect(target_);
      // Nagle's algorithm would hold forwarded bytes back, and deliver them after close_connection.
      for (Socket& socket : sockets_) socket.set_option(boost::asio::ip::tcp::no_delay(true));
    }
    for (std::size_t index = 0; index < sockets_.size(); ++index) {
      std::string bytes(std::min(max_size, sockets_[index].available(error)), '\0');
      read(sockets_[index], boost::asio::buffer(bytes), error);
      write(sockets_[1 - index], boost::asio::buffer(bytes), error);
    }
  }

  // Loses the bytes that have not been forwarded.
  void close_connection() { sockets_.clear(); }

 private:
  using Socket = boost::asio::ip::tcp::socket;

  boost::asio::ip::tcp::endpoint target_;
  boost::asio::io_context io_context_;
  boost::asio::ip::tcp::acceptor acceptor_{io_context_, {target_.address(), 0}};
  std::vector<Socket> sockets_;
};

// Counts the sockets of this process whose SOL_SOCKET option `name` is at least `min_value`.
int count_sockets(int name, int min_value) {
  int socket_count = 0;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    int value = 0;
    socklen_t size = sizeof(value);
    ::getsockopt(std::stoi(entry.path().filename()), SOL_SOCKET, name, &value, &size);
    if (value >= min_value) ++socket_count;
  }
  return socket_count;
}

class TcpNetworkTest : public ::testing::Test {
 protected:
  TcpNetworkOptions create_options(NodeId node_id) {
    TcpNetworkOptions options;
    options.node_id = node_id;
    options.boot_id = ++boot_count_;
    options.cluster_id = kClusterId;
    options.secret = kSecret;
    options.handshake_timeout = std::chrono::minutes(5);
    for (NodeId id = 0; id < ports_.size(); ++id) options.addresses[id] = ports_[id].get_address();
    options.configuration = create_initial_configuration(ports_.size());
    return options;
  }

  TestNode& start_node(const TcpNetworkOptions& options) {
    nodes_.erase(options.node_id);
    return nodes_.try_emplace(options.node_id, options).first->second;
  }
  TestNode& start_node(NodeId node_id) { return start_node(create_options(node_id)); }

  [[nodiscard]] bool wait_until(const auto& condition) {
    return run_until(
        [this] {
          for (auto& [node_id, node] : nodes_) run_handlers(node.io_context);
        },
        condition);
  }

  void expect_delivery(NodeId sender, NodeId receiver) {
    const std::string message = "message " + std::to_string(++message_count_);
    nodes_.at(sender).send_message(receiver, message);
    const TestNode& node = nodes_.at(receiver);
    ASSERT_TRUE(
        wait_until([&] { return !node.messages.empty() && node.messages.back() == message; }));
    EXPECT_EQ(node.senders.back(), sender);
  }

  // Sends `plaintext` to node 0 from a client that has the secret, and awaits the rejection.
  void expect_rejection(const std::string& plaintext) {
    const std::uint64_t rejected_count = nodes_.at(0).get_counters().rejected_connection_count;
    RawClient client(ports_[0]);
    const TlsContext context(kSecret);
    TlsSession session(context, TlsRole::kClient);
    std::size_t consumed_size = 0;
    ASSERT_TRUE(wait_until([&] {
      const std::string input = client.receive_bytes().substr(consumed_size);
      consumed_size += input.size();
      std::string output;
      session.decrypt_bytes(input, output, nullptr);
      if (session.is_established()) session.encrypt_bytes(plaintext, output);
      client.send_bytes(output);
      return session.is_established();
    }));
    ASSERT_TRUE(wait_until([&] { return client.is_closed(); }));
    EXPECT_EQ(nodes_.at(0).get_counters().rejected_connection_count, rejected_count + 1);
  }

  std::deque<ReservedPort> ports_{2};
  std::map<NodeId, TestNode> nodes_;
  BootId boot_count_ = 0;
  int message_count_ = 0;
};

TEST_F(TcpNetworkTest, DeliversMessagesOfEverySizeInOrderInBothDirections) {
  const std::array nodes{&start_node(0), &start_node(1)};
  std::mt19937 random(1);  // NOLINT(cert-msc*): reproducible.
  std::vector<std::string> expected_messages;
  for (const std::size_t size : {0, 1, 16'384, 262'120, 262'144, 262'145, 0, 9'000'000, 5}) {
    std::string& message = expected_messages.emplace_back(size, '\0');
    std::ranges::generate(message, [&] { return static_cast<char>(random()); });
    nodes[0]->send_message(1, message, Channel::kSearchData);
    nodes[1]->send_message(0, message, Channel::kSearchData);
  }
  for (const TestNode* node : nodes) {
    ASSERT_TRUE(wait_until([&] { return node->messages.size() == expected_messages.size(); }));
    EXPECT_TRUE(node->messages == expected_messages);
  }
}

TEST_F(TcpNetworkTest, DeliversToItselfAfterTheCall) {
  TestNode& node = start_node(0);
  node.send_message(0, "corrupt");
  node.send_message(0, "first");
  EXPECT_THAT(node.messages, IsEmpty());
  expect_delivery(0, 0);
  EXPECT_EQ(node.messages.front(), "first");
}

TEST_F(TcpNetworkTest, SimultaneousDialsLoseNothingInAnyInterleaving) {
  for (unsigned seed = 0; seed < 200; ++seed) {
    nodes_.clear();
    const std::array nodes{&start_node(0), &start_node(1)};
    nodes[0]->send_message(1, "early");
    nodes[1]->send_message(0, "early");
    std::mt19937 random(seed);
    for (int step = 0; step < 200; ++step) nodes.at(random() % 2)->io_context.poll_one();
    expect_delivery(0, 1);
    expect_delivery(1, 0);
    for (const TestNode* node : nodes) {
      ASSERT_EQ(node->messages.size(), 2) << "seed=" << seed;
      ASSERT_THAT(node->disconnects, IsEmpty()) << "seed=" << seed;
    }
  }
  EXPECT_GT(get_probe_counts()["net.simultaneous_dial"], 0);
}

TEST_F(TcpNetworkTest, CoalescesTheMessagesOfOneTurnIntoOneWrite) {
  const TestNode& sender = start_node(0);
  start_node(1);
  expect_delivery(0, 1);
  const std::uint64_t write_count = sender.get_counters().write_call_count;
  for (int index = 0; index < 100; ++index) sender.send_message(1, "small");
  expect_delivery(0, 1);
  EXPECT_EQ(sender.get_counters().write_call_count, write_count + 1);
}

TEST_F(TcpNetworkTest, ControlMessageOvertakesQueuedData) {
  const TestNode& sender = start_node(0);
  const TestNode& receiver = start_node(1);
  for (int index = 0; index < 40; ++index) {
    sender.send_message(1, std::string(1 << 20, 'd'), Channel::kSearchData);
  }
  ASSERT_TRUE(wait_until([&] { return !receiver.messages.empty(); }));
  sender.send_message(1, "control");
  ASSERT_TRUE(wait_until([&] { return receiver.messages.size() == 41; }));
  EXPECT_NE(receiver.messages.back().size(), std::string("control").size());
}

TEST_F(TcpNetworkTest, ReportsRefusalAndReachesARestartedPeer) {
  TestNode& node = start_node(0);
  node.send_message(1, "lost");
  ASSERT_TRUE(wait_until([&] { return !node.disconnects.empty(); }));
  const TestNode& first_peer = start_node(1);
  expect_delivery(0, 1);
  EXPECT_EQ(first_peer.messages.size(), 1);

  node.disconnects.clear();
  start_node(1);
  expect_delivery(1, 0);
  EXPECT_THAT(node.disconnects, ElementsAre(1));
  expect_delivery(0, 1);
}

TEST_F(TcpNetworkTest, NewConnectionReplacesOneThatWasNeverClosed) {
  const TestNode& node = start_node(0);
  start_node(1);
  expect_delivery(0, 1);
  // As after a power loss, the old process keeps its socket and stays silent.
  const auto silent_node = nodes_.extract(1);
  const ReservedPort new_port;
  TcpNetworkOptions options = create_options(1);
  options.addresses[1] = new_port.get_address();
  start_node(options);
  expect_delivery(1, 0);
  expect_delivery(0, 1);
  EXPECT_THAT(node.disconnects, ElementsAre(1));
}

TEST_F(TcpNetworkTest, SearchDataArrivesOnceAndInOrderAcrossFailedConnections) {
  ports_.resize(36);  // Node 35 is no neighbor of node 0, so only the proxy leads to it.
  TestProxy proxy(ports_[35]);
  TcpNetworkOptions options = create_options(0);
  options.addresses[35] = proxy.get_address();
  const TestNode& sender = start_node(options);
  const TestNode& receiver = start_node(35);
  std::mt19937 random(1);  // NOLINT(cert-msc*): reproducible.
  const auto forward_until = [&](const auto& condition) {
    return wait_until([&] { return proxy.transfer_bytes(1 + (random() % 4000)), condition(); });
  };
  std::vector<std::string> expected_messages;
  for (int failure_count = 0; failure_count < 20; ++failure_count) {
    const std::size_t delivered_count = expected_messages.size() + 1 + (random() % 5);
    for (int index = 0; index < 10; ++index) {
      expected_messages.push_back(std::to_string(expected_messages.size()) +
                                  std::string(random() % 20'000, 'd'));
      sender.send_message(35, expected_messages.back(), Channel::kSearchData);
    }
    ASSERT_TRUE(forward_until([&] { return receiver.messages.size() >= delivered_count; }));
    proxy.close_connection();
    ASSERT_TRUE(
        forward_until([&] { return receiver.messages.size() >= expected_messages.size(); }));
    receiver.send_message(0, "carries the acknowledgement");
    ASSERT_TRUE(forward_until([&] { return std::ssize(sender.messages) > failure_count; }));
  }
  EXPECT_TRUE(receiver.messages == expected_messages);
  EXPECT_GT(get_probe_counts()["net.duplicate_message"], 0);
}

TEST_F(TcpNetworkTest, SearchDataForAHalfOpenConnectionReachesTheRestartedPeer) {
  ports_.resize(36);
  const TestNode& sender = start_node(0);
  start_node(35);
  expect_delivery(0, 35);
  // The sender runs no handler meanwhile, so it has not seen the end of the connection.
  const TestNode& receiver = start_node(35);
  sender.send_message(35, "data", Channel::kSearchData);
  ASSERT_TRUE(wait_until([&] { return !receiver.messages.empty(); }));
  EXPECT_THAT(receiver.messages, ElementsAre("data"));
}

TEST_F(TcpNetworkTest, ReleasesSearchDataThatIsAcknowledgedOrUndeliverable) {
  TcpNetworkOptions options = create_options(0);
  options.memory_accountant = MemoryAccountant(1 << 20, 1000);
  const auto get_available_bytes = [&] {
    return options.memory_accountant.get_available_bytes(MemoryClass::kTransient);
  };
  const std::uint64_t available_bytes = get_available_bytes();
  const TestNode& sender = start_node(options);
  const TestNode& receiver = start_node(1);
  sender.send_message(1, "no message answers this one", Channel::kSearchData);
  ASSERT_LT(get_available_bytes(), available_bytes);
  ASSERT_TRUE(wait_until([&] { return get_available_bytes() == available_bytes; }));
  EXPECT_EQ(receiver.messages.size(), 1);

  nodes_.erase(1);
  sender.send_message(1, "undeliverable", Channel::kSearchData);
  ASSERT_TRUE(wait_until([&] { return get_available_bytes() == available_bytes; }));
}

TEST_F(TcpNetworkTest, WorkerThatHasLeftTheRosterRepeatsNoSearchData) {
  const TestNode& node = start_node(0);
  const ReservedPort port;
  TcpNetworkOptions options = create_options(kMinWorkerId);
  options.bind_address = port.get_address();
  const TestNode& worker = start_node(options);
  node.network->set_roster(
      Roster(options.configuration, {{kMinWorkerId, format_network_address(port.get_address())}}));
  worker.send_message(0, "first", Channel::kSearchData);
  ASSERT_TRUE(wait_until([&] { return !node.messages.empty(); }));
  node.network->set_roster(Roster(options.configuration));
  worker.send_message(0, "second", Channel::kSearchData);
  ASSERT_TRUE(wait_until([&] { return node.messages.back() == "second"; }));
  EXPECT_THAT(node.messages, ElementsAre("first", "second"));
}

TEST_F(TcpNetworkTest, ConnectionToANonNeighborHasKeepAliveAtBothEnds) {
  ports_.resize(36);
  start_node(0);
  start_node(35);
  expect_delivery(0, 35);
  EXPECT_EQ(count_sockets(SO_KEEPALIVE, /*min_value=*/1), 2);
}

TEST_F(TcpNetworkTest, NewConnectionHasALargeReceiveBufferAtBothEnds) {
  start_node(0);
  start_node(1);
  expect_delivery(0, 1);
  // The two listeners count too, as can a second connection after simultaneous dials.
  EXPECT_GE(count_sockets(SO_RCVBUF, /*min_value=*/1 << 20), 4);
}

TEST_F(TcpNetworkTest, ReceiverDoesNotAcknowledgeOneLargeFrameAtOnce) {
  const TestNode& sender = start_node(0);
  const TestNode& receiver = start_node(1);
  expect_delivery(0, 1);
  expect_delivery(1, 0);
  const std::uint64_t write_call_count = receiver.get_counters().write_call_count;
  sender.send_message(1, std::string(600'000, 'x'), Channel::kSearchData);
  ASSERT_TRUE(wait_until([&] { return receiver.messages.size() == 2; }));
  nodes_.at(1).io_context.poll();
  EXPECT_EQ(receiver.get_counters().write_call_count, write_call_count);
}

TEST_F(TcpNetworkTest, ConnectsToANonNeighborOnDemandByName) {
  ports_.resize(36);
  TcpNetworkOptions options = create_options(0);
  options.addresses[35].host = "localhost";
  const TestNode& node = start_node(options);
  start_node(1);
  start_node(35);
  ASSERT_TRUE(wait_until([&] { return node.get_counters().connected_peer_count == 1; }));
  expect_delivery(0, 35);
  EXPECT_EQ(node.get_counters().connected_peer_count, 2);
}

TEST_F(TcpNetworkTest, CorruptDataErrorClosesOnlyThatConnection) {
  ports_.resize(3);
  const TestNode& receiver = start_node(0);
  const TestNode& sender = start_node(1);
  start_node(2);
  sender.send_message(0, "corrupt");
  sender.send_message(0, "after the error");
  ASSERT_TRUE(wait_until([&] { return !sender.disconnects.empty(); }));
  EXPECT_THAT(receiver.messages, IsEmpty());
  expect_delivery(2, 0);
  expect_delivery(1, 0);
  EXPECT_THAT(receiver.disconnects, ElementsAre(1));
}

TEST_F(TcpNetworkTest, RejectsAnotherSecretOrCluster) {
  for (const bool has_secret : {false, true}) {
    nodes_.clear();
    const TestNode& node = start_node(0);
    TcpNetworkOptions options = create_options(1);
    if (has_secret) {
      ++options.cluster_id;
    } else {
      options.secret = "another secret";
    }
    const TestNode& rejected_node = start_node(options);
    rejected_node.send_message(0, "message");
    ASSERT_TRUE(wait_until([&] {
      return !rejected_node.disconnects.empty() &&
             node.get_counters().rejected_connection_count > 0;
    }));
    EXPECT_THAT(node.messages, IsEmpty());
    EXPECT_EQ(node.get_counters().connected_peer_count, 0);
  }
}

TEST_F(TcpNetworkTest, ChangedSecretClosesOpenConnections) {
  const TestNode& node = start_node(0);
  const TestNode& peer = start_node(1);
  expect_delivery(1, 0);
  node.network->set_secret(kSecret);
  EXPECT_EQ(node.get_counters().connected_peer_count, 1) << "the secret is unchanged";

  node.network->set_secret("another secret");
  ASSERT_EQ(node.get_counters().connected_peer_count, 0);
  peer.send_message(0, "with the previous secret");
  ASSERT_TRUE(wait_until([&] { return !node.disconnects.empty() && !peer.disconnects.empty(); }));
  peer.network->set_secret("another secret");
  ASSERT_TRUE(wait_until([&] {
    return node.get_counters().connected_peer_count + peer.get_counters().connected_peer_count == 2;
  }));
  expect_delivery(1, 0);
  EXPECT_THAT(node.messages, ::testing::Not(Contains("with the previous secret")));
}

TEST_F(TcpNetworkTest, FloodFromAnotherAddressDoesNotEvictAHandshake) {
  const TestNode& node = start_node(0);
  RawClient slow_peer(ports_[0]);
  boost::asio::io_context io_context;
  std::deque<boost::asio::ip::tcp::socket> sockets;
  for (int index = 0; index < 100; ++index) {
    sockets
        .emplace_back(io_context,
                      boost::asio::ip::tcp::endpoint(boost::asio::ip::make_address("127.0.0.2"), 0))
        .connect(ports_[0].get_endpoint());
  }
  ASSERT_TRUE(wait_until([&] { return node.get_counters().rejected_connection_count >= 30; }));
  EXPECT_FALSE(slow_peer.is_closed());
}

TEST_F(TcpNetworkTest, FloodFromTheSameAddressDoesNotEvictAHandshakeWithTheSecret) {
  const TestNode& node = start_node(0);
  RawClient slow_peer(ports_[0]);
  const TlsContext context(kSecret);
  std::string client_hello;
  TlsSession(context, TlsRole::kClient).decrypt_bytes({}, client_hello, nullptr);
  slow_peer.send_bytes(client_hello);
  ASSERT_TRUE(wait_until([&] { return !slow_peer.receive_bytes().empty(); }));
  std::deque<RawClient> clients;
  for (int index = 0; index < 100; ++index) clients.emplace_back(ports_[0]);
  ASSERT_TRUE(wait_until([&] { return node.get_counters().rejected_connection_count >= 30; }));
  EXPECT_FALSE(slow_peer.is_closed());
}

TEST_F(TcpNetworkTest, DialOfTheWorkerThatHadTheAddressIsNoRejection) {
  const TestNode& node = start_node(0);
  const ReservedPort port;
  TcpNetworkOptions options = create_options(kMinWorkerId + 1);
  options.bind_address = port.get_address();
  const TestNode& worker = start_node(options);
  node.network->set_roster(
      Roster(options.configuration, {{kMinWorkerId, format_network_address(port.get_address())}}));
  node.send_message(kMinWorkerId, "for the previous process");
  ASSERT_TRUE(wait_until([&] { return std::ranges::count(node.disconnects, kMinWorkerId) > 0; }));
  EXPECT_THAT(worker.messages, IsEmpty());
  EXPECT_EQ(worker.get_counters().rejected_connection_count, 0);
}

TEST_F(TcpNetworkTest, WorkersStayWithinTheSocketLimitAndDisplaceNoNode) {
  TcpNetworkOptions options = create_options(0);
  options.max_additional_socket_count = 2;
  const TestNode& node = start_node(options);
  start_node(1);
  expect_delivery(1, 0);
  for (NodeId worker_id = kMinWorkerId; worker_id < kMinWorkerId + 8; ++worker_id) {
    const ReservedPort port;
    TcpNetworkOptions worker_options = create_options(worker_id);
    worker_options.bind_address = port.get_address();
    start_node(worker_options);
    expect_delivery(worker_id, 0);
    EXPECT_LE(node.get_counters().connected_peer_count, 4) << "worker_id=" << worker_id;
  }
  EXPECT_THAT(node.disconnects, ::testing::Not(Contains(1)));
}

TEST_F(TcpNetworkTest, ListedWorkersExceedThePreferredSocketCount) {
  TcpNetworkOptions options = create_options(0);
  options.preferred_additional_socket_count = 2;
  const TestNode& node = start_node(options);
  const std::deque<ReservedPort> worker_ports(8);
  std::vector<Worker> workers;
  for (const ReservedPort& port : worker_ports) {
    workers.push_back({static_cast<NodeId>(kMinWorkerId + workers.size()),
                       format_network_address(port.get_address())});
  }
  node.network->set_roster(Roster(options.configuration, workers));
  for (const Worker& worker : workers) {
    TcpNetworkOptions worker_options = create_options(worker.id);
    worker_options.bind_address = parse_network_address(worker.address);
    start_node(worker_options);
  }
  for (const Worker& worker : workers) expect_delivery(worker.id, 0);
  EXPECT_EQ(node.get_counters().connected_peer_count, workers.size());
}

TEST_F(TcpNetworkTest, RejectsInvalidFramesAndHellos) {
  const TestNode& node = start_node(0);
  const auto encode_message = [](std::size_t stream, const std::string& payload) {
    std::string bytes;
    append_frame({kClusterId, stream, payload.size(), payload}, bytes);
    return bytes;
  };
  const auto encode_hello_frame = [&](NodeId sender, NodeId receiver) {
    return encode_message(kHelloStream, encode_hello({sender, receiver, ++boot_count_, 1}));
  };
  expect_rejection(std::string(100, 'x'));
  expect_rejection(encode_hello_frame(1, 0).replace(0, 1, 1, '\1'));
  expect_rejection(encode_message(static_cast<std::size_t>(Channel::kRecords), "before the hello"));
  expect_rejection(encode_hello_frame(1, 1));
  expect_rejection(encode_hello_frame(0, 0));
  expect_rejection(encode_hello_frame(1, 2));
  expect_rejection(encode_hello_frame(1, 0).append(encode_hello_frame(1, 0)));
  for (const std::string& bytes : {std::string("short"), encode_acknowledgement(1'000'000)})
    expect_rejection(encode_hello_frame(1, 0) + encode_message(kAcknowledgementStream, bytes));
  EXPECT_THAT(node.messages, IsEmpty());
  start_node(1);
  expect_delivery(1, 0);
}

TEST_F(TcpNetworkTest, ClosesPlaintextAndSilentConnections) {
  TcpNetworkOptions options = create_options(0);
  options.handshake_timeout = std::chrono::milliseconds(50);
  start_node(options);
  RawClient silent_client(ports_[0]);
  RawClient http_client(ports_[0]);
  http_client.send_bytes("GET / HTTP/1.1\r\n\r\n");
  EXPECT_TRUE(wait_until([&] { return silent_client.is_closed() && http_client.is_closed(); }));
}

TEST_F(TcpNetworkTest, BoundsUnidentifiedConnectionsAndStillAdmitsAPeer) {
  TestNode& node = start_node(0);
  std::deque<RawClient> clients;
  for (int index = 0; index < 100; ++index) clients.emplace_back(ports_[0]);
  ASSERT_TRUE(wait_until([&] { return clients[30].is_closed() && !node.disconnects.empty(); }));
  EXPECT_FALSE(clients.back().is_closed());
  start_node(1);
  expect_delivery(1, 0);
}

TEST_F(TcpNetworkTest, FullSendQueueFailsTheConnectionAfterTheCall) {
  TcpNetworkOptions options = create_options(0);
  options.memory_accountant = MemoryAccountant(1000, 1000);
  const TestNode& node = start_node(options);
  start_node(1);
  expect_delivery(0, 1);
  node.send_message(1, std::string(2000, 'x'));
  node.send_message(1, "overflow");
  EXPECT_THAT(node.disconnects, IsEmpty());
  ASSERT_TRUE(wait_until([&] { return !node.disconnects.empty(); }));
  EXPECT_THAT(node.disconnects, Contains(1));
  expect_delivery(0, 1);
}

TEST_F(TcpNetworkTest, StalledPeerLosesItsConnectionBeforeItsBacklogTakesTheHeadroom) {
  constexpr std::size_t kHeadroomBytes = 64 << 20;
  TcpNetworkOptions options = create_options(0);
  options.memory_accountant = MemoryAccountant(kHeadroomBytes, kHeadroomBytes);
  const TestNode& node = start_node(options);
  start_node(1);
  expect_delivery(0, 1);
  for (int index = 0; index < 40; ++index) node.send_message(1, std::string(1 << 20, 'x'));
  EXPECT_GT(options.memory_accountant.get_reserved_bytes(), kHeadroomBytes / 2);
  // No event loop runs meanwhile, so the peer reads nothing.
  std::this_thread::sleep_for(std::chrono::milliseconds(1100));
  node.send_message(1, "after the stall");
  EXPECT_LT(options.memory_accountant.get_reserved_bytes(), 1 << 20);
  ASSERT_TRUE(wait_until([&] { return !node.disconnects.empty(); }));
}

TEST_F(TcpNetworkTest, ReportsAPortInUse) {
  start_node(0);
  EXPECT_THROW(TestNode{create_options(0)}, std::runtime_error);
}

}  // namespace
}  // namespace neroli
