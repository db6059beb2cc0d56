#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

#include "net/certificate.h"
#include "net/network_address.h"
#include "runtime/configuration.h"

namespace neroli {

inline constexpr const char* kClusterConfigFileName = "cluster.toml";
// The defaults of the file keys, relative to the directory of cluster.toml.
inline constexpr const char* kSecretFileName = "secret";
inline constexpr const char* kTokenFileName = "token";
inline constexpr const char* kCertificateFileName = "http.crt";
inline constexpr const char* kPrivateKeyFileName = "http.key";
inline constexpr unsigned kSecretFileMode = 0600;
inline constexpr std::size_t kMinCredentialSize = 16;

// Ends each error about a changed set of nodes.
inline constexpr const char* kResizeAdvice =
    "the set of nodes cannot be edited: restore cluster.toml, and run `neroli cluster resize`";

struct NodeConfig {
  NodeId id = 0;
  NetworkAddress peer_address;
  NetworkAddress http_address;
  std::string machine;  // The failure domain.
  // The value of `data_dir`, or empty. It is absolute, or relative to the directory of cluster.toml
  // on the node's machine.
  std::filesystem::path data_directory{};
  NodeChange change = NodeChange::kStays;
  bool operator==(const NodeConfig&) const = default;
};

// A validated cluster.toml. It holds no secret, and the path of each file is absolute. Its nodes
// are those of one epoch; a process follows any newer one that its store or a peer shows.
struct ClusterConfig {
  // Returns null if the ID is not listed.
  [[nodiscard]] const NodeConfig* find_node(NodeId id) const;
  // Throws InputError if the ID is not listed.
  [[nodiscard]] const NodeConfig& get_node(NodeId id) const;
  [[nodiscard]] std::vector<NodeId> list_ids() const;

  // A hash of `cluster_nonce` and the first number of nodes. Nothing changes it.
  std::uint64_t cluster_id = 0;
  std::uint32_t epoch = 0;
  ResizePhase phase = ResizePhase::kStable;
  NodeId next_node_id = 0;
  bool may_bootstrap = true;          // Nodes without any data may start an empty cluster.
  std::vector<NodeConfig> nodes;      // By ascending ID. After a resize, the IDs can have gaps.
  std::filesystem::path secret_file;  // The key that authenticates nodes; clients do not need it.
  std::filesystem::path token_file;
  // The three files below are used only for nodes where uses_https holds.
  std::filesystem::path http_certificate_file;
  std::filesystem::path http_key_file;  // Clients do not need it.
  // Clients trust the certificates in this file, and verify the host of http_address.
  std::filesystem::path http_ca_file;
};

ConfiguredNode convert_node_config(const NodeConfig& node);
ConfigurationPointer create_configuration(const ClusterConfig& config);

// Returns the value of `checksum` in the table [resize], which covers all that decides a quorum.
std::string compute_resize_checksum(const ClusterConfig& config);

// Returns a new value of `cluster_nonce`, which is valid only with `node_count` nodes.
std::string generate_cluster_nonce(std::size_t node_count);

// Returns 16 hexadecimal digits.
std::string format_cluster_id(std::uint64_t cluster_id);

// Reads no other file than `config_file`. Throws InputError that names the file and the key.
ClusterConfig load_cluster_config(const std::filesystem::path& config_file);

// Throws InputError unless 1 <= node_count <= kMaxNodeCount.
void validate_node_count(std::size_t node_count);

// Throws InputError unless the IDs ascend and no two addresses are equal.
void validate_node_configs(const std::vector<NodeConfig>& nodes);

// Returns the node's data_directory, or by default node-ID.
std::filesystem::path get_data_directory(const NodeConfig& node);

// Returns true unless the node's HTTP address is a loopback address.
bool uses_https(const NodeConfig& node);

// Both throw InputError if the file is absent or malformed.
std::string read_api_token(const ClusterConfig& config);
std::string read_peer_secret(const ClusterConfig& config);

// Reads http_certificate_file and http_key_file. Throws InputError if one cannot be read.
CertificateFiles read_certificate_files(const ClusterConfig& config);

}  // namespace neroli
