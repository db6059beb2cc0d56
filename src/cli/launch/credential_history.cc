#include "cli/launch/credential_history.h"

#include <fmt/format.h>

#include "cli/files.h"
#include "node/api_tokens.h"
#include "node/cluster_directory.h"
#include "puzzle/text.h"

namespace neroli::cli {
namespace {

std::string read_optional_file(const std::filesystem::path& path) {
  return exists(path) ? read_file(path) : "";
}

}  // namespace

std::vector<std::filesystem::path> list_credential_files(const ManagedCluster& cluster) {
  const ClusterConfig& config = cluster.config;
  std::vector paths = {
      config.secret_file,           config.token_file,    get_client_tokens_path(config),
      config.http_certificate_file, config.http_key_file, config.http_ca_file};
  std::erase_if(paths, [&](const auto& path) { return !cluster.contains_file(path); });
  return paths;
}

std::vector<std::string> update_credential_history(const ManagedCluster& cluster) {
  std::string contents;
  for (const std::filesystem::path& path : list_credential_files(cluster))
    contents += read_optional_file(path) + '\0';
  const std::filesystem::path path = cluster.directory / kCredentialHistoryFileName;
  const std::string text = read_optional_file(path);
  const std::vector<std::string_view> lines = split_fields(text, "\r\n");
  std::vector<std::string> digests(lines.begin(), lines.end());
  if (std::string digest = compute_token_digest(contents);
      digests.empty() || digests.back() != digest) {
    digests.push_back(std::move(digest));
    write_credential(path, fmt::to_string(fmt::join(digests, "\n")));
  }
  return digests;
}

}  // namespace neroli::cli
