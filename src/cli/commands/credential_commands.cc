#include <fmt/format.h>

#include "base/errors.h"
#include "cli/cluster_access.h"
#include "cli/commands/commands.h"
#include "cli/launch/cluster_setup.h"
#include "cli/launch/cluster_start.h"
#include "cli/launch/credential_reload.h"
#include "node/api_tokens.h"
#include "node/cluster_directory.h"

namespace neroli::cli {
namespace {

// The name of a new main token until the nodes accept it.
constexpr const char* kNextTokenName = "main.next";

// SIGHUP ends a node of an earlier release.
ManagedCluster open_reloadable_cluster(const Options& options) {
  ManagedCluster cluster = open_running_cluster(options);
  if (options.cluster.is_this_host) return cluster;
  require_compatible_nodes(cluster.config, /*ignores_minority=*/true);
  record_running_nodes(cluster);
  return cluster;
}

ExitStatus reload_credentials(const ManagedCluster& cluster, const Options& options) {
  const std::vector<NodeId> node_ids = select_nodes(cluster.config, options.cluster);
  return report_failures(apply_credentials(cluster, *create_launcher(cluster), node_ids))
             ? ExitStatus::kSuccess
             : ExitStatus::kUnavailable;
}

// Erases `token` under each of its names.
void erase_token(ApiTokens& tokens, const std::string& token) {
  std::erase_if(tokens, [&](const auto& entry) { return entry.second == token; });
}

void rotate_main_token(const ManagedCluster& cluster) {
  const ClusterConfig& config = cluster.config;
  validate_credentials(cluster);
  ApiTokens tokens = read_client_tokens(config);
  erase_token(tokens, read_api_token(config));
  tokens[kNextTokenName] = generate_credential();
  write_client_tokens(config, tokens);
  // The nodes accept the new token before a client can read it. One that cannot be reached must
  // not keep the old token valid on the others, and the final reload names it.
  create_launcher(cluster)->reload_nodes(select_nodes(config, {}));
  write_credential(config.token_file, tokens.extract(kNextTokenName).mapped());
  write_client_tokens(config, tokens);
}

}  // namespace

ExitStatus run_cluster_reload(const Options& options) {
  const UniqueDescriptor lock = lock_cluster_directory(options.cluster.directory);
  return reload_credentials(open_reloadable_cluster(options), options);
}

ExitStatus run_cluster_rotate(const Options& options) {
  const UniqueDescriptor lock = lock_cluster_directory(options.cluster.directory);
  const ManagedCluster cluster = open_managed_cluster(options);
  const ClusterConfig& config = cluster.config;
  const std::set<std::string>& credentials = options.cluster.rotated_credentials;
  if (credentials.contains("certificate")) {
    require_generated_certificate(cluster.directory, config);
    // No node can be probed without a certificate to trust.
    if (!exists(config.http_ca_file)) write_new_certificate(cluster.directory, config.nodes);
  }
  require_compatible_nodes(config, /*ignores_minority=*/true);
  record_running_nodes(cluster);
  if (credentials.contains("token")) rotate_main_token(cluster);
  if (credentials.contains("secret")) write_credential(config.secret_file, generate_credential());
  if (credentials.contains("certificate")) write_new_certificate(cluster.directory, config.nodes);
  const ExitStatus exit_status = reload_credentials(cluster, options);
  if (exit_status != ExitStatus::kSuccess) {
    print_warning(fmt::format("{} has the new credentials", cluster.directory.string()));
  }
  return exit_status;
}

ExitStatus run_cluster_add_token(const Options& options) {
  const UniqueDescriptor lock = lock_cluster_directory(options.cluster.directory);
  const ManagedCluster cluster = open_reloadable_cluster(options);
  ApiTokens tokens = read_client_tokens(cluster.config);
  const auto token = tokens.try_emplace(options.cluster.token_name, generate_credential()).first;
  write_client_tokens(cluster.config, tokens);
  fmt::print("{}\n", token->second);
  return reload_credentials(cluster, options);
}

ExitStatus run_cluster_revoke_token(const Options& options) {
  const UniqueDescriptor lock = lock_cluster_directory(options.cluster.directory);
  const ManagedCluster cluster = open_reloadable_cluster(options);
  ApiTokens tokens = read_client_tokens(cluster.config);
  const auto entry = tokens.extract(options.cluster.token_name);
  if (!entry) {
    throw InputError(fmt::format("{} has no token named {:?}",
                                 get_client_tokens_path(cluster.config).string(),
                                 options.cluster.token_name));
  }
  erase_token(tokens, entry.mapped());
  write_client_tokens(cluster.config, tokens);
  if (entry.mapped() == read_api_token(cluster.config)) {
    print_warning("that token is also the main token, which only `cluster rotate token` revokes");
  }
  return reload_credentials(cluster, options);
}

}  // namespace neroli::cli
