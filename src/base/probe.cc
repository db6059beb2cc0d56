#include "base/probe.h"

#include <mutex>

namespace neroli {
namespace {

std::mutex probe_mutex;
std::map<std::string, std::uint64_t> probe_counts;

}  // namespace

void record_probe(const char* name) {
  const std::scoped_lock lock(probe_mutex);
  ++probe_counts[name];
}

std::map<std::string, std::uint64_t> get_probe_counts() {
  const std::scoped_lock lock(probe_mutex);
  return probe_counts;
}

}  // namespace neroli
