#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "cli/launch/node_launcher.h"

// A cluster directory lists a digest of each set of credential files that it has had, and a host
// gets that list with the files. A directory that lacks a host's last digest is an outdated copy,
// which would undo a rotation.
namespace neroli::cli {

inline constexpr const char* kCredentialHistoryFileName = "credential-history";

// Returns the credential files inside the directory. They need not exist.
std::vector<std::filesystem::path> list_credential_files(const ManagedCluster& cluster);

// Appends the digest of the current files, unless it is the last one. Returns all digests.
std::vector<std::string> update_credential_history(const ManagedCluster& cluster);

}  // namespace neroli::cli
