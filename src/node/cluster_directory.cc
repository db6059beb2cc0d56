#include "node/cluster_directory.h"

#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <limits>
#include <map>
#include <set>
#include <sstream>

#include "api/configuration_json.h"
#include "base/errors.h"
#include "net/certificate.h"
#include "net/openssl_support.h"
#include "puzzle/formats/toml_library.h"
#include "storage/file_descriptor.h"

namespace neroli {
namespace {

constexpr mode_t kPublicMode = 0644;
constexpr std::size_t kMaxPemSize = std::size_t{1} << 20;
constexpr const char* kNoBootstrapLine =
    "may_bootstrap = false  # The cluster has started, so nodes without data start no other one.";

// The file that is written before the others of a set, and renamed to `path` after them. It shows
// that an interrupted command has left them, and no operator.
std::filesystem::path get_staged_path(const std::filesystem::path& path) {
  return path.string() + ".staged";
}

bool has_key_of_staged_certificate(const std::filesystem::path& directory) {
  const std::filesystem::path certificate_file = get_staged_path(directory / kCertificateFileName);
  const std::filesystem::path key_file = directory / kPrivateKeyFileName;
  return exists(certificate_file) && exists(key_file) &&
         is_key_pair({.certificate_pem = read_input_file(certificate_file, kMaxPemSize),
                      .private_key_pem = read_input_file(key_file, kMaxPemSize)});
}

std::string format_key_value(std::string_view key, const std::string& value) {
  std::ostringstream stream;
  stream << toml::toml_formatter(toml::table{{key, value}}, toml::format_flags::none);
  return stream.str();
}

std::string format_nodes(const std::vector<NodeConfig>& nodes) {
  std::string text;
  for (const NodeConfig& node : nodes) {
    text += fmt::format("\n[[nodes]]\nid = {}\npeer_address = \"{}\"\nhttp_address = \"{}\"\n{}\n",
                        node.id, format_network_address(node.peer_address),
                        format_network_address(node.http_address),
                        format_key_value("machine", node.machine));
    if (!node.data_directory.empty()) {
      text += format_key_value("data_dir", node.data_directory) + "\n";
    }
    if (node.change != NodeChange::kStays)
      text += fmt::format("change = \"{}\"\n", get_change_name(node.change));
  }
  return text;
}

std::string format_config(const std::vector<NodeConfig>& nodes) {
  return fmt::format(
      "# Do not change the nonce. Only `neroli cluster resize` adds and removes nodes.\n"
      "# Addresses and machines can be edited.\n"
      "cluster_nonce = \"{}\"\n{}",
      generate_cluster_nonce(nodes.size()), format_nodes(nodes));
}

toml::table parse_config_text(const std::string& config_text) {
  try {
    return toml::parse(config_text);
  } catch (const toml::parse_error& error) {
    throw InputError(fmt::format("{}: {}", kClusterConfigFileName, error.description()));
  }
}

std::vector<std::string> split_config_lines(const std::string& config_text) {
  std::vector<std::string> lines;
  std::istringstream stream(config_text);
  for (std::string line; std::getline(stream, line);) lines.push_back(line);
  return lines;
}

// Returns the HTTPS hosts of `nodes` that the certificate does not name. If this machine lacks the
// certificate, each host has its own.
std::set<std::string> list_uncertified_hosts(const ClusterConfig& config,
                                             const std::vector<NodeConfig>& nodes) {
  std::set<std::string> hosts;
  if (!exists(config.http_certificate_file) || !exists(config.http_key_file)) return hosts;
  const std::string pem = read_certificate_files(config).certificate_pem;
  for (const NodeConfig& node : nodes) {
    if (uses_https(node) && !has_certificate_for_host(pem, node.http_address.host))
      hosts.insert(node.http_address.host);
  }
  return hosts;
}

// Changes one element of `lines`, so that the line numbers of other tables stay valid.
void set_data_directory_line(const toml::table& table, const std::string& directory,
                             std::vector<std::string>& lines) {
  const std::string line =
      format_key_value("data_dir", directory) + (lines.front().ends_with('\r') ? "\r" : "");
  if (const toml::node* const value = table.get("data_dir")) {
    lines.at(value->source().begin.line - 1) = line;
    return;
  }
  toml::source_index last_line = 0;
  for (const auto& [key, value] : table) last_line = std::max(last_line, value.source().end.line);
  lines.at(last_line - 1) += "\n" + line;
}

}  // namespace

std::vector<NodeConfig> create_local_node_configs(std::size_t node_count, std::uint16_t base_port) {
  validate_node_count(node_count);
  std::vector<NodeConfig> nodes =
      create_host_node_configs(std::vector<std::string>(node_count, "127.0.0.1"), base_port);
  for (NodeConfig& node : nodes) node.machine = fmt::format("local-{}", node.id);
  return nodes;
}

std::vector<NodeConfig> create_host_node_configs(const std::vector<std::string>& hosts,
                                                 std::uint16_t base_port) {
  std::vector<NodeConfig> nodes;
  std::map<std::string, std::size_t> node_count_by_host;
  for (const std::string& host : hosts) {
    const std::size_t peer_port = base_port + (2 * node_count_by_host[host]++);
    if (base_port == 0 || peer_port + 1 > std::numeric_limits<std::uint16_t>::max()) {
      throw InputError(fmt::format("base port {} puts node {} outside the ports 1 to 65535",
                                   base_port, nodes.size()));
    }
    NodeConfig node;
    node.id = static_cast<NodeId>(nodes.size());
    node.peer_address.host = node.http_address.host = node.machine = host;
    node.peer_address.port = static_cast<std::uint16_t>(peer_port);
    node.http_address.port = static_cast<std::uint16_t>(peer_port + 1);
    nodes.push_back(std::move(node));
  }
  validate_node_configs(nodes);
  return nodes;
}

std::string set_data_directories(const std::string& config_text,
                                 const std::map<NodeId, std::filesystem::path>& directories) {
  std::vector<std::string> lines = split_config_lines(config_text);
  std::string cause = "each node needs a [[nodes]] table with one key per line";
  try {
    toml::table root = toml::parse(config_text);
    toml::array* const nodes = root["nodes"].as_array();
    if (nodes != nullptr && nodes->is_array_of_tables()) {
      for (toml::node& node : *nodes) {
        toml::table& table = *node.as_table();
        const auto entry = directories.find(table["id"].value_or(kMinWorkerId));
        if (entry == directories.end()) continue;
        set_data_directory_line(table, entry->second, lines);
        table.insert_or_assign("data_dir", entry->second.string());
      }
      std::string new_text = fmt::format("{}\n", fmt::join(lines, "\n"));
      if (toml::parse(new_text) == root) return new_text;
    }
  } catch (const toml::parse_error& error) {
    cause = error.description();
  }
  throw InputError(fmt::format("cannot set `data_dir` in {}: {}", kClusterConfigFileName, cause));
}

std::string add_bootstrap_prohibition(const std::string& config_text) {
  std::vector<std::string> lines = split_config_lines(config_text);
  const toml::table root = parse_config_text(config_text);
  if (const toml::node* const value = root.get("may_bootstrap"))
    lines.erase(lines.begin() + value->source().begin.line - 1);
  const auto is_table_header = [](const std::string& line) { return line.starts_with('['); };
  auto position = std::ranges::find_if(lines, is_table_header);
  while (position != lines.begin() &&
         std::prev(position)->find_first_not_of("\r") == std::string::npos)
    --position;
  lines.insert(position,
               std::string(kNoBootstrapLine) + (lines.front().ends_with('\r') ? "\r" : ""));
  std::string new_text = fmt::format("{}\n", fmt::join(lines, "\n"));
  if (parse_config_text(new_text)["may_bootstrap"].value_or(true))
    throw InputError(fmt::format("cannot set `may_bootstrap` in {}", kClusterConfigFileName));
  return new_text;
}

std::string replace_nodes(const std::string& config_text, const ClusterConfig& config) {
  std::string text =
      "# Only `neroli cluster resize` adds and removes nodes. Addresses and machines can be "
      "edited.\n";
  for (const auto& [key, value] : parse_config_text(config_text)) {
    if (value.is_string() && key != "cluster_nonce")
      text += format_key_value(key.str(), value.value_or("")) + "\n";
  }
  return text + fmt::format(
                    "{}\n\n[resize]\ncluster_id = \"{}\"\nepoch = {}\nphase = \"{}\"\n"
                    "next_node_id = {}\nchecksum = \"{}\"\n{}",
                    kNoBootstrapLine, format_cluster_id(config.cluster_id), config.epoch,
                    get_phase_name(config.phase), config.next_node_id,
                    compute_resize_checksum(config), format_nodes(config.nodes));
}

std::string generate_credential() { return generate_random_hex(32); }

void replace_with_owner(const std::filesystem::path& path,
                        const std::function<void()>& replace_file) {
  struct stat status{};
  const bool has_owner =
      ::stat(path.c_str(), &status) == 0 ||
      ::stat((path.parent_path() / kClusterConfigFileName).c_str(), &status) == 0;
  replace_file();
  // Only root can give a file away.
  if (has_owner) std::ignore = ::chown(path.c_str(), status.st_uid, status.st_gid);
}

void write_cluster_file(const std::filesystem::path& path, std::string_view contents,
                        unsigned mode) {
  replace_with_owner(path, [&] { write_file_durably(path, contents, mode); });
}

void write_credential(const std::filesystem::path& path, const std::string& credential) {
  write_cluster_file(path, credential + "\n", kSecretFileMode);
}

void require_generated_certificate(const std::filesystem::path& directory,
                                   const ClusterConfig& config) {
  const std::filesystem::path certificate_file = directory / kCertificateFileName;
  const std::filesystem::path key_file = directory / kPrivateKeyFileName;
  if (config.http_certificate_file != certificate_file || config.http_key_file != key_file ||
      config.http_ca_file != certificate_file) {
    throw InputError(
        "cluster.toml names its own certificate, key or CA: replace those files and run `cluster "
        "reload`");
  }
  const int file_count = int{exists(certificate_file)} + int{exists(key_file)};
  if (file_count == 0 || has_key_of_staged_certificate(directory)) return;
  if (file_count == 2 && is_generated_key_pair(read_certificate_files(config))) return;
  throw InputError(
      fmt::format("{} and {} are not a pair that neroli generated: replace them and run `cluster "
                  "reload`, or move both away and repeat this command for a self-signed pair",
                  certificate_file.string(), key_file.string()));
}

void install_staged_certificate(const std::filesystem::path& directory) {
  if (!has_key_of_staged_certificate(directory)) return;
  const std::filesystem::path certificate_file = directory / kCertificateFileName;
  replace_with_owner(certificate_file, [&] {
    rename_file_durably(get_staged_path(certificate_file), certificate_file);
  });
}

void write_new_certificate(const std::filesystem::path& directory,
                           const std::vector<NodeConfig>& nodes) {
  std::set<std::string> https_hosts;
  for (const NodeConfig& node : nodes) {
    if (uses_https(node)) https_hosts.insert(node.http_address.host);
  }
  if (https_hosts.empty()) return;
  const CertificateFiles files = create_self_signed_certificate(https_hosts);
  const std::filesystem::path certificate_file = directory / kCertificateFileName;
  // The key must match one of the two certificates at every moment.
  install_staged_certificate(directory);
  write_cluster_file(get_staged_path(certificate_file), files.certificate_pem, kPublicMode);
  write_cluster_file(directory / kPrivateKeyFileName, files.private_key_pem, kSecretFileMode);
  install_staged_certificate(directory);
}

void require_extensible_certificate(const ClusterConfig& config,
                                    const std::vector<NodeConfig>& nodes) {
  const std::set<std::string> hosts = list_uncertified_hosts(config, nodes);
  if (hosts.empty() || (config.http_ca_file == config.http_certificate_file &&
                        is_generated_key_pair(read_certificate_files(config)))) {
    return;
  }
  throw InputError(fmt::format(
      "the certificate {} does not name {}: replace it by one for the old and the new hosts, run "
      "`cluster reload`, and repeat this command",
      config.http_certificate_file.string(), fmt::join(hosts, ", ")));
}

void extend_certificate(const ClusterConfig& config, const std::vector<NodeConfig>& nodes) {
  require_extensible_certificate(config, nodes);
  const std::set<std::string> hosts = list_uncertified_hosts(config, nodes);
  if (hosts.empty()) return;
  write_cluster_file(config.http_certificate_file,
                     append_self_signed_certificate(read_certificate_files(config), hosts),
                     kPublicMode);
}

ClusterConfig initialize_cluster_directory(const std::filesystem::path& directory,
                                           const std::vector<NodeConfig>& nodes,
                                           const std::function<void()>& write_other_files) {
  validate_node_configs(nodes);
  create_private_directory(directory);
  const std::filesystem::path config_file = directory / kClusterConfigFileName;
  const bool is_interrupted = has_file(get_staged_path(config_file)) && !has_file(config_file);
  for (const char* name : {kClusterConfigFileName, kSecretFileName, kTokenFileName}) {
    if (!is_interrupted && has_file(directory / name)) {
      throw InputError(
          fmt::format("{} already exists; choose a new directory", (directory / name).string()));
    }
  }
  write_cluster_file(get_staged_path(config_file), format_config(nodes), kPublicMode);
  write_credential(directory / kSecretFileName, generate_credential());
  write_credential(directory / kTokenFileName, generate_credential());
  // An operator's own certificate and key stay.
  if ((!has_file(directory / kCertificateFileName) && !has_file(directory / kPrivateKeyFileName)) ||
      has_key_of_staged_certificate(directory)) {
    write_new_certificate(directory, nodes);
  }
  write_other_files();
  rename_file_durably(get_staged_path(config_file), config_file);
  return load_cluster_config(config_file);
}

}  // namespace neroli
