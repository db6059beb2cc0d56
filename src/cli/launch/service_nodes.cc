#include "cli/launch/service_nodes.h"

#include <fmt/format.h>

#include "cli/process.h"
#include "node/cluster_config.h"
#include "puzzle/text.h"

namespace neroli::cli {
namespace {

constexpr std::string_view kServicePrefix = "neroli-service-";

}  // namespace

// Each start and stop of a node modifies its data directory, and stat() needs no access to it. Two
// directories with equal modification times are copies; tar truncates them to seconds. A service
// that runs while this cluster's node is stopped is another cluster's, or else holds the port that
// the node needs to start.
std::string format_service_listing_script(
    const ManagedCluster& cluster, std::span<const NodeId> node_ids,
    const std::function<std::string(NodeId)>& get_data_directory) {
  std::string script = fmt::format(
      R"(is_newer() {{ test "$1" -nt "$store" && )"
      R"({{ test ! -s "$store-wal" || test "$1" -nt "$store-wal"; }}; }}; )"
      R"(has_other_data() {{ data={0}/$1; store=$(readlink -m "$2"/jobs.db); )"
      R"(for marker in {1}/node-$1{2} "$2{2}"; do )"
      R"(if test -s "$store" && is_newer "$marker"; then return 0; fi; done; )"
      R"(test -d $data || return 1; if test -x $data; then )"
      R"(grep -qs '^cluster {3} ' $data/identity $data/identity.copy || return 1; fi; )"
      R"(test -s "$store" || return 0; )"
      R"(test ! -x $data || test -e $data/jobs.db || return 1; )"
      R"(is_newer $data && {{ test $data -nt "$2" || test $data -ot "$2"; }} || return 1; )"
      R"(test $(date -r "$2" +%s.%N) != $(date -r $data +%s.000000000) || return 1; )"
      R"(test -x $data || ! grep -qsaw -e "[-]-data-dir.$data" /proc/[0-9]*/cmdline; }})",
      kServiceStateDirectory, quote_for_shell(cluster.directory.string()), kJobMarkerSuffix,
      format_cluster_id(cluster.config.cluster_id));
  for (const NodeId node_id : node_ids) {
    script += fmt::format(R"(; if has_other_data {0} {1}; then printf '\n{2}{0}\n'; fi)", node_id,
                          quote_for_shell(get_data_directory(node_id)), kServicePrefix);
  }
  return script;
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
