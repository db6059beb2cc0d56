#include "cli/launch/service_nodes.h"

#include <fmt/format.h>

#include "cli/process.h"
#include "node/cluster_config.h"
#include "puzzle/text.h"

namespace neroli::cli {
namespace {

constexpr std::string_view kServicePrefix = "neroli-service-";

// Each start of a node modifies its data directory, and stat() needs no access to it. Stamps are
// compared only for equality: copies, queries and clocks change the order of modification times.
constexpr std::string_view kStampFunctions =
    R"sh(print_stamp() { stat -Lc '%s %.9Y' $1 $1/jobs.db "$(readlink -m $1/jobs.db)-wal" )sh"
    R"sh(2>/dev/null || :; }; )sh"
    R"sh(has_stamp() { test "$(print_stamp $1)" = "$(cat -- "$2/service-stamp" 2>&1)"; }; )sh";

}  // namespace

// A directory without subdirectories that is unmodified since its birth has had no node. A service
// that runs while this cluster's node is stopped is another cluster's, or else holds the port that
// the node needs to start.
std::string format_service_listing_script(
    const ManagedCluster& cluster, std::span<const NodeId> node_ids,
    const std::function<std::string(NodeId)>& get_data_directory) {
  std::string script = fmt::format(
      R"sh({5}has_other_data() {{ data={0}/$1; store=$(readlink -m -- "$2"/jobs.db); )sh"
      R"sh(for marker in {1}/node-$1{2} "$2{2}"; do )sh"
      R"sh(test -s "$store" && test -e "$marker" || continue; )sh"
      R"sh(test -s "$marker" && cmp -s -- "$marker" "$2/{4}" || return 0; done; )sh"
      R"sh(test -d $data || return 1; if test -x $data; then )sh"
      R"sh(grep -qs '^cluster {3} ' $data/identity $data/identity.copy || return 1; )sh"
      R"sh(elif stat -Lc '%h %.9W %.9Y' $data | grep -qx '2 \(.*\) \1'; then return 1; fi; )sh"
      R"sh(test -s "$store" || return 0; if has_stamp $data "$2"; then return 1; fi; )sh"
      R"sh(if test ! -x $data; then )sh"
      R"sh(! grep -qsaw -e "[-]-data-dir.$data" /proc/[0-9]*/cmdline; return; fi; )sh"
      R"sh(test -e $data/jobs.db || test -L $data/jobs.db || return 1; )sh"
      R"sh(cmp -s $data/jobs.db "$store" || return 0; log=$(readlink -m $data/jobs.db)-wal; )sh"
      R"sh(test -s "$log" && ! cmp -s "$log" "$store-wal"; }})sh",
      kServiceStateDirectory, quote_for_shell(cluster.directory.string()), kJobMarkerSuffix,
      format_cluster_id(cluster.config.cluster_id), kJobMarkerCopyName, kStampFunctions);
  for (const NodeId node_id : node_ids) {
    script += fmt::format(R"(; if has_other_data {0} {1}; then printf '\n{2}{0}\n'; fi)", node_id,
                          quote_for_shell(get_data_directory(node_id)), kServicePrefix);
  }
  return script;
}

std::string format_service_stamp_script(NodeId node_id, const std::string& data_directory) {
  return fmt::format(
      "{0}test ! -d {1}/{2} || has_stamp {1}/{2} {3} || "
      "(print_stamp {1}/{2} >{3}/service-stamp) || :; ",
      kStampFunctions, kServiceStateDirectory, node_id, quote_for_shell(data_directory));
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
