#include "cli/launch/launch_settings.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "base/errors.h"
#include "cli/files.h"
#include "cli/terminal.h"
#include "node/cluster_directory.h"

namespace neroli::cli {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(NodeResources, thread_count, memory_limit_bytes,
                                                disk_limit_bytes)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LaunchSettings, resources, uses_ssh, ssh_config_file,
                                   remote_directory, ssh_users)

LaunchSettings load_launch_settings(const std::filesystem::path& directory) {
  const std::filesystem::path path = directory / kLaunchSettingsFileName;
  if (!std::filesystem::exists(path)) return {};
  try {
    const auto json = nlohmann::json::parse(read_file(path));
    auto settings = json.get<LaunchSettings>();
    settings.hosts = json.value("hosts", settings.hosts);
    settings.is_host_copy = json.value("is_host_copy", false);
    settings.is_new = json.value("is_new", false);
    settings.requests_bootstrap =
        !settings.is_host_copy && json.value("has_started", nlohmann::json()) == false;
    return settings;
  } catch (const nlohmann::json::exception& error) {
    throw InputError(fmt::format("{}: {}", path.string(), error.what()));
  }
}

std::string format_launch_settings(const LaunchSettings& settings) {
  nlohmann::json json = settings;
  if (!settings.hosts.empty()) json["hosts"] = settings.hosts;
  if (settings.is_host_copy) json["is_host_copy"] = true;
  if (settings.is_new) json["is_new"] = true;
  if (settings.requests_bootstrap) json["has_started"] = false;
  return json.dump(2) + "\n";
}

void save_launch_settings(const std::filesystem::path& directory, const LaunchSettings& settings) {
  const std::filesystem::path path = directory / kLaunchSettingsFileName;
  replace_with_owner(path, [&] { replace_file(path, format_launch_settings(settings)); });
}

void try_save_launch_settings(const std::filesystem::path& directory,
                              const LaunchSettings& settings) {
  try {
    save_launch_settings(directory, settings);
  } catch (const InputError& error) {
    print_warning(error.what());
  }
}

void record_cluster_start(const std::filesystem::path& directory) {
  LaunchSettings settings = load_launch_settings(directory);
  if (!settings.is_new && !settings.requests_bootstrap) return;
  settings.is_new = settings.requests_bootstrap = false;
  try_save_launch_settings(directory, settings);
}

}  // namespace neroli::cli
