#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "node/cluster_config.h"

namespace neroli {

inline constexpr std::uint16_t kDefaultBasePort = 7400;

// Returns `node_count` nodes on 127.0.0.1, each with its own `machine`. Node i has the peer port
// base_port + 2i and the HTTP port base_port + 2i + 1. Throws InputError.
std::vector<NodeConfig> create_local_node_configs(std::size_t node_count, std::uint16_t base_port);

// Returns one node per element of `hosts`, with the host as its `machine`. The k-th node of a host
// has the ports base_port + 2k and base_port + 2k + 1. Throws InputError.
std::vector<NodeConfig> create_host_node_configs(const std::vector<std::string>& hosts,
                                                 std::uint16_t base_port);

// Returns `config_text`, a cluster.toml, with the `data_dir` of the nodes in `directories` set. All
// other lines stay. Throws InputError if that is impossible, as in an inline table.
std::string set_data_directories(const std::string& config_text,
                                 const std::map<NodeId, std::filesystem::path>& directories);

// Returns `config_text` with the line `may_bootstrap = false`. All other lines stay. Throws
// InputError if the text does not parse.
std::string add_bootstrap_prohibition(const std::string& config_text);

// Returns a cluster.toml with the epoch and the nodes of `config`, and the paths of `config_text`.
// It never permits a bootstrap. Throws InputError if the text does not parse.
std::string replace_nodes(const std::string& config_text, const ClusterConfig& config);

// Returns a random token or secret.
std::string generate_credential();

// Calls `replace_file`, and gives `path` its previous owner, or else that of the cluster.toml
// beside it. The nodes must still be able to read a file that root has written.
void replace_with_owner(const std::filesystem::path& path,
                        const std::function<void()>& replace_file);

// Like write_file_durably, with replace_with_owner.
void write_cluster_file(const std::filesystem::path& path, std::string_view contents,
                        unsigned mode);

// Replaces `path` by a file of mode 0600. Throws StorageError.
void write_credential(const std::filesystem::path& path, const std::string& credential);

// Throws InputError if write_new_certificate would overwrite an operator's own certificate or key,
// or write files that the nodes or the clients of `config` do not use.
void require_generated_certificate(const std::filesystem::path& directory,
                                   const ClusterConfig& config);

// Completes a write_new_certificate that has replaced only `http.key`. Throws StorageError.
void install_staged_certificate(const std::filesystem::path& directory);

// Replaces `http.crt` and `http.key` by a self-signed pair for the nodes that use HTTPS, if there
// are any. Throws StorageError.
void write_new_certificate(const std::filesystem::path& directory,
                           const std::vector<NodeConfig>& nodes);

// Throws InputError unless the certificate of `config` names the host of each of `nodes` that uses
// HTTPS, or extend_certificate can add it.
void require_extensible_certificate(const ClusterConfig& config,
                                    const std::vector<NodeConfig>& nodes);
// Appends a certificate for those hosts that it lacks. Throws like the above, and StorageError.
void extend_certificate(const ClusterConfig& config, const std::vector<NodeConfig>& nodes);

// Creates `directory` if it is absent and writes `cluster.toml`, `secret` and `token`, and also
// `http.crt` and `http.key` if some node uses HTTPS. Secrets have mode 0600. Paths inside
// cluster.toml are relative, so the directory can be copied. Throws InputError if `nodes` is
// invalid or the directory already has a cluster.toml, and StorageError if a write fails.
// cluster.toml appears last, after `write_other_files`; until then the call can be repeated.
// Precondition: no other process initializes `directory`.
ClusterConfig initialize_cluster_directory(
    const std::filesystem::path& directory, const std::vector<NodeConfig>& nodes,
    const std::function<void()>& write_other_files = [] {});

}  // namespace neroli
