#pragma once

#include <array>
#include <boost/unordered/unordered_flat_map.hpp>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <span>
#include <string_view>
#include <utility>
#include <vector>

#include "search/matrices/item_board.h"

namespace neroli {

// A larger graph would take seconds on every node. Any lower limit is due to the memory.
inline constexpr std::size_t kMaxWordGraphNodeCount = 3'000'000;

// The two parts of a word around a node.
enum Side : std::uint8_t { kPrefixSide, kSuffixSide };
inline constexpr std::array kSides{kPrefixSide, kSuffixSide};
constexpr Side get_other_side(Side side) { return side == kPrefixSide ? kSuffixSide : kPrefixSide; }

// A value for the even paths and one for the odd paths. A path has the parity of its edges' sum.
using ByParity = std::array<std::uint32_t, 2>;

// An upper estimate of the memory of a graph, also during its construction.
inline constexpr std::size_t kGraphBytesPerNode = 220;

// All legal words of an ItemBoard, as the paths of a layered graph. A node is what a prefix leaves
// to its suffix, and its level is the length of that prefix. The paths on one side of a node are
// ranked by parity, with the item next to the node most significant. Immutable.
class WordGraph {
 public:
  using NodeIndex = std::uint32_t;

  struct Edge {
    ByParity first_ranks{};  // Of the paths through this edge.
    NodeIndex node = 0;
    ItemIndex item = 0;
    std::uint8_t parity = 0;
  };

  // What the suffixes of a node have in common.
  struct Suffix {
    ItemCounts counts = 0;
    CellSet cells = 0;

    auto operator<=>(const Suffix&) const = default;
  };

  struct alignas(32) Node {
    // By side. They wrap around only far from any level whose matrices fit in memory.
    std::array<ByParity, 2> path_counts{};
    std::array<std::uint32_t, 2> first_edges{};
    std::array<std::uint16_t, 2> edge_counts{};
    std::uint32_t level = 0;

    [[nodiscard]] std::uint32_t count_paths(Side side) const {
      return path_counts[side][0] + path_counts[side][1];
    }
  };

  // The end of a partial path, and the ranks that its completions start at.
  struct Cursor {
    NodeIndex node = 0;
    std::uint32_t parity = 0;
    ByParity first_ranks{};  // By the parity of the rest of the path.

    [[nodiscard]] Cursor follow_edge(const Edge& edge) const {
      const std::uint32_t even = edge.parity;
      return {edge.node,
              parity ^ even,
              {first_ranks[even] + edge.first_ranks[even],
               first_ranks[even ^ 1] + edge.first_ranks[even ^ 1]}};
    }
  };

  struct Level {
    NodeIndex first_node = 0;
    std::uint32_t node_count = 0;
    std::array<double, 2> path_counts{};      // By side: the sum over the nodes.
    std::array<double, 2> max_path_counts{};  // By side: the maximum.

    [[nodiscard]] double count_lines() const { return path_counts[0] + path_counts[1]; }
  };

  // Receives the number of visited nodes at intervals, and may throw to end the construction.
  using ProgressHandler = std::function<void(std::size_t node_count)>;

  // Throws RepresentationError if the construction visits more than `max_node_count` nodes.
  WordGraph(const ItemBoard& board, std::size_t max_node_count,
            const ProgressHandler& report_progress = {});

  [[nodiscard]] const std::vector<Level>& get_levels() const { return levels_; }
  // Returns the number of legal positions, reachable or not.
  [[nodiscard]] double count_words() const { return levels_.back().path_counts[kPrefixSide]; }

  [[nodiscard]] std::size_t count_nodes() const { return nodes_.size(); }
  [[nodiscard]] std::size_t count_visited_nodes() const { return visited_node_count_; }
  // Node 0 is the empty prefix.
  [[nodiscard]] const Node& get_node(NodeIndex node) const { return nodes_[node]; }
  [[nodiscard]] Suffix get_suffix(NodeIndex node) const { return unpack_suffix(suffixes_[node]); }
  // Precondition: some word has such a suffix.
  [[nodiscard]] NodeIndex find_node(const Suffix& suffix) const {
    return node_indices_.at(pack_suffix(suffix));
  }

  // The edge whose item is nearest to the node is first.
  [[nodiscard]] std::span<const Edge> list_edges(NodeIndex node, Side side) const {
    return {edges_[side].data() + nodes_[node].first_edges[side], nodes_[node].edge_counts[side]};
  }
  // Precondition: the node has such an edge.
  [[nodiscard]] Cursor follow_item(const Cursor& cursor, Side side, ItemIndex item) const {
    const Edge* edge = list_edges(cursor.node, side).data();
    while (edge->item != item) ++edge;
    return cursor.follow_edge(*edge);
  }
  // Appends the items of a path to `word`. Precondition: the node has a path of that rank.
  void append_path(NodeIndex node, Side side, std::uint32_t parity, std::uint32_t rank,
                   Word& word) const;

 private:
  // A Suffix without padding.
  using PackedSuffix = std::array<std::uint64_t, 3>;
  struct SuffixHash {
    std::size_t operator()(const PackedSuffix& words) const {
      return (words[0] * 0x9E3779B97F4A7C15) + words[1] + (words[2] * 0xC2B2AE3D27D4EB4F);
    }
  };
  using NodeMap = boost::unordered_flat_map<PackedSuffix, NodeIndex, SuffixHash>;
  struct Link {
    std::array<NodeIndex, 2> nodes;  // By the side of the item that they are on.
    ItemIndex item;
  };

  static PackedSuffix pack_suffix(const Suffix& suffix) {
    return {suffix.counts, static_cast<std::uint64_t>(suffix.cells),
            static_cast<std::uint64_t>(suffix.cells >> 64)};
  }
  static Suffix unpack_suffix(const PackedSuffix& words) {
    return {words[0], words[1] | (CellSet{words[2]} << 64)};
  }

  std::vector<Link> enumerate_prefixes(const ItemBoard& board, std::size_t max_node_count,
                                       const ProgressHandler& report_progress);
  void add_edges(const ItemBoard& board, const std::vector<Link>& links, Side side);
  void rank_paths(Side side);

  std::vector<Node> nodes_;             // Ascending by level.
  std::vector<PackedSuffix> suffixes_;  // By node.
  std::array<std::vector<Edge>, 2> edges_;
  std::vector<Level> levels_;
  NodeMap node_indices_;
  std::size_t visited_node_count_ = 0;  // By the construction.
};

}  // namespace neroli
