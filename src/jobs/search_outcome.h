#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <string>
#include <tuple>
#include <vector>

#include "jobs/job_options.h"
#include "puzzle/result.h"
#include "runtime/environment.h"

namespace neroli {

// How one depth spent its time. Durations are means over the nodes that took part.
struct DepthTiming {
  std::uint64_t depth = 0;
  std::uint32_t node_count = 0;
  double elapsed_seconds = 0;
  double search_seconds = 0;
  double checkpoint_seconds = 0;
  double exchange_seconds = 0;  // From the slowest node's last expansion to the end of the depth.
  double waiting_seconds = 0;   // For the slowest node.
  NodeId slowest_node_id = 0;
  std::uint64_t bytes_sent = 0;
  double lookahead_seconds = 0;  // Search for this depth that overlapped the previous one.
};

struct SearchStatistics {
  RepresentationKind representation = RepresentationKind::kPositions;  // Of the last depth.
  std::uint64_t positions_expanded = 0;
  std::uint64_t records_expanded = 0;
  std::uint64_t successors_generated = 0;
  std::uint64_t successors_sent = 0;
  std::uint64_t messages_sent = 0;
  std::uint64_t bytes_sent = 0;
  std::uint64_t checkpoint_bytes_sent = 0;  // Part of bytes_sent.
  std::uint64_t spilled_bytes = 0;
  std::uint64_t recoveries = 0;
  std::uint64_t peak_node_memory_bytes = 0;
  double load_imbalance = 1;          // Busiest node's positions over the mean, weighted by work.
  std::vector<DepthTiming> timeline;  // Only depths that ran on several nodes; at most 1,000.
  // The one that has proven the solution, or kAuto if the record does not name it.
  SearchMethod method = SearchMethod::kExhaustive;
};

struct SearchOutcome {
  PuzzleResult result;
  std::optional<HardestStart> hardest_start;  // If requested and the puzzle is solvable.
  SearchStatistics statistics;
  std::optional<PuzzleAnalysis> analysis = std::nullopt;  // If requested.
};

// Of all machines of a search together.
struct StorageSize {
  double memory_bytes = 0;
  double disk_bytes = 0;
};

struct SearchProgress {
  std::vector<std::uint64_t> depth_histogram;  // Unfinished.
  std::uint64_t positions_so_far = 0;
  std::uint32_t node_count = 0;
  std::string waiting_reason;  // Not empty while the search cannot proceed: the job is `queued`.
  // Unfinished. Not empty once the search for the hardest start has begun.
  std::vector<std::uint64_t> distance_histogram = {};
  double elapsed_seconds = 0;  // Excludes the time for which the job has waited.
  std::optional<double> estimated_positions = std::nullopt;
  std::optional<double> estimated_remaining_seconds = std::nullopt;
  double idle_seconds = 0;  // For which none of its tasks has run on this node.
  std::optional<std::uint64_t> lower_bound = std::nullopt;  // No solution has fewer moves.
  std::optional<std::vector<Move>> best_known_solution = std::nullopt;  // It need not be optimal.
  bool is_bounded = false;         // The histogram does not grow now. Only the driver knows this.
  std::uint64_t output_bytes = 0;  // That all steps have written. Likewise.
  StorageSize capacity = {};       // Likewise.
  std::optional<StorageSize> estimated_peak = std::nullopt;
  std::string capacity_warning = {};
  std::optional<std::uint64_t> replayed_depth = std::nullopt;  // While a recovery repeats one.

  // Keeps what a search that has started again knew before. Its own counts win once it has any.
  void add_earlier_progress(const SearchProgress& earlier) {
    if (depth_histogram.size() <= 1 && positions_so_far < earlier.positions_so_far) {
      depth_histogram = earlier.depth_histogram;
      distance_histogram = earlier.distance_histogram;
      positions_so_far = earlier.positions_so_far;
    }
    lower_bound = std::max(lower_bound, earlier.lower_bound);
    if (!best_known_solution) best_known_solution = earlier.best_known_solution;
  }

  [[nodiscard]] bool is_behind(const SearchProgress& other) const {
    return std::tuple(positions_so_far, distance_histogram.size(), lower_bound) <
           std::tuple(other.positions_so_far, other.distance_histogram.size(), other.lower_bound);
  }
};

}  // namespace neroli
