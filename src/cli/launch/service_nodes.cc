#include "cli/launch/service_nodes.h"

#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <fstream>
#include <map>

#include "cli/process.h"
#include "node/cluster_config.h"
#include "puzzle/text.h"

namespace neroli::cli {
namespace {

constexpr std::string_view kServicePrefix = "neroli-service-";

// Each start of a node modifies its data directory, and stat() needs no access to it. Stamps are
// compared only for equality: copies, queries and clocks change the order of modification times.
constexpr std::string_view kStampFunctions =
    R"sh(print_stamp() { LC_ALL=C stat -Lc '%s %.9Y' $1 $1/jobs.db )sh"
    R"sh("$(readlink -m $1/jobs.db)-wal" 2>/dev/null || :; }; )sh"
    R"sh(has_stamp() { test "$(print_stamp $1)" = "$(cat -- "$2/service-stamp" 2>&1)"; }; )sh";

// Only a node writes jobs.db-meta, and it does so for each record.
//
// has_newer_source: the directory that $marker names has stored a record since it was copied.
//
// is_service_copy: the two directories have equal modification times, which tar truncates to
// seconds. Each transaction changes that of $data, because it replaces jobs.db-origin.
constexpr std::string_view kOrderFunctions =
    R"sh(is_service_copy() { test -e "$store-origin" && case $(date -r "$1" +%s.%N) in )sh"
    R"sh("$(date -r $data +%s.%N)" | "$(date -r $data +%s.000000000)") ;; *) false;; esac; }; )sh"
    R"sh(has_newer_source() { origin=$(cat -- "$marker"); origin=${origin#* }; )sh"
    R"sh(meta=$(readlink -m -- "$origin/jobs.db")-meta; )sh"
    R"sh(cmp -s -- "$marker" "$origin/has-jobs" && test "$meta" -nt "$store-meta" && )sh"
    R"sh(! cmp -s "$meta" "$store-meta"; }; )sh";

}  // namespace

// A directory without subdirectories that is unmodified since its birth has had no node. A service
// that runs while this cluster's node is stopped is another cluster's, or else holds the port that
// the node needs to start.
std::string format_service_listing_script(
    const ManagedCluster& cluster, std::span<const NodeId> node_ids,
    const std::function<std::string(NodeId)>& get_data_directory) {
  std::string script = fmt::format(
      R"sh({5}{6}has_other_data() {{ data={0}/$1; store=$(readlink -m -- "$2"/jobs.db); )sh"
      R"sh(if {7} && test ! -s "$store" && test -e "$2{2}"; then return 0; fi; )sh"
      R"sh(for marker in {1}/node-$1{2} "$2{2}"; do )sh"
      R"sh(test -s "$store" && test -e "$marker" || continue; )sh"
      R"sh(test -s "$marker" && cmp -s -- "$marker" "$2/{4}" || return 0; )sh"
      R"sh(if has_newer_source; then return 0; fi; done; )sh"
      R"sh(test -d $data || return 1; if test -x $data; then )sh"
      R"sh(grep -qs '^cluster {3} ' $data/identity $data/identity.copy || return 1; )sh"
      R"sh(elif stat -Lc '%h %.9W %.9Y' $data | grep -qx '2 \(.*\) \1'; then return 1; fi; )sh"
      R"sh(test -s "$store" || return 0; if has_stamp $data "$2"; then return 1; fi; )sh"
      R"sh(if test ! -x $data; then )sh"
      R"sh(if is_service_copy "$2"; then return 1; fi; )sh"
      R"sh(! grep -qsaw -e "[-]-data-dir.$data" /proc/[0-9]*/cmdline; return; fi; )sh"
      R"sh(test -e $data/jobs.db || test -L $data/jobs.db || return 1; )sh"
      R"sh(cmp -s $data/jobs.db "$store" || return 0; log=$(readlink -m $data/jobs.db)-wal; )sh"
      R"sh(test -s "$log" && ! cmp -s "$log" "$store-wal"; }})sh",
      kServiceStateDirectory, quote_for_shell(cluster.directory.string()), kJobMarkerSuffix,
      format_cluster_id(cluster.config.cluster_id), kJobMarkerCopyName, kStampFunctions,
      kOrderFunctions, cluster.settings.uses_ssh);
  // The script is one argument, which Linux limits to 128 KiB.
  std::map<std::string, std::vector<NodeId>> ids_by_directory;
  for (const NodeId node_id : node_ids) {
    const std::filesystem::path data_directory = get_data_directory(node_id);
    ids_by_directory[data_directory.parent_path()].push_back(node_id);
  }
  for (const auto& [directory, ids] : ids_by_directory) {
    script += fmt::format(
        R"(; for id in {}; do if has_other_data $id {}/node-$id; then printf '\n{}%s\n' $id; fi; done)",
        fmt::join(ids, " "), quote_for_shell(directory), kServicePrefix);
  }
  return script;
}

std::string format_service_stamp_script(const std::string& directory) {
  return fmt::format(
      "{0}test ! -d {1}/$id || has_stamp {1}/$id {2}/node-$id || "
      "(print_stamp {1}/$id >{2}/node-$id/service-stamp) || :; ",
      kStampFunctions, kServiceStateDirectory, quote_for_shell(directory));
}

void renew_service_stamp(NodeId node_id, const std::filesystem::path& data_directory) {
  const std::string directory = fmt::format("{}/{}", kServiceStateDirectory, node_id);
  struct stat status{};
  if (stat(directory.c_str(), &status) != 0 || access(directory.c_str(), X_OK) == 0) return;
  // The output of print_stamp for such a directory.
  const std::string stamp =
      fmt::format("{} {}.{:09}", status.st_size, status.st_mtim.tv_sec, status.st_mtim.tv_nsec);
  const std::filesystem::path path = data_directory / "service-stamp";
  std::ifstream file(path);
  std::string previous_stamp;
  std::getline(file, previous_stamp, '\0');
  if (previous_stamp != stamp + "\n") std::ofstream(path) << stamp << '\n';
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
