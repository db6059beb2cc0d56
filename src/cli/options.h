#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <string>
#include <vector>

#include <map>
#include <set>
#include "cli/job_table.h"
#include "cli/node_resources.h"
#include "puzzle/formats/puzzle_file.h"
#include "render/booklet_options.h"

namespace neroli::cli {

// The options of `neroli cluster`.
struct ClusterOptions {
  std::string directory;
  std::size_t local_node_count = 0;
  std::string hosts_file;
  std::uint16_t base_port = 0;  // 0: the default.
  std::string ssh_config_file;
  std::string remote_directory;
  std::filesystem::path data_parent_directory;  // If not empty, node I has the data_dir PATH/I.
  std::vector<NodeId> node_ids;                 // Empty: all nodes.
  std::size_t restart_batch_size = 1;
  std::set<std::string> rotated_credentials;
  std::string token_name;
  std::string token_role;  // Empty if it is not given.
  bool reuses_token_name = false;
  bool skips_launch = false;  // Another program starts the nodes that a resize adds.
  // The nodes run on this machine, and the command does not wait for the rest of the cluster.
  bool is_this_host = false;
};

// The options of `neroli generate`.
struct GenerateOptions {
  std::string pieces_path;
  std::vector<std::string> excluded_paths;
  std::vector<std::uint64_t> move_counts;
  std::size_t min_wall_count = 0;
  std::size_t max_wall_count = 0;
  std::size_t max_car_count = kMaxPieceCount;
  std::size_t max_truck_count = kMaxPieceCount;
  std::size_t puzzle_count = 0;  // 0: the default.
  std::uint64_t min_moves = 0;   // 0: the default.
  std::uint64_t max_moves = 0;   // 0: the default.
  std::uint64_t seed = 0;
  std::optional<std::chrono::seconds> duration;
};

// The parsed command line; docs/cli.md describes each option. A command reads only its own.
struct Options {
  std::vector<std::string> paths;
  std::string path;
  std::string result_path;
  std::string output_path;
  std::filesystem::path booklet_path;
  BookletOptions booklet;
  bool draws_start_only = false;
  ReadOptions read_options;
  GenerateOptions generate;
  std::optional<std::uint32_t> max_hint_distance;
  OutputFormat output_format = OutputFormat::kText;

  std::string config_file;
  double retry_timeout_seconds = 10;
  std::string job_id;
  std::string idempotency_key;
  std::string tag;
  std::vector<std::string> job_ids;
  std::map<std::string, std::string> job_filter;  // Parameters of GET /v1/jobs.
  std::uint64_t max_positions = 0;
  std::string representation = "auto";
  std::string method = "auto";
  bool finds_hardest_start = false;
  bool analyzes = false;
  bool is_strict = false;
  bool is_solution_only = false;
  double max_search_seconds = 0;
  std::string priority = "normal";
  bool forces_search = false;
  bool waits = false;
  bool forgets_absent_machines = false;
  std::size_t job_limit = 100;

  std::size_t node_count = 1;
  NodeResources resources;
  NodeId node_id = 0;
  std::optional<NetworkAddress> worker_address;
  std::optional<NetworkAddress> bind_address;
  std::string data_directory;
  std::string log_level = "info";
  ClusterOptions cluster;
};

}  // namespace neroli::cli
