#include "cli/launch/credential_reload.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/errors.h"
#include "cli/cluster_access.h"
#include "node/api_tokens.h"

namespace neroli::cli {
namespace {

std::string read_confirmation_token(const ManagedCluster& cluster) {
  const ClusterConfig& config = cluster.config;
  CertificateFiles certificate_files;
  // Hosts can have a certificate of their own outside the directory, or the only copy of the key.
  const bool is_shared =
      !cluster.settings.uses_ssh ||
      (cluster.contains_file(config.http_certificate_file) &&
       cluster.contains_file(config.http_key_file) && exists(config.http_key_file));
  if (is_shared && std::ranges::any_of(config.nodes, uses_https)) {
    certificate_files = read_certificate_files(config);
    if (!is_key_pair(certificate_files)) {
      throw InputError(fmt::format("{} is not the unencrypted PEM key of the certificate {}",
                                   config.http_key_file.string(),
                                   config.http_certificate_file.string()));
    }
  }
  // A node without HTTPS loads no certificate.
  if (!std::ranges::all_of(config.nodes, uses_https)) certificate_files = {};
  return derive_confirmation_token(read_all_tokens(config), read_peer_secret(config),
                                   certificate_files);
}

}  // namespace

void validate_credentials(const ManagedCluster& cluster) { read_confirmation_token(cluster); }

std::vector<NodeId> find_unconfirmed_nodes(const ManagedCluster& cluster,
                                           std::span<const NodeId> node_ids) {
  const std::vector<NodeStatus> statuses =
      probe_credentials(cluster.config, node_ids, read_confirmation_token(cluster));
  std::vector<NodeId> unconfirmed_ids;
  for (std::size_t index = 0; index < statuses.size(); ++index) {
    const NodeStatus& status = statuses[index];
    if (status.state == NodeState::kUnreachable && !status.has_refused_connection) {
      unconfirmed_ids.push_back(node_ids[index]);
    }
  }
  return unconfirmed_ids;
}

std::vector<LaunchFailure> apply_credentials(const ManagedCluster& cluster, NodeLauncher& launcher,
                                             std::span<const NodeId> node_ids) {
  try {
    validate_credentials(cluster);
  } catch (const InputError& error) {
    throw InputError(
        fmt::format("{}; the nodes accept their previous credentials until you correct that and "
                    "run `cluster reload`",
                    error.what()));
  }
  std::vector<LaunchFailure> failures = launcher.reload_nodes(node_ids);
  if (const auto ids = find_unconfirmed_nodes(cluster, node_ids); !ids.empty()) {
    failures.push_back(fmt::format(
        "node {} may still use the previous credentials: run `cluster reload` once it is "
        "reachable. If `cluster up` did not start it, or a credential file is outside {}, copy the "
        "files to its host and send it SIGHUP",
        fmt::join(ids, ", "), cluster.directory.string()));
  }
  return failures;
}

}  // namespace neroli::cli
