#include "cli/launch/launch_settings.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "base/errors.h"
#include "cli/files.h"

namespace neroli::cli {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(NodeResources, thread_count, memory_limit_bytes)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LaunchSettings, resources, uses_ssh, ssh_config_file,
                                   remote_directory, ssh_users)

constexpr const char* kLaunchSettingsFileName = "launch.json";

LaunchSettings load_launch_settings(const std::filesystem::path& directory) {
  const std::filesystem::path path = directory / kLaunchSettingsFileName;
  if (!std::filesystem::exists(path)) return {};
  try {
    return nlohmann::json::parse(read_file(path)).get<LaunchSettings>();
  } catch (const nlohmann::json::exception& error) {
    throw InputError(fmt::format("{}: {}", path.string(), error.what()));
  }
}

void save_launch_settings(const std::filesystem::path& directory, const LaunchSettings& settings) {
  replace_file(directory / kLaunchSettingsFileName, nlohmann::json(settings).dump(2) + "\n");
}

}  // namespace neroli::cli
