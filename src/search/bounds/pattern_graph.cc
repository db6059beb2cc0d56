#include "search/bounds/pattern_graph.h"

#include <algorithm>
#include <numeric>
#include <utility>

namespace neroli {
namespace {

constexpr std::uint8_t kUnlabeled = 255;

// Appends the edges of one node of the loaded placement.
void append_edges(const AbstractBoard& board, const NodeIndex& index,
                  const PatternPlacement& placement, std::span<const PatternPlacement::Move> moves,
                  std::uint32_t rank, std::uint32_t node, std::vector<PatternGraph::Edge>& edges) {
  for (const PatternPlacement::Move& move : moves) {
    CellIndex vacated_cell = 0;
    if (index.region_stride > 0) {
      // A step that enters only one cell is that of a straight piece without gaps, along its axis.
      const std::vector<int>& offsets =
          board.get_cell_offsets(placement.get_kind_index(move.piece_index));
      const CellIndex origin = placement.get_anchor(move.piece_index);
      const auto is_entered = [&](int offset) {
        return !placement.is_covered(move.destination + offset);
      };
      if (std::ranges::count_if(offsets, is_entered) != 1) continue;
      const bool is_forward = move.destination > origin;
      const CellIndex entered_cell = move.destination + (is_forward ? offsets.back() : 0);
      if (index.find_node(rank, entered_cell) != node) continue;
      vacated_cell = origin + (is_forward ? 0 : offsets.back());
    }
    edges.push_back({index.find_node(move.rank, vacated_cell),
                     static_cast<std::uint8_t>(move.piece_index),
                     static_cast<std::uint8_t>(move.new_piece_index)});
  }
}

}  // namespace

PatternPlacement::PatternPlacement(const AbstractBoard& board, const Pattern& pattern,
                                   const PlacementRanker& ranker)
    : board_(board),
      pattern_(pattern),
      ranker_(ranker),
      piece_kinds_(pattern.list_piece_kinds()),
      finder_(board),
      slots_(piece_kinds_.size()),
      is_covered_(board.rules.get_cell_count()) {}

bool PatternPlacement::load_rank(std::uint32_t rank) {
  ranker_.unrank_placement(rank, slots_);
  std::ranges::fill(is_covered_, 0);
  for (std::size_t index = 0; index < slots_.size(); ++index) {
    for (const int offset : board_.get_cell_offsets(piece_kinds_[index])) {
      if (std::exchange(is_covered_[get_anchor(index) + offset], 1) != 0) return false;
    }
  }
  return true;
}

bool PatternPlacement::can_meet_goal(std::size_t goal_index,
                                     std::span<const std::uint8_t> labels) const {
  std::size_t first_index = 0;
  for (const PatternSection& section : pattern_.sections) {
    const std::size_t end_index = first_index + section.count_pieces();
    for (std::size_t label = 0; label < section.classes.size(); ++label) {
      for (const auto& anchors : section.classes[label].goal_anchors[goal_index]) {
        bool is_met = false;
        for (std::size_t index = first_index; index < end_index; ++index) {
          is_met |= (labels.empty() || labels[index] == label) &&
                    std::ranges::find(anchors, get_anchor(index)) != anchors.end();
        }
        if (!is_met) return false;
      }
    }
    first_index = end_index;
  }
  return std::ranges::none_of(pattern_.goal_empty_cells[goal_index],
                              [&](CellIndex cell) { return is_covered(cell); });
}

std::size_t PatternPlacement::label_regions(std::span<std::uint8_t> regions) {
  std::ranges::fill(regions, kUnlabeled);
  std::size_t region_count = 0;
  const auto visit_cell = [&](CellIndex cell) {
    if (is_covered(cell) || regions[cell] != kUnlabeled) return;
    regions[cell] = static_cast<std::uint8_t>(region_count);
    queue_.push_back(cell);
  };
  for (const CellIndex first_cell : board_.floor_cells) {
    visit_cell(first_cell);
    if (queue_.empty()) continue;
    while (!queue_.empty()) {
      const CellIndex cell = queue_.back();
      queue_.pop_back();
      for (const CellIndex neighbor : board_.neighbors[cell]) visit_cell(neighbor);
    }
    ++region_count;
  }
  return region_count;
}

std::span<const PatternPlacement::Move> PatternPlacement::list_moves(std::size_t first_index,
                                                                     std::size_t end_index) {
  moves_.clear();
  for (std::size_t index = first_index; index < std::min(end_index, slots_.size()); ++index) {
    const std::size_t kind_index = piece_kinds_[index];
    const CellIndex origin = get_anchor(index);
    board_.fill_cells(kind_index, origin, 0, is_covered_);
    for (const Slot slot : finder_.find_destinations(kind_index, origin, is_covered_)) {
      moved_slots_ = slots_;
      const std::size_t new_index = ranker_.move_piece(moved_slots_, index, slot);
      moves_.push_back({index, new_index, board_.kinds[kind_index].anchors[slot],
                        ranker_.rank_placement(moved_slots_)});
    }
    board_.fill_cells(kind_index, origin, 1, is_covered_);
  }
  return moves_;
}

GraphSize estimate_graph_size(const AbstractBoard& board, const Pattern& pattern) {
  const PlacementRanker ranker(pattern.list_sections(board));
  PatternPlacement placement(board, pattern, ranker);
  std::vector<std::uint8_t> regions(board.rules.get_cell_count());
  const RankSample sample(ranker.get_placement_count());
  std::uint64_t node_count = 0;
  std::uint64_t edge_count = 0;
  for (const std::uint32_t rank : sample.get_ranks()) {
    if (!placement.load_rank(rank)) continue;
    node_count += pattern.tracks_region ? placement.label_regions(regions) : 1;
    edge_count += placement.list_moves().size();
  }
  return {ranker.get_placement_count(), sample.extrapolate_count(node_count),
          sample.extrapolate_count(edge_count)};
}

PatternGraph build_pattern_graph(const AbstractBoard& board, const Pattern& pattern,
                                 const ParallelContext& context) {
  const auto index = std::make_shared<NodeIndex>(
      NodeIndex{PlacementRanker(pattern.list_sections(board)), {}, 0, {}});
  const std::uint32_t placement_count = index->ranker.get_placement_count();
  const std::size_t stride = pattern.tracks_region ? board.rules.get_cell_count() : 0;
  index->first_nodes.resize(placement_count + 1);
  index->region_stride = stride;
  index->regions.resize(placement_count * stride);

  PatternGraph graph{index, {}};
  const std::uint32_t part_size = std::clamp(placement_count / 256, 128U, 4096U);
  for (std::uint32_t rank = 0; rank < placement_count; rank += part_size)
    graph.parts.push_back({rank, std::min(rank + part_size, placement_count), {}, {}});

  context.run_parts(graph.parts.size(), [&](std::size_t part_index) {
    const PatternGraph::Part& part = graph.parts[part_index];
    PatternPlacement placement(board, pattern, index->ranker);
    for (std::uint32_t rank = part.first_rank; rank < part.end_rank; ++rank) {
      if (!placement.load_rank(rank)) continue;
      index->first_nodes[rank + 1] =
          stride == 0 ? 1 : placement.label_regions({&index->regions[rank * stride], stride});
    }
  });
  std::partial_sum(index->first_nodes.begin(), index->first_nodes.end(),
                   index->first_nodes.begin());

  context.run_parts(graph.parts.size(), [&](std::size_t part_index) {
    PatternGraph::Part& part = graph.parts[part_index];
    PatternPlacement placement(board, pattern, index->ranker);
    for (std::uint32_t rank = part.first_rank; rank < part.end_rank; ++rank) {
      if (!placement.load_rank(rank)) continue;
      const std::span<const PatternPlacement::Move> moves = placement.list_moves();
      for (auto node = index->first_nodes[rank]; node < index->first_nodes[rank + 1]; ++node) {
        append_edges(board, *index, placement, moves, rank, node, part.edges);
        part.edge_ends.push_back(static_cast<std::uint32_t>(part.edges.size()));
      }
    }
    part.edges.shrink_to_fit();
    part.edge_ends.shrink_to_fit();
  });
  return graph;
}

}  // namespace neroli
