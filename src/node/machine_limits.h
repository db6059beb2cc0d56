#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>

namespace neroli {

struct MachineLimits {
  std::size_t core_count = 1;
  std::uint64_t memory_bytes = 0;
  bool operator==(const MachineLimits&) const = default;
};

// Returns what this process can use, by its CPU affinity, the physical memory and its cgroups.
MachineLimits detect_machine_limits();

// Lowers `limits` to those of the cgroups (version 1 or 2) in `membership_file`, which has the
// format of /proc/self/cgroup, and of their ancestors below `cgroup_root`.
MachineLimits apply_cgroup_limits(MachineLimits limits,
                                  const std::filesystem::path& membership_file,
                                  const std::filesystem::path& cgroup_root);

}  // namespace neroli
