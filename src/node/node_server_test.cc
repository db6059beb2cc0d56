// Runs whole nodes in this process, so that the sanitizers see every thread and the shutdown.

#include "node/node_server.h"

#include <fmt/core.h>
#include <gmock/gmock.h>
#include <pthread.h>

#include <nlohmann/json.hpp>
#include <thread>

#include "base/errors.h"
#include "node/cluster_directory.h"
#include "storage/file_descriptor.h"
#include "tests/support/loopback.h"
#include "tests/support/test_directory.h"
#include "tests/support/workloads.h"

namespace neroli {
namespace {

using nlohmann::json;

constexpr NodeId kNodeCount = 3;

std::string read_workload_text(const std::string& name) {
  return read_small_file(get_workload_directory() / name, 1 << 20);
}

void sleep_briefly() { std::this_thread::sleep_for(std::chrono::milliseconds(2)); }

class BackgroundNode {
 public:
  explicit BackgroundNode(NodeOptions options)
      : server_(std::move(options)), thread_(&NodeServer::run_in_foreground, &server_) {}
  ~BackgroundNode() { server_.request_stop(); }

 private:
  NodeServer server_;
  std::jthread thread_;
};

class NodeServerTest : public ::testing::Test {
 protected:
  NodeServerTest() {
    std::vector<NodeConfig> nodes = create_local_node_configs(kNodeCount, kDefaultBasePort);
    for (NodeConfig& node : nodes) {
      node.peer_address = peer_ports_.at(node.id).get_address();
      node.http_address = http_ports_.at(node.id).get_address();
    }
    config_ = initialize_cluster_directory(directory_.get_path(), nodes);
    for (NodeId node_id = 0; node_id < kNodeCount; ++node_id) start_node(node_id);
  }

  [[nodiscard]] NodeOptions create_options(NodeId node_id) const {
    NodeOptions options;
    options.config = config_;
    options.node_id = node_id;
    options.data_directory = directory_.get_path() / std::to_string(node_id);
    options.thread_count = 2;
    return options;
  }

  void start_node(NodeId node_id) { servers_.at(node_id).emplace(create_options(node_id)); }

  [[nodiscard]] std::string format_request(const std::string& target,
                                           const std::string& body) const {
    return fmt::format(
        "{} HTTP/1.0\r\nAuthorization: Bearer {}\r\nIdempotency-Key: key\r\n"
        "Content-Length: {}\r\n\r\n{}",
        target, read_api_token(config_), body.size(), body);
  }

  // Repeats the request until the job in the reply has `state`.
  json wait_for_job(NodeId node_id, const std::string& state, const std::string& target,
                    const std::string& body = "") {
    json job;
    EXPECT_TRUE(run_until(sleep_briefly, [&] {
      RawClient client(http_ports_.at(node_id));
      client.send_bytes(format_request(target, body));
      EXPECT_TRUE(run_until(sleep_briefly, [&] { return client.is_closed(); }));
      const std::string& response = client.receive_bytes();
      job = json::parse(response.substr(response.find("\r\n\r\n")));
      return job["state"] == state;
    })) << job;
    return job;
  }

  TestDirectory directory_;
  std::array<ReservedPort, kNodeCount> peer_ports_;
  std::array<ReservedPort, kNodeCount> http_ports_;
  ClusterConfig config_;
  std::array<std::optional<BackgroundNode>, kNodeCount> servers_;
};

TEST_F(NodeServerTest, SolvesAJobAndKeepsItAcrossARestartOfAllNodes) {
  const json job = wait_for_job(0, "complete", "POST /v1/jobs?wait=10",
                                read_workload_text("small-huarong-dao-piece.toml"));
  EXPECT_EQ(job.at("result").at("depth_histogram"),
            json::parse(read_workload_text("small-huarong-dao-piece.expected.json"))
                .at("depth_histogram"));
  for (std::optional<BackgroundNode>& server : servers_) server.reset();
  for (NodeId node_id = 0; node_id < kNodeCount; ++node_id) start_node(node_id);
  const std::string target = "GET /v1/jobs/" + job.at("id").get<std::string>();
  EXPECT_EQ(wait_for_job(2, "complete", target).at("result"), job.at("result"));
}

TEST_F(NodeServerTest, SolvesAJobAtTheLimitOnThreads) {
  // A node that answers has started.
  for (const ReservedPort& port : http_ports_) {
    RawClient client(port);
    client.send_bytes(format_request("GET /healthz", ""));
    ASSERT_TRUE(run_until(sleep_briefly, [&] { return client.is_closed(); }));
  }
  // No stack of this size fits in the address space, so every pthread_create fails.
  pthread_attr_t original_attributes;
  pthread_getattr_default_np(&original_attributes);
  pthread_attr_t attributes;
  pthread_attr_init(&attributes);
  pthread_attr_setstacksize(&attributes, std::size_t{1} << 60);
  ASSERT_EQ(pthread_setattr_default_np(&attributes), 0);
  wait_for_job(0, "complete", "POST /v1/jobs?wait=10",
               read_workload_text("small-huarong-dao-piece.toml"));
  pthread_setattr_default_np(&original_attributes);
  for (pthread_attr_t* used : {&attributes, &original_attributes}) pthread_attr_destroy(used);
}

TEST_F(NodeServerTest, StopsDuringASearchAndALongPoll) {
  const json job =
      wait_for_job(0, "running", "POST /v1/jobs", read_workload_text("sliding-step-2g.toml"));
  const std::string target = "GET /v1/jobs/" + job.at("id").get<std::string>();
  RawClient client(http_ports_[1]);
  client.send_bytes(format_request(target + "?wait=60", ""));
  wait_for_job(1, "running", target + "?wait=0.3");
  for (std::optional<BackgroundNode>& server : servers_) server.reset();
  EXPECT_TRUE(run_until(sleep_briefly, [&] { return client.is_closed(); }));
}

TEST_F(NodeServerTest, RefusesASecondInstance) {
  NodeOptions options = create_options(0);
  EXPECT_THROW(NodeServer{options}, StorageError);
  options.data_directory += "-other";
  EXPECT_THROW(NodeServer{options}, std::runtime_error);
}

}  // namespace
}  // namespace neroli
