#pragma once

#include <cstdint>
#include <optional>
#include <string>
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
};

struct SearchOutcome {
  PuzzleResult result;
  std::optional<HardestStart> hardest_start;  // If requested and the puzzle is solvable.
  SearchStatistics statistics;
  std::optional<PuzzleAnalysis> analysis = std::nullopt;  // If requested.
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

  [[nodiscard]] bool is_behind(const SearchProgress& other) const {
    return positions_so_far != other.positions_so_far
               ? positions_so_far < other.positions_so_far
               : distance_histogram.size() < other.distance_histogram.size();
  }
};

}  // namespace neroli
