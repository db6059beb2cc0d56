#include "node/epoch_marker.h"

#include <fmt/core.h>

#include <algorithm>
#include <charconv>

#include "node/cluster_config.h"

namespace neroli {

std::string format_epoch_marker_name(std::uint64_t cluster_id, std::uint32_t epoch) {
  return fmt::format("resize-{}-{}", format_cluster_id(cluster_id), epoch);
}

std::uint32_t parse_marker_epoch(std::string_view name, std::uint64_t cluster_id) {
  std::uint32_t epoch = 0;
  std::from_chars(name.data() + (name.rfind('-') + 1), name.data() + name.size(), epoch);
  return name == format_epoch_marker_name(cluster_id, epoch) ? epoch : 0;
}

std::uint32_t read_marker_epoch(const std::filesystem::path& directory, std::uint64_t cluster_id) {
  std::uint32_t max_epoch = 0;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error), end; entry != end;
       entry.increment(error)) {
    max_epoch =
        std::max(max_epoch, parse_marker_epoch(entry->path().filename().native(), cluster_id));
  }
  return max_epoch;
}

}  // namespace neroli
