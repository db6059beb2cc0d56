#include "runtime/gather/gather_routes.h"

#include <algorithm>
#include <iterator>
#include <map>
#include <span>

#include "runtime/grid.h"

namespace neroli {
namespace {

// A node sends and receives about 2 * kFanOut messages per grid axis, whatever the cluster size.
constexpr std::size_t kFanOut = 5;
constexpr std::size_t kMaxDirectCount = 8;

// Splits `elements` into kFanOut chunks, or into single elements if there are few.
template <typename Element>
std::vector<std::span<const Element>> split_into_chunks(const std::vector<Element>& elements) {
  const std::size_t size = elements.size();
  const std::size_t chunk_count = size <= kMaxDirectCount ? size : kFanOut;
  std::vector<std::span<const Element>> chunks;
  for (std::size_t index = 0; index < chunk_count; ++index) {
    const std::size_t begin = index * size / chunk_count;
    chunks.push_back(std::span(elements).subspan(begin, (index + 1) * size / chunk_count - begin));
  }
  return chunks;
}

class RoutePlanner {
 public:
  RoutePlanner(const RoutingContext& context, const Configuration& configuration)
      : context_(context),
        configuration_(configuration),
        node_ids_(configuration.get_node_ids()),
        column_count_(get_grid_column_count(node_ids_.size())),
        position_(configuration.find_position(context.node_id).value_or(context.node_id)) {}

  std::vector<GatherRoute> plan(const std::vector<NodeId>& targets) && {
    std::vector<NodeId> nodes;
    std::vector<NodeId> workers;
    for (const NodeId target : targets)
      (configuration_.contains(target) ? nodes : workers).push_back(target);
    add_member_routes(workers);
    if (column_count_ == node_ids_.size() || !configuration_.contains(context_.node_id)) {
      add_member_routes(nodes);
      return std::move(routes_);
    }
    // The key is the position where this node's row meets the column. The last row can lack it.
    const auto row_start = static_cast<NodeId>(position_ / column_count_ * column_count_);
    for (const NodeId target : nodes) {
      const std::size_t column = configuration_.find_position(target).value() % column_count_;
      columns_[static_cast<NodeId>(row_start + column)].push_back(target);
    }
    std::vector<NodeId> junctions;
    std::vector<NodeId> missing_junctions;
    for (const auto& [junction, members] : columns_) {
      if (junction == position_) continue;
      (junction < node_ids_.size() ? junctions : missing_junctions).push_back(junction);
    }
    for (const auto chunk : split_into_chunks(junctions)) {
      std::vector<NodeId> candidates;
      for (const NodeId junction : chunk) candidates.push_back(node_ids_[junction]);
      add_row_routes(find_relay(candidates), chunk);
    }
    if (!missing_junctions.empty()) add_row_routes(find_full_row_relay(), missing_junctions);
    add_member_routes(columns_[position_]);
    return std::move(routes_);
  }

 private:
  // The first candidate depends on this node's row and column, so that all nodes share the
  // relaying. Among workers it does not, so that a gather reuses the heartbeats' connections.
  [[nodiscard]] std::optional<NodeId> find_relay(std::span<const NodeId> candidates) const {
    const std::size_t offset = configuration_.contains(candidates.front())
                                   ? position_ / column_count_ + position_ % column_count_
                                   : 0;
    for (std::size_t index = 0; index < candidates.size(); ++index) {
      const NodeId candidate = candidates[(offset + index) % candidates.size()];
      if (context_.can_relay(candidate)) return candidate;
    }
    return std::nullopt;
  }

  [[nodiscard]] std::optional<NodeId> find_full_row_relay() const {
    for (std::size_t position = position_; position >= column_count_;) {
      position -= column_count_;
      if (context_.can_relay(node_ids_[position])) return node_ids_[position];
    }
    return std::nullopt;
  }

  // Reaches `members` through some of the members themselves.
  void add_member_routes(const std::vector<NodeId>& members) {
    for (const auto chunk : split_into_chunks(members)) {
      if (const auto relay = find_relay(chunk)) {
        routes_.push_back({*relay, {chunk.begin(), chunk.end()}});
      } else {
        for (const NodeId member : chunk) routes_.push_back({member, {member}});
      }
    }
  }

  // Reaches the columns of `junctions` through `relay`, or else over links outside the grid.
  void add_row_routes(std::optional<NodeId> relay, std::span<const NodeId> junctions) {
    if (relay) {
      GatherRoute route{*relay, {}};
      for (const NodeId junction : junctions) {
        std::ranges::copy(columns_[junction], std::back_inserter(route.targets));
      }
      routes_.push_back(std::move(route));
      return;
    }
    for (const NodeId junction : junctions) {
      const std::vector<NodeId>& members = columns_[junction];
      const auto member_relay = find_relay(members);
      if (member_relay && context_.is_urgent) {
        add_member_routes(members);
      } else {
        routes_.push_back(
            {member_relay.value_or(members[context_.rotation % members.size()]), members});
      }
    }
  }

  const RoutingContext& context_;
  const Configuration& configuration_;
  const std::vector<NodeId>& node_ids_;
  std::size_t column_count_;
  NodeId position_;  // Of this node; the ID of a worker.
  std::map<NodeId, std::vector<NodeId>> columns_;
  std::vector<GatherRoute> routes_;
};

}  // namespace

std::vector<GatherRoute> plan_routes(const RoutingContext& context,
                                     const Configuration& configuration,
                                     const std::vector<NodeId>& targets) {
  return RoutePlanner(context, configuration).plan(targets);
}

std::optional<NodeId> choose_detour(const RoutingContext& context, const Roster& roster,
                                    NodeId target) {
  std::vector<NodeId> candidates = roster.list_relays(context.node_id, target);
  std::erase_if(candidates, [&](NodeId node) { return !context.can_relay(node); });
  if (candidates.empty()) return std::nullopt;
  return candidates[context.rotation % candidates.size()];
}

}  // namespace neroli
