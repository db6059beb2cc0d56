#include "node/machine_limits.h"

#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <string>
#include <thread>

#include "puzzle/text.h"

namespace neroli {
namespace {

// An absent file, "max" and -1 all mean that there is no limit.
std::int64_t read_limit(std::istream&& stream) {
  std::int64_t limit = 0;
  stream >> limit;
  return limit;
}

void apply_cpu_quota(MachineLimits& limits, std::int64_t quota, std::int64_t period) {
  if (quota <= 0 || period <= 0) return;
  limits.core_count =
      std::min(limits.core_count, static_cast<std::size_t>((quota + period - 1) / period));
}

void apply_directory_limits(MachineLimits& limits, const std::filesystem::path& directory) {
  for (const char* name : {"memory.max", "memory.high", "memory.limit_in_bytes"}) {
    const std::int64_t limit = read_limit(std::ifstream(directory / name));
    if (limit > 0) {
      limits.memory_bytes = std::min(limits.memory_bytes, static_cast<std::uint64_t>(limit));
    }
  }
  std::int64_t quota = 0;
  std::int64_t period = 0;
  std::ifstream(directory / "cpu.max") >> quota >> period;
  apply_cpu_quota(limits, quota, period);
  apply_cpu_quota(limits, read_limit(std::ifstream(directory / "cpu.cfs_quota_us")),
                  read_limit(std::ifstream(directory / "cpu.cfs_period_us")));
}

// The name of a version 1 mount lists its controllers in any order.
std::filesystem::path find_controller_mount(const std::filesystem::path& cgroup_root,
                                            const std::string& controllers) {
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(cgroup_root, error)) {
    const std::string name = entry.path().filename();
    if (std::ranges::is_permutation(split_fields(name, ","), split_fields(controllers, ",")))
      return entry.path();
  }
  return cgroup_root / controllers;
}

}  // namespace

MachineLimits detect_machine_limits() {
  MachineLimits limits;
  cpu_set_t cpu_set;
  // The call fails on a machine with more processors than a cpu_set_t has bits.
  limits.core_count = sched_getaffinity(0, sizeof(cpu_set), &cpu_set) == 0
                          ? static_cast<std::size_t>(CPU_COUNT(&cpu_set))
                          : std::thread::hardware_concurrency();
  limits.memory_bytes = static_cast<std::uint64_t>(sysconf(_SC_PHYS_PAGES)) *
                        static_cast<std::uint64_t>(sysconf(_SC_PAGESIZE));
  return apply_cgroup_limits(limits, "/proc/self/cgroup", "/sys/fs/cgroup");
}

MachineLimits apply_cgroup_limits(MachineLimits limits,
                                  const std::filesystem::path& membership_file,
                                  const std::filesystem::path& cgroup_root) {
  // Each line is "hierarchy:controllers:path"; version 2 has no controllers.
  std::ifstream membership(membership_file);
  std::string hierarchy;
  std::string controllers;
  std::string path;
  while (std::getline(membership, hierarchy, ':') && std::getline(membership, controllers, ':') &&
         std::getline(membership, path)) {
    std::filesystem::path directory = find_controller_mount(cgroup_root, controllers);
    apply_directory_limits(limits, directory);
    for (const std::filesystem::path& component : std::filesystem::path(path).relative_path()) {
      directory /= component;
      apply_directory_limits(limits, directory);
    }
  }
  return limits;
}

}  // namespace neroli
