#pragma once

#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "cli/node_resources.h"

namespace neroli::cli {

// How `neroli cluster` starts the nodes of a directory. Stored there as launch.json, so that later
// commands need only --dir.
struct LaunchSettings {
  NodeResources resources;
  bool uses_ssh = false;
  std::string ssh_config_file;                   // Absolute, or empty for ssh's default.
  std::string remote_directory;                  // Empty: neroli-CLUSTER_ID in the home directory.
  std::map<std::string, std::string> ssh_users;  // By host.
  std::vector<std::string> hosts;  // By node ID, as cluster.toml had them at the last command.
  // `cluster init` has written the directory, and no command has seen its cluster serve.
  bool is_new = false;
  // The operator has set `"has_started": false`, which makes the next `up` run `cluster bootstrap`.
  bool requests_bootstrap = false;
  bool is_host_copy = false;  // The ssh launcher has written this directory, and overwrites it.
};

inline constexpr const char* kLaunchSettingsFileName = "launch.json";

// Returns the defaults if the directory has no such file. Throws InputError.
LaunchSettings load_launch_settings(const std::filesystem::path& directory);

std::string format_launch_settings(const LaunchSettings& settings);

void save_launch_settings(const std::filesystem::path& directory, const LaunchSettings& settings);

// For a change that the operator did not request. It only warns if the file cannot be written, so
// that a full or read-only directory keeps no node from stopping or starting.
void try_save_launch_settings(const std::filesystem::path& directory,
                              const LaunchSettings& settings);

// Clears is_new and requests_bootstrap, with try_save_launch_settings.
void record_cluster_start(const std::filesystem::path& directory);

}  // namespace neroli::cli
