#include "node/cluster_config.h"

#include <fmt/core.h>
#include <gmock/gmock.h>

#include <boost/asio/io_context.hpp>

#include "base/errors.h"
#include "http/http_server.h"
#include "node/cluster_directory.h"
#include "tests/support/loopback.h"
#include "tests/support/test_directory.h"

namespace neroli {

// The linker's --wrap=pread redirects the calls of this program.
ssize_t call_real_pread(int descriptor, void* buffer, size_t size,
                        off_t offset) asm("__real_pread");
ssize_t call_faulty_pread(int descriptor, void* buffer, size_t size,
                          off_t offset) asm("__wrap_pread");

namespace {

thread_local bool fails_next_read = false;

}  // namespace

ssize_t call_faulty_pread(int descriptor, void* buffer, size_t size, off_t offset) {
  if (!fails_next_read) return call_real_pread(descriptor, buffer, size, offset);
  fails_next_read = false;
  errno = EIO;
  return -1;
}

namespace {

namespace fs = std::filesystem;
using ::testing::AllOf;
using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

std::string format_node(int id, int port, const std::string& machine = "m") {
  return fmt::format(
      "[[nodes]]\nid = {}\npeer_address = 'h:{}'\nhttp_address = 'h:{}'\nmachine = '{}'\n", id,
      port, port + 1, machine);
}

class ClusterConfigTest : public ::testing::Test {
 protected:
  ClusterConfig load_text(const std::string& text) {
    directory_.write_file("cluster.toml", text);
    return load_cluster_config(directory_.get_path() / "cluster.toml");
  }

  void expect_error(const std::string& text, const std::string& cause) {
    EXPECT_THAT([&] { load_text(text); },
                ThrowsMessage<InputError>(AllOf(HasSubstr("cluster.toml"), HasSubstr(cause))));
  }

  TestDirectory directory_;
};

TEST_F(ClusterConfigTest, InitializesALocalClusterWithPrivateSecrets) {
  const std::vector<NodeConfig> nodes = create_local_node_configs(3, 9000);
  const ClusterConfig config = initialize_cluster_directory(directory_.get_path() / "a/", nodes);
  EXPECT_EQ(config.nodes, nodes);
  EXPECT_EQ(config.nodes[2].http_address, (NetworkAddress{"127.0.0.1", 9005}));
  EXPECT_NE(config.nodes[0].machine, config.nodes[1].machine);
  EXPECT_FALSE(uses_https(config.nodes[0]) || fs::exists(config.http_key_file));
  EXPECT_NE(read_api_token(config), read_peer_secret(config));
  for (const fs::path& path : {config.token_file, config.secret_file}) {
    EXPECT_EQ(fs::status(path).permissions(), fs::perms{0600});
  }
  EXPECT_NE(initialize_cluster_directory(directory_.get_path() / "b", nodes).cluster_id,
            config.cluster_id);
}

TEST_F(ClusterConfigTest, CreatesACertificateForOtherHosts) {
  std::vector<NodeConfig> nodes = create_host_node_configs({"a.test", "2001:db8::1", "a.test"}, 80);
  EXPECT_EQ(nodes[2].peer_address, (NetworkAddress{"a.test", 82}));
  EXPECT_EQ(nodes[2].machine, nodes[0].machine);
  nodes[1].machine = "rack \"1\"\n\\";
  const ClusterConfig config = initialize_cluster_directory(directory_.get_path(), nodes);
  EXPECT_EQ(config.nodes, nodes);
  EXPECT_TRUE(uses_https(config.nodes[1]) && fs::exists(config.http_ca_file));
  EXPECT_EQ(fs::status(config.http_key_file).permissions(), fs::perms{0600});
}

// The systemd unit does not restart a node that has ended with an InputError.
TEST_F(ClusterConfigTest, ReadErrorIsNotAnInputError) {
  const ClusterConfig config =
      initialize_cluster_directory(directory_.get_path(), create_host_node_configs({"a.test"}, 80));
  fails_next_read = true;
  EXPECT_THROW(load_cluster_config(directory_.get_path() / "cluster.toml"), StorageError);
  fails_next_read = true;
  EXPECT_THROW(read_api_token(config), StorageError);

  const ReservedPort port;
  boost::asio::io_context io_context;
  HttpServerOptions options;
  options.address = port.get_address();
  options.certificate_file = config.http_certificate_file;
  options.private_key_file = config.http_key_file;
  fails_next_read = true;
  EXPECT_THROW(create_http_server(io_context, options), StorageError);
  fails_next_read = false;

  fs::remove(config.http_key_file);
  EXPECT_THROW(create_http_server(io_context, options), InputError);
  fs::remove(config.token_file);
  EXPECT_THROW(read_api_token(config), InputError);
}

TEST_F(ClusterConfigTest, NeverOverwritesACluster) {
  const std::vector<NodeConfig> nodes = create_local_node_configs(1, 9000);
  const ClusterConfig config = initialize_cluster_directory(directory_.get_path(), nodes);
  const std::string token = read_api_token(config);
  EXPECT_THROW(initialize_cluster_directory(directory_.get_path(), nodes), InputError);
  EXPECT_EQ(read_api_token(config), token);
}

TEST_F(ClusterConfigTest, RejectsCountsPortsAndHostsOutOfRange) {
  EXPECT_THROW(create_local_node_configs(0, 9000), InputError);
  EXPECT_THROW(create_local_node_configs(kMaxNodeCount + 1, 9000), InputError);
  EXPECT_THROW(create_local_node_configs(2, 65533), InputError);
  EXPECT_THROW(create_host_node_configs({"a,DNS:b"}, 9000), InputError);
}

TEST_F(ClusterConfigTest, ClusterIdCoversTheNodeIdsButNotTheAddresses) {
  const std::uint64_t cluster_id = load_text(format_node(0, 10) + format_node(1, 20)).cluster_id;
  EXPECT_EQ(load_text(format_node(1, 40) + format_node(0, 30, "other")).cluster_id, cluster_id);
  EXPECT_NE(load_text(format_node(0, 10)).cluster_id, cluster_id);
}

TEST_F(ClusterConfigTest, SettingDataDirectoriesKeepsTheClusterIdAndTheOtherLines) {
  const std::string text = format_node(2, 30) + "data_dir = '/old'\n# A comment\n" +
                           format_node(1, 20) + format_node(0, 10);
  const std::string new_text = set_data_directories(text, {{1, "a \"b\"\n"}, {2, "/new"}});
  EXPECT_THAT(new_text, HasSubstr("# A comment\n" + format_node(1, 20)));
  const ClusterConfig config = load_text(new_text);
  EXPECT_EQ(config.cluster_id, load_text(text).cluster_id);
  EXPECT_EQ(get_data_directory(config.nodes[0]), "node-0");
  EXPECT_EQ(get_data_directory(config.nodes[1]), "a \"b\"\n");
  EXPECT_EQ(get_data_directory(config.nodes[2]), "/new");
}

TEST_F(ClusterConfigTest, RefusesADataDirectoryThatWouldDamageTheFile) {
  EXPECT_THROW(set_data_directories(format_node(0, 10), {{0, "/\xff"}}), InputError);
  EXPECT_THROW(set_data_directories("nodes = [{id = 0}]", {{0, "/data"}}), InputError);
}

TEST_F(ClusterConfigTest, NamesTheCauseOfAnError) {
  expect_error("", "[[nodes]]");
  expect_error("nodes = []", "[[nodes]]");
  expect_error("\n= 1", "line 2");
  expect_error(format_node(0, 10) + "port = 1", "line 6: unknown key \"port\"");
  expect_error("token_file = 1\n" + format_node(0, 10), "`token_file` must be a string");
  expect_error(format_node(-1, 10), "`id` must be an integer");
  expect_error(format_node(0, 10) + format_node(2, 20), "expected 1, found 2");
  expect_error(format_node(0, 10) + format_node(0, 20), "expected 1, found 0");
  expect_error(format_node(0, 10) + format_node(1, 11), "h:11 is used twice");
  expect_error(format_node(0, 10, ""), "`machine` is empty");
}

TEST_F(ClusterConfigTest, NamesTheFileInADirectory) {
  EXPECT_THAT([&] { load_cluster_config(directory_.get_path()); },
              testing::ThrowsMessage<InputError>(
                  HasSubstr((directory_.get_path() / "cluster.toml").string())));
}

TEST_F(ClusterConfigTest, RejectsAnAbsentOrShortToken) {
  const ClusterConfig config = load_text(format_node(0, 10));
  EXPECT_THROW(read_api_token(config), InputError);
  directory_.write_file("token", "\n");
  EXPECT_THROW(read_api_token(config), InputError);
  directory_.write_file("token", "0123456789abcdef\r\n");
  EXPECT_EQ(read_api_token(config), "0123456789abcdef");
}

}  // namespace
}  // namespace neroli
