#include <fmt/format.h>

#include "base/errors.h"
#include "cli/cluster_access.h"
#include "cli/commands/commands.h"
#include "cli/launch/cluster_setup.h"
#include "node/api_tokens.h"
#include "node/cluster_directory.h"

namespace neroli::cli {
namespace {

// The name of a new main token until every node accepts it.
constexpr const char* kNextTokenName = "main.next";

// SIGHUP ends a node of an earlier release.
ManagedCluster open_reloadable_cluster(const Options& options) {
  ManagedCluster cluster = open_managed_cluster(options);
  if (!options.cluster.is_this_host) require_compatible_nodes(cluster.config);
  return cluster;
}

ExitStatus reload_credentials(const ManagedCluster& cluster, const Options& options) {
  const std::vector<NodeId> node_ids = select_nodes(cluster.config, options.cluster);
  if (report_failures(create_launcher(cluster)->reload_nodes(node_ids)))
    return ExitStatus::kSuccess;
  print_error("those nodes keep their previous credentials until `cluster reload` reaches them");
  return ExitStatus::kUnavailable;
}

}  // namespace

ExitStatus run_cluster_reload(const Options& options) {
  return reload_credentials(open_reloadable_cluster(options), options);
}

ExitStatus run_cluster_rotate(const Options& options) {
  const ManagedCluster cluster = open_reloadable_cluster(options);
  const ClusterConfig& config = cluster.config;
  const std::set<std::string>& credentials = options.cluster.rotated_credentials;
  if (credentials.contains("certificate") &&
      config.http_certificate_file != cluster.directory / kCertificateFileName) {
    throw InputError(
        "cluster.toml names its own certificate: replace that file and run `cluster reload`");
  }
  if (credentials.contains("token")) {
    // Every node accepts the new token before a client can read it.
    ApiTokens tokens = read_client_tokens(config);
    tokens[kNextTokenName] = generate_credential();
    write_client_tokens(config, tokens);
    if (reload_credentials(cluster, options) != ExitStatus::kSuccess) {
      throw client::UnavailableError("nothing is rotated; repeat the command");
    }
    write_credential(config.token_file, tokens.extract(kNextTokenName).mapped());
    write_client_tokens(config, tokens);
  }
  if (credentials.contains("secret")) write_credential(config.secret_file, generate_credential());
  if (credentials.contains("certificate")) write_new_certificate(cluster.directory, config.nodes);
  return reload_credentials(cluster, options);
}

ExitStatus run_cluster_add_token(const Options& options) {
  const ManagedCluster cluster = open_reloadable_cluster(options);
  ApiTokens tokens = read_client_tokens(cluster.config);
  const auto token = tokens.try_emplace(options.cluster.token_name, generate_credential()).first;
  write_client_tokens(cluster.config, tokens);
  fmt::print("{}\n", token->second);
  return reload_credentials(cluster, options);
}

ExitStatus run_cluster_revoke_token(const Options& options) {
  const ManagedCluster cluster = open_reloadable_cluster(options);
  ApiTokens tokens = read_client_tokens(cluster.config);
  if (tokens.erase(options.cluster.token_name) == 0) {
    throw InputError(fmt::format("{} has no token named {:?}",
                                 get_client_tokens_path(cluster.config).string(),
                                 options.cluster.token_name));
  }
  write_client_tokens(cluster.config, tokens);
  return reload_credentials(cluster, options);
}

}  // namespace neroli::cli
