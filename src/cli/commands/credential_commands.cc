#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <thread>

#include "base/errors.h"
#include "cli/cluster_access.h"
#include "cli/commands/commands.h"
#include "cli/launch/cluster_setup.h"
#include "cli/launch/cluster_start.h"
#include "cli/launch/credential_reload.h"
#include "cli/launch/node_list_check.h"
#include "jobs/job_service.h"
#include "node/api_tokens.h"
#include "node/cluster_directory.h"

namespace neroli::cli {
namespace {

// The name of a new main token until the nodes accept it.
constexpr const char* kNextTokenName = "main.next";

void require_reloadable_nodes(const ManagedCluster& cluster) {
  // SIGHUP ends a node of an earlier release.
  require_compatible_nodes(cluster.config, /*ignores_minority=*/true);
  const std::unique_ptr<NodeLauncher> launcher = create_launcher(cluster);
  require_current_node_list(cluster, *launcher, probe_all_nodes(cluster.config));
  launcher->require_current_credentials();
  record_running_nodes(cluster);
}

ManagedCluster open_reloadable_cluster(const Options& options) {
  ManagedCluster cluster = open_running_cluster(options);
  if (options.cluster.is_this_host) return cluster;
  require_reloadable_nodes(cluster);
  return cluster;
}

ExitStatus reload_credentials(const ManagedCluster& cluster, const Options& options) {
  const std::vector<NodeId> node_ids = select_nodes(cluster.config, options.cluster);
  if (!report_failures(apply_credentials(cluster, *create_launcher(cluster), node_ids)))
    return ExitStatus::kUnavailable;
  // The nodes may have refused this directory's token before, and a resize may have run meanwhile.
  if (!options.cluster.is_this_host)
    require_listed_nodes(cluster.config, probe_all_nodes(cluster.config));
  return ExitStatus::kSuccess;
}

// Erases `token` under each of its names, and returns them.
std::vector<std::string> erase_token(ApiTokens& tokens, const std::string& token) {
  std::vector<std::string> names;
  for (const auto& [name, entry] : tokens.valid_tokens) {
    if (entry.value == token) names.push_back(name);
  }
  for (const std::string& name : names) tokens.valid_tokens.erase(name);
  return names;
}

void revoke_in_file(const ClusterConfig& config, const std::string& name, ApiTokens& tokens) {
  const std::string token = tokens.valid_tokens.at(name).value;
  for (const std::string& erased_name : erase_token(tokens, token))
    tokens.revoked_digests[erased_name].insert(compute_token_digest(token));
  write_client_tokens(config, tokens);
  if (token == read_api_token(config)) {
    print_warning("that token is also the main token, which only `cluster rotate token` revokes");
  }
}

// Tries each node once. Returns the cause if no majority has confirmed.
std::optional<std::string> commit_revocation(const ClusterConfig& config,
                                             const std::set<std::string>& token_digests) {
  try {
    client::ClusterAccess access = create_cluster_access(config);
    access.retry_timeout = {};
    for (client::Endpoint& endpoint : access.endpoints) endpoint.accepts_expired_certificate = true;
    client::FailoverClient(access).send_request(
        {client::Method::kPost, "/v1/cluster/revocations",
         client::Json{{"token_digests", token_digests}}.dump()},
        [](const client::Json& body) { return body.contains("token_digests"); });
    return std::nullopt;
  } catch (const std::runtime_error& error) {
    return error.what();
  }
}

void rotate_main_token(const ManagedCluster& cluster) {
  const ClusterConfig& config = cluster.config;
  validate_credentials(cluster);
  ApiTokens tokens = read_client_tokens(config);
  erase_token(tokens, read_api_token(config));
  tokens.valid_tokens[kNextTokenName] = {generate_credential()};
  write_client_tokens(config, tokens);
  // The nodes accept the new token before a client can read it. One that cannot be reached must
  // not keep the old token valid on the others, and the final reload names it.
  create_launcher(cluster)->reload_nodes(select_nodes(config, {}));
  write_credential(config.token_file, tokens.valid_tokens.extract(kNextTokenName).mapped().value);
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
  require_reloadable_nodes(cluster);
  install_staged_certificate(cluster.directory);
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
  const std::string& name = options.cluster.token_name;
  const std::optional<Role> role = parse_role(options.cluster.token_role);
  ApiTokens tokens = read_client_tokens(cluster.config);
  const auto [entry, is_new] = tokens.valid_tokens.try_emplace(
      name, ApiToken{generate_credential(), role.value_or(Role::kAdmin)});
  // A node that missed the change would keep the previous role.
  if (role && role != entry->second.role) {
    throw InputError(
        fmt::format("the token {:?} has the role {}; revoke it first, or choose another name", name,
                    get_role_name(entry->second.role)));
  }
  if (is_new && tokens.revoked_digests.contains(name) && !options.cluster.reuses_token_name) {
    throw InputError(
        fmt::format("a token named {:?} was revoked, and a new designer of that name would own its "
                    "jobs; choose "
                    "another name, or confirm this one with --reuse-name",
                    name));
  }
  write_client_tokens(cluster.config, tokens);
  fmt::print("{}\n", entry->second.value);
  return reload_credentials(cluster, options);
}

ExitStatus run_cluster_list_tokens(const Options& options) {
  const ApiTokens tokens = read_client_tokens(load_cluster_config(
      std::filesystem::path(options.cluster.directory) / kClusterConfigFileName));
  fmt::print("{:<8}  {}\n", get_role_name(Role::kAdmin), kMainTokenName);
  for (const auto& [name, token] : tokens.valid_tokens)
    fmt::print("{:<8}  {}\n", get_role_name(token.role), name);
  for (const auto& [name, digests] : tokens.revoked_digests) {
    if (!tokens.valid_tokens.contains(name)) fmt::print("{:<8}  {}\n", "revoked", name);
  }
  return ExitStatus::kSuccess;
}

ExitStatus run_cluster_revoke_token(const Options& options) {
  const UniqueDescriptor lock = lock_cluster_directory(options.cluster.directory);
  const ManagedCluster cluster = open_reloadable_cluster(options);
  const std::string& name = options.cluster.token_name;
  ApiTokens tokens = read_client_tokens(cluster.config);
  if (!tokens.valid_tokens.contains(name) && !tokens.revoked_digests.contains(name)) {
    throw InputError(fmt::format("{} has no token named {:?}",
                                 get_client_tokens_path(cluster.config).string(), name));
  }
  // After an interruption, only the file may have the revocation.
  if (tokens.valid_tokens.contains(name)) revoke_in_file(cluster.config, name, tokens);
  const std::set<std::string>& digests = tokens.revoked_digests.at(name);
  std::optional<std::string> failure = commit_revocation(cluster.config, digests);
  const ExitStatus exit_status = reload_credentials(cluster, options);
  // The nodes can have had another main token before the reload.
  if (failure) failure = commit_revocation(cluster.config, digests);
  if (failure) {
    print_warning(fmt::format(
        "no majority has stored the revocation: {}. Until one runs and a node has the new "
        "client_tokens, a node with the previous file accepts the token",
        *failure));
  } else if (exit_status != ExitStatus::kSuccess) {
    std::this_thread::sleep_for(kTokenLeaseDuration);
    print_warning("a majority has stored the revocation, so no node accepts the token");
  }
  return exit_status;
}

}  // namespace neroli::cli
