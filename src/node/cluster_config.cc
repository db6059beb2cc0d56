#include "node/cluster_config.h"

#include <fmt/format.h>
#include <openssl/sha.h>

#include <algorithm>
#include <array>
#include <boost/endian/conversion.hpp>
#include <cctype>
#include <charconv>
#include <optional>
#include <set>

#include "api/configuration_json.h"
#include "base/errors.h"
#include "net/openssl_support.h"
#include "puzzle/formats/toml_library.h"
#include "storage/file_descriptor.h"

namespace neroli {
namespace {

constexpr std::size_t kMaxConfigSize = std::size_t{8} << 20;

void reject_unknown_keys(const toml::table& table, std::initializer_list<std::string_view> keys) {
  for (const auto& [key, value] : table) {
    if (std::ranges::find(keys, key.str()) == keys.end()) {
      throw InputError(fmt::format("line {}: unknown key {:?}; the keys are {}",
                                   key.source().begin.line, key.str(), fmt::join(keys, ", ")));
    }
  }
}

std::string get_string(const toml::table& table, std::string_view key,
                       const std::optional<std::string>& default_value = std::nullopt) {
  const std::optional<std::string> value =
      table.contains(key) ? table[key].value_exact<std::string>() : default_value;
  if (!value) {
    const toml::node& location = table.contains(key) ? *table.get(key) : table;
    throw InputError(
        fmt::format("line {}: `{}` must be a string", location.source().begin.line, key));
  }
  return *value;
}

NodeConfig parse_node(const toml::table& table) {
  reject_unknown_keys(table,
                      {"id", "peer_address", "http_address", "machine", "data_dir", "change"});
  const std::int64_t id = table["id"].value_exact<std::int64_t>().value_or(-1);
  if (id < 0 || id >= std::int64_t{kMinWorkerId}) {
    throw InputError(fmt::format("line {}: `id` must be an integer from 0 to {}",
                                 table.source().begin.line, kMinWorkerId - 1));
  }
  NodeConfig node;
  node.id = static_cast<NodeId>(id);
  node.peer_address = parse_network_address(get_string(table, "peer_address"));
  node.http_address = parse_network_address(get_string(table, "http_address"));
  node.machine = get_string(table, "machine");
  node.data_directory = get_string(table, "data_dir", "");
  node.change = parse_change_name(get_string(table, "change", "stays"));
  return node;
}

std::uint64_t compute_text_hash(const std::string& text) {
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  SHA256(reinterpret_cast<const unsigned char*>(text.data()), text.size(), digest.data());
  return boost::endian::load_big_u64(digest.data());
}

std::string format_nonce_suffix(std::size_t node_count) {
  return fmt::format("-{}-nodes", node_count);
}

// Without a table [resize], the IDs are 0 to N-1, so N identifies their set.
void set_first_epoch(const std::string& nonce, ClusterConfig& config) {
  const std::size_t node_count = config.nodes.size();
  for (std::size_t index = 0; index < node_count; ++index) {
    if (config.nodes[index].id == index) continue;
    throw InputError(
        fmt::format("`id` must take each value from 0 to {} once: expected {}, found {}",
                    node_count - 1, index, config.nodes[index].id));
  }
  if (nonce.ends_with("-nodes") && !nonce.ends_with(format_nonce_suffix(node_count))) {
    throw InputError(fmt::format("{} nodes are listed, but cluster_nonce={:?}; {}", node_count,
                                 nonce, kResizeAdvice));
  }
  config.cluster_id = compute_text_hash(fmt::format("neroli cluster\n{}\n{}", node_count, nonce));
  config.next_node_id = static_cast<NodeId>(node_count);
}

void parse_resize_table(const toml::table& table, ClusterConfig& config) {
  reject_unknown_keys(table, {"cluster_id", "epoch", "phase", "next_node_id", "checksum"});
  const std::string cluster_id = get_string(table, "cluster_id");
  std::from_chars(cluster_id.data(), cluster_id.data() + cluster_id.size(), config.cluster_id, 16);
  config.epoch = table["epoch"].value_or(std::uint32_t{0});
  config.phase = parse_phase_name(get_string(table, "phase"));
  config.next_node_id = table["next_node_id"].value_or(NodeId{0});
  if (get_string(table, "checksum") != compute_resize_checksum(config)) {
    throw InputError(
        fmt::format("the nodes or the table [resize] do not match `checksum`; {}", kResizeAdvice));
  }
}

ClusterConfig parse_config(const toml::table& root, const std::filesystem::path& directory) {
  reject_unknown_keys(root, {"cluster_nonce", "secret_file", "token_file", "http_certificate_file",
                             "http_key_file", "http_ca_file", "may_bootstrap", "resize", "nodes"});
  const toml::array* node_tables = root["nodes"].as_array();
  if (node_tables == nullptr || !node_tables->is_array_of_tables()) {
    throw InputError("at least one [[nodes]] table is required");
  }
  ClusterConfig config;
  for (const toml::node& table : *node_tables)
    config.nodes.push_back(parse_node(*table.as_table()));
  std::ranges::sort(config.nodes, {}, &NodeConfig::id);
  validate_node_count(config.nodes.size());
  if (const toml::table* const resize_table = root["resize"].as_table()) {
    parse_resize_table(*resize_table, config);
  } else {
    set_first_epoch(get_string(root, "cluster_nonce", ""), config);
  }
  validate_node_configs(config.nodes);
  create_configuration(config);  // It validates the changes.
  if (root.contains("may_bootstrap") && !root["may_bootstrap"].is_boolean())
    throw InputError("`may_bootstrap` must be true or false");
  config.may_bootstrap = root["may_bootstrap"].value_or(true);
  config.secret_file = directory / get_string(root, "secret_file", kSecretFileName);
  config.token_file = directory / get_string(root, "token_file", kTokenFileName);
  config.http_certificate_file =
      directory / get_string(root, "http_certificate_file", kCertificateFileName);
  config.http_key_file = directory / get_string(root, "http_key_file", kPrivateKeyFileName);
  config.http_ca_file =
      directory / get_string(root, "http_ca_file", config.http_certificate_file.string());
  return config;
}

std::string read_credential(const std::filesystem::path& path) {
  constexpr std::size_t kMaxSize = 1024;
  std::string text = read_input_file(path, kMaxSize);
  text.erase(text.find_last_not_of(" \r\n") + 1);
  if (text.size() < kMinCredentialSize ||
      !std::ranges::all_of(text, [](unsigned char byte) { return std::isgraph(byte) != 0; })) {
    throw InputError(
        fmt::format("{} must be one line of at least {} printable ASCII characters without spaces",
                    path.string(), kMinCredentialSize));
  }
  return text;
}

}  // namespace

const NodeConfig* ClusterConfig::find_node(NodeId id) const {
  const auto found = std::ranges::lower_bound(nodes, id, {}, &NodeConfig::id);
  return found != nodes.end() && found->id == id ? &*found : nullptr;
}

const NodeConfig& ClusterConfig::get_node(NodeId id) const {
  if (const NodeConfig* node = find_node(id)) return *node;
  const bool has_gaps = nodes.back().id - nodes.front().id >= nodes.size();
  throw InputError(fmt::format("node ID {} is not in the configuration, which has the IDs {}", id,
                               has_gaps
                                   ? fmt::to_string(fmt::join(list_ids(), ", "))
                                   : fmt::format("{} to {}", nodes.front().id, nodes.back().id)));
}

std::vector<NodeId> ClusterConfig::list_ids() const {
  std::vector<NodeId> ids;
  ids.reserve(nodes.size());
  for (const NodeConfig& node : nodes) ids.push_back(node.id);
  return ids;
}

ConfiguredNode convert_node_config(const NodeConfig& node) {
  return {node.id, node.machine, format_network_address(node.peer_address),
          format_network_address(node.http_address), node.change};
}

ConfigurationPointer create_configuration(const ClusterConfig& config) {
  std::vector<ConfiguredNode> nodes;
  std::ranges::transform(config.nodes, std::back_inserter(nodes), convert_node_config);
  return std::make_shared<Configuration>(config.epoch, config.phase, std::move(nodes),
                                         config.next_node_id);
}

std::string compute_resize_checksum(const ClusterConfig& config) {
  std::string text = fmt::format("{} {} {} {}", config.cluster_id, config.epoch,
                                 get_phase_name(config.phase), config.next_node_id);
  for (const NodeConfig& node : config.nodes)
    text += fmt::format(" {} {}", node.id, get_change_name(node.change));
  return fmt::format("{:016x}", compute_text_hash(text));
}

std::string generate_cluster_nonce(std::size_t node_count) {
  return generate_random_hex(16) + format_nonce_suffix(node_count);
}

std::string format_cluster_id(std::uint64_t cluster_id) {
  return fmt::format("{:016x}", cluster_id);
}

ClusterConfig load_cluster_config(const std::filesystem::path& config_file) {
  if (std::error_code error; std::filesystem::is_directory(config_file, error)) {
    throw InputError(fmt::format("{} is a directory; pass the file {}", config_file.string(),
                                 (config_file / kClusterConfigFileName).string()));
  }
  const std::string text = read_input_file(config_file, kMaxConfigSize);
  try {
    return parse_config(toml::parse(text), std::filesystem::absolute(config_file).parent_path());
  } catch (const toml::parse_error& error) {
    throw InputError(fmt::format("{}: line {}: {}", config_file.string(), error.source().begin.line,
                                 error.description()));
  } catch (const InputError& error) {
    throw InputError(fmt::format("{}: {}", config_file.string(), error.what()));
  }
}

void validate_node_count(std::size_t node_count) {
  if (node_count == 0 || node_count > kMaxNodeCount) {
    throw InputError(fmt::format("a cluster has 1 to {} nodes, not {}", kMaxNodeCount, node_count));
  }
}

void validate_node_configs(const std::vector<NodeConfig>& nodes) {
  validate_node_count(nodes.size());
  std::set<NetworkAddress> addresses;
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    const NodeConfig& node = nodes[index];
    if (index > 0 && node.id <= nodes[index - 1].id)
      throw InputError(fmt::format("`id` {} is repeated or out of order", node.id));
    if (node.machine.empty()) throw InputError(fmt::format("node {}: `machine` is empty", node.id));
    for (const NetworkAddress& address : {node.peer_address, node.http_address}) {
      if (!is_valid_host(address.host)) {
        throw InputError(fmt::format("node {}: host {:?} is not a DNS name or an IP address",
                                     node.id, address.host));
      }
      if (!addresses.insert(address).second) {
        throw InputError(fmt::format("node {}: address {} is used twice", node.id,
                                     format_network_address(address)));
      }
    }
  }
}

std::filesystem::path get_data_directory(const NodeConfig& node) {
  if (node.data_directory.empty()) return fmt::format("node-{}", node.id);
  return node.data_directory;
}

bool uses_https(const NodeConfig& node) { return !is_loopback_host(node.http_address.host); }

std::string read_api_token(const ClusterConfig& config) {
  return read_credential(config.token_file);
}

std::string read_peer_secret(const ClusterConfig& config) {
  return read_credential(config.secret_file);
}

CertificateFiles read_certificate_files(const ClusterConfig& config) {
  return {.certificate_pem = read_input_file(config.http_certificate_file, kMaxConfigSize),
          .private_key_pem = read_input_file(config.http_key_file, kMaxConfigSize)};
}

}  // namespace neroli
