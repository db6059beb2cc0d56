#include "cli/launch/service_nodes.h"

#include <fmt/format.h>

#include "node/cluster_config.h"
#include "puzzle/text.h"

namespace neroli::cli {
namespace {

constexpr std::string_view kServicePrefix = "neroli-service-";

}  // namespace

std::string format_service_listing_script(std::uint64_t cluster_id,
                                          std::span<const NodeId> node_ids) {
  return fmt::format(
      R"(for id in {}; do data={}/$id; test -d $data || continue; )"
      R"(if test -x $data; then grep -qs '^cluster {} ' $data/identity $data/identity.copy || continue; fi; )"
      R"(printf '\n{}%s\n' $id; done)",
      fmt::join(node_ids, " "), kServiceStateDirectory, format_cluster_id(cluster_id),
      kServicePrefix);
}

std::vector<NodeId> parse_service_listing(std::string_view listing) {
  std::vector<NodeId> node_ids;
  for (const TextLine& line : split_lines(listing)) {
    if (!line.text.starts_with(kServicePrefix)) continue;
    if (const auto node_id = parse_integer(line.text.substr(kServicePrefix.size()))) {
      node_ids.push_back(static_cast<NodeId>(*node_id));
    }
  }
  return node_ids;
}

}  // namespace neroli::cli
