// A breadth-first search from the goals. A move changes the arrangement by a permutation that
// depends only on the edge, so one edge moves all frontier entries of a node within the L1 cache.
// Each node pulls from its neighbors, so no two threads write one row.

#include "search/bounds/pattern_table.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <utility>
#include <vector>

#include "search/bounds/construction_log.h"

namespace neroli {
namespace {

// Rows are scanned in groups of this many entries.
constexpr std::size_t kScanGroupSize = sizeof(std::uint64_t);

// Pads a row to whole groups, unless it is shorter than one.
std::size_t compute_row_size(std::size_t arrangement_count) {
  if (arrangement_count < kScanGroupSize) return arrangement_count;
  return (arrangement_count + kScanGroupSize - 1) / kScanGroupSize * kScanGroupSize;
}

struct BitList {
  std::array<ArrangementRank, kScanGroupSize> indices{};
  std::size_t count = 0;
};

// The set bits of each byte.
constexpr std::array<BitList, 256> kBitLists = [] {
  std::array<BitList, 256> lists;
  for (std::size_t byte = 0; byte < lists.size(); ++byte) {
    for (ArrangementRank bit = 0; bit < kScanGroupSize; ++bit) {
      if (((byte >> bit) & 1) != 0) lists[byte].indices[lists[byte].count++] = bit;
    }
  }
  return lists;
}();

// Gives `distance` to the entries of `row` that have none and whose element of `marks` is 1, and
// clears `marks`. Appends their ranks at `output`, followed by scratch, and returns their end.
ArrangementRank* accept_marks(std::span<std::uint8_t> row, std::uint8_t* marks,
                              std::uint8_t distance, ArrangementRank* output) {
  static_assert(std::endian::native == std::endian::little && kNoDistance == 255);
  if (row.size() < kScanGroupSize) {
    for (std::size_t rank = 0; rank < row.size(); ++rank) {
      if (std::exchange(marks[rank], 0) == 0 || row[rank] != kNoDistance) continue;
      row[rank] = distance;
      *output++ = static_cast<ArrangementRank>(rank);
    }
    return output;
  }
  for (std::size_t first = 0; first < row.size(); first += kScanGroupSize) {
    std::uint64_t distances = 0;
    std::uint64_t is_new = 0;
    std::memcpy(&distances, &row[first], kScanGroupSize);
    std::memcpy(&is_new, marks + first, kScanGroupSize);
    // Adding 1 to the low seven bits of a byte sets its top bit only if they are all set.
    is_new &= (((distances & 0x7F7F7F7F7F7F7F7F) + 0x0101010101010101) & distances) >> 7;
    distances ^= is_new * (kNoDistance ^ distance);
    std::memcpy(&row[first], &distances, kScanGroupSize);
    const BitList& bits = kBitLists[(is_new * 0x0102040810204080) >> 56];
    std::array ranks = bits.indices;
    for (ArrangementRank& rank : ranks) rank += static_cast<ArrangementRank>(first);
    std::ranges::copy(ranks, output);
    output += bits.count;
  }
  std::fill_n(marks, row.size(), 0);
  return output;
}

class PatternSearch {
 public:
  PatternSearch(const AbstractBoard& board, const Pattern& pattern, const PatternGraph& graph,
                const ArrangementRanker& ranker, std::span<std::uint8_t> distances)
      : board_(board),
        pattern_(pattern),
        graph_(graph),
        index_(*graph.index),
        ranker_(ranker),
        arrangements_(ranker.list_arrangements()),
        row_size_(compute_row_size(arrangements_.size())),
        distances_(distances),
        reorderings_(index_.ranker.get_piece_count() * index_.ranker.get_piece_count()),
        open_counts_(index_.first_nodes.back(), static_cast<std::uint16_t>(arrangements_.size())) {
    for (Frontier* frontier : {&frontier_, &next_frontier_}) {
      frontier->nodes.resize(open_counts_.size());
      frontier->ranks_by_part.resize(graph.parts.size());
    }
  }

  // Consists of logged steps. Returns false if it ends at kMaxDistance.
  bool search_all_depths(const ParallelContext& context) {
    run_logged_parts(context, index_.ranker.get_piece_count(),
                     [&](std::size_t piece_index) { compute_reorderings(piece_index); });
    run_logged_parts(context, graph_.parts.size(), [&](std::size_t part) { find_goals(part); });
    const auto complete_depth = [&](const ParallelContext& step_context) {
      step_context.throw_if_stopped();
      std::swap(frontier_, next_frontier_);
      return !std::ranges::all_of(frontier_.ranks_by_part,
                                  [](const auto& ranks) { return ranks.empty(); });
    };
    for (std::uint8_t depth = 1; run_logged_step(context, complete_depth); ++depth) {
      if (depth == kMaxDistance) return false;
      run_logged_parts(context, graph_.parts.size(),
                       [&](std::size_t part) { pull_moves(part, depth); });
    }
    return true;
  }

 private:
  // The entries of one depth.
  struct Frontier {
    std::vector<std::span<const ArrangementRank>> nodes;  // Views of ranks_by_part.
    std::vector<std::vector<ArrangementRank>> ranks_by_part;
  };

  // Computes how each arrangement changes if its piece `source` gets any other index.
  void compute_reorderings(std::size_t source) {
    const std::vector<std::size_t> kinds = pattern_.list_piece_kinds();
    std::size_t first = 0;
    auto section = pattern_.sections.begin();
    for (; first + section->count_pieces() <= source; ++section) first += section->count_pieces();
    Arrangement moved;
    for (std::size_t target = first; target < first + section->count_pieces(); ++target) {
      for (const Arrangement& arrangement : arrangements_) {
        moved = arrangement;
        moved.erase(moved.begin() + static_cast<std::ptrdiff_t>(source));
        moved.insert(moved.begin() + static_cast<std::ptrdiff_t>(target), arrangement[source]);
        reorderings_[(source * kinds.size()) + target].push_back(ranker_.rank_arrangement(moved));
      }
    }
  }

  // Calls mark_entries(node, marks) for each node of a part, which returns false if it has marked
  // none. The marked entries that have no distance get `distance`, and form the next frontier.
  void extend_frontier(std::size_t part_index, std::uint8_t distance, const auto& mark_entries) {
    const PatternGraph::Part& part = graph_.parts[part_index];
    const std::uint32_t first_node = index_.first_nodes[part.first_rank];
    const std::uint32_t end_node = index_.first_nodes[part.end_rank];
    std::vector<std::uint8_t> marks(row_size_);
    std::vector<ArrangementRank> new_ranks(row_size_ + kScanGroupSize);
    std::vector<ArrangementRank> ranks;
    std::vector<std::size_t> counts(end_node - first_node);
    for (std::uint32_t node = first_node; node < end_node; ++node) {
      if (open_counts_[node] == 0 || !mark_entries(node, marks.data())) continue;
      ArrangementRank* end = accept_marks(distances_.subspan(node * row_size_, row_size_),
                                          marks.data(), distance, new_ranks.data());
      ranks.insert(ranks.end(), new_ranks.data(), end);
      counts[node - first_node] = end - new_ranks.data();
      open_counts_[node] -= counts[node - first_node];
    }
    ranks.shrink_to_fit();
    std::span<const ArrangementRank> rest = next_frontier_.ranks_by_part[part_index] =
        std::move(ranks);
    for (std::uint32_t node = first_node; node < end_node; ++node) {
      next_frontier_.nodes[node] = rest.first(counts[node - first_node]);
      rest = rest.subspan(counts[node - first_node]);
    }
  }

  void find_goals(std::size_t part_index) {
    const PatternGraph::Part& part = graph_.parts[part_index];
    std::ranges::fill(distances_.first(index_.first_nodes[part.end_rank] * row_size_)
                          .subspan(index_.first_nodes[part.first_rank] * row_size_),
                      kNoDistance);
    PatternPlacement placement(board_, pattern_, index_.ranker);
    std::uint32_t rank = part.first_rank;
    extend_frontier(part_index, 0, [&](std::uint32_t node, std::uint8_t* marks) {
      while (index_.first_nodes[rank + 1] <= node) ++rank;
      placement.load_rank(rank);
      const auto is_in_region = [&](CellIndex cell) {
        return board_.puzzle.terrain[cell] == Terrain::kWall ||
               index_.find_node(rank, cell) == node;
      };
      bool has_marks = false;
      for (std::size_t goal = 0; goal < pattern_.goal_empty_cells.size(); ++goal) {
        if (!placement.can_meet_goal(goal) ||
            !std::ranges::all_of(pattern_.goal_empty_cells[goal], is_in_region))
          continue;
        has_marks = true;
        for (std::size_t index = 0; index < arrangements_.size(); ++index) {
          if (placement.can_meet_goal(goal, arrangements_[index])) marks[index] = 1;
        }
      }
      return has_marks;
    });
  }

  void pull_moves(std::size_t part_index, std::uint8_t distance) {
    const PatternGraph::Part& part = graph_.parts[part_index];
    const std::uint32_t first_node = index_.first_nodes[part.first_rank];
    const std::size_t piece_count = index_.ranker.get_piece_count();
    extend_frontier(part_index, distance, [&](std::uint32_t node, std::uint8_t* marks) {
      const std::size_t offset = node - first_node;
      std::size_t mark_count = 0;
      for (const PatternGraph::Edge edge :
           std::span(part.edges)
               .first(part.edge_ends[offset])
               .subspan(offset == 0 ? 0 : part.edge_ends[offset - 1])) {
        const std::span<const ArrangementRank> ranks = frontier_.nodes[edge.neighbor];
        const ArrangementRank* reordering =
            reorderings_[(edge.neighbor_piece_index * piece_count) + edge.piece_index].data();
#pragma GCC unroll 4
        for (const ArrangementRank rank : ranks) marks[reordering[rank]] = 1;
        mark_count += ranks.size();
      }
      return mark_count > 0;
    });
  }

  const AbstractBoard& board_;
  const Pattern& pattern_;
  const PatternGraph& graph_;
  const NodeIndex& index_;
  const ArrangementRanker& ranker_;
  std::vector<Arrangement> arrangements_;
  std::size_t row_size_;
  std::span<std::uint8_t> distances_;
  // By a moved piece's old index, then by its new one: the new rank of each arrangement.
  std::vector<std::vector<ArrangementRank>> reorderings_;
  std::vector<std::uint16_t> open_counts_;  // By node: its entries without a distance.
  Frontier frontier_;
  Frontier next_frontier_;
};

}  // namespace

PatternTable::PatternTable(const Pattern& pattern, const PatternGraph& graph)
    : index_(graph.index),
      arrangement_ranker_(pattern),
      row_size_(compute_row_size(arrangement_ranker_.get_arrangement_count())),
      distances_(index_->first_nodes.back() * row_size_) {}

std::shared_ptr<const PatternTable> PatternTable::build_table(const AbstractBoard& board,
                                                              const Pattern& pattern,
                                                              const PatternGraph& graph,
                                                              const ParallelContext& context) {
  return run_logged_steps(context, [&](const ParallelContext& steps) {
    const auto table = run_logged_step(steps, [&](const ParallelContext& /*step*/) {
      return std::make_shared<PatternTable>(PatternTable(pattern, graph));
    });
    const auto search = run_logged_step(steps, [&](const ParallelContext& /*step*/) {
      return std::make_shared<PatternSearch>(board, pattern, graph, table->arrangement_ranker_,
                                             table->distances_.get_bytes());
    });
    if (!search->search_all_depths(steps)) table->distances_.saturate_distances();
    return table;
  });
}

void PatternTable::find_entries(std::span<const BatchColumn<Slot>> slots,
                                const BatchColumn<CellIndex>& empty_cells, std::size_t row_count,
                                BatchColumn<const std::uint8_t*>& entries) const {
  BatchColumn<std::uint32_t> nodes;
  BatchColumn<ArrangementRank> arrangements;
  index_->ranker.rank_columns(slots, row_count, nodes);
  arrangement_ranker_.rank_columns(slots, row_count, arrangements);
  for (std::size_t row = 0; row < row_count; ++row)
    nodes[row] = index_->find_node(nodes[row], empty_cells[row]);
  for (std::size_t row = 0; row < row_count; ++row) {
    entries[row] = get_row(nodes[row]) + arrangements[row];
    __builtin_prefetch(entries[row], 0, 2);
  }
}

PatternCost estimate_pattern_cost(const AbstractBoard& board, const Pattern& pattern,
                                  const GraphSize& size) {
  const auto [placement_count, node_count, edge_count] = size;
  const std::uint64_t row_size =
      compute_row_size(static_cast<std::size_t>(count_arrangements(pattern)));
  const std::uint64_t piece_count = pattern.list_piece_kinds().size();
  const std::uint64_t region_byte_count = pattern.tracks_region ? board.rules.get_cell_count() : 0;
  const std::uint64_t reordering_count = piece_count * piece_count * row_size;
  // Two frontiers have at most all entries.
  const std::uint64_t entry_count = node_count * row_size;
  return {.node_count = node_count,
          .index_byte_count = placement_count * (sizeof(std::uint32_t) + region_byte_count),
          .table_byte_count = DistanceArray::estimate_bytes(entry_count),
          .temporary_byte_count = ((entry_count + reordering_count) * sizeof(ArrangementRank)) +
                                  (edge_count * sizeof(PatternGraph::Edge)) + (node_count * 40) +
                                  (row_size * 64),
          .graph_work = (placement_count * 4) + edge_count,
          .table_work = (edge_count * (row_size + 60) / 50) + reordering_count};
}

}  // namespace neroli
