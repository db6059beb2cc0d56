#include "runtime/roster.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "runtime/grid.h"

namespace neroli {

Roster::Roster(ConfigurationPointer configuration, std::vector<Worker> workers)
    : configuration_(std::move(configuration)),
      node_count_(configuration_->get_nodes().size()),
      workers_(std::move(workers)) {
  for (std::size_t index = 0; index < workers_.size(); ++index) {
    if (workers_[index].address.empty()) continue;
    worker_positions_[workers_[index].id] = node_count_ + index;
  }
}

std::optional<NodeId> Roster::find_position(NodeId id) const {
  if (const std::optional<NodeId> position = configuration_->find_position(id)) return position;
  const auto found = worker_positions_.find(id);
  return found == worker_positions_.end() ? std::nullopt : std::optional(found->second);
}

const Worker* Roster::find_worker(NodeId id) const {
  const auto found = worker_positions_.find(id);
  return found == worker_positions_.end() ? nullptr : &workers_[found->second - node_count_];
}

std::vector<NodeId> Roster::convert_to_ids(const std::vector<NodeId>& positions) const {
  std::vector<NodeId> ids;
  for (const NodeId position : positions) {
    if (position < node_count_) {
      ids.push_back(configuration_->get_node_ids()[position]);
    } else if (const Worker& worker = workers_[position - node_count_]; !worker.address.empty()) {
      ids.push_back(worker.id);
    }
  }
  return ids;
}

std::vector<NodeId> Roster::list_ids() const {
  std::vector<NodeId> positions(get_size());
  std::iota(positions.begin(), positions.end(), NodeId{0});
  return convert_to_ids(positions);
}

std::vector<NodeId> Roster::list_neighbors(NodeId id) const {
  const std::optional<NodeId> position = find_position(id);
  if (!position) return {};
  std::vector<NodeId> positions;
  std::ranges::set_union(
      list_grid_neighbors(*position, get_size()),
      *position < node_count_ ? list_grid_neighbors(*position, node_count_) : std::vector<NodeId>{},
      std::back_inserter(positions));
  return convert_to_ids(positions);
}

std::vector<NodeId> Roster::list_relays(NodeId first_id, NodeId second_id) const {
  const std::optional<NodeId> first = find_position(first_id);
  const std::optional<NodeId> second = find_position(second_id);
  if (!first || !second) return {};
  const bool has_worker = std::max(*first, *second) >= node_count_;
  return convert_to_ids(
      list_common_neighbors(*first, *second, has_worker ? get_size() : node_count_));
}

std::vector<NodeId> list_node_neighbors(const Configuration& configuration, NodeId id) {
  const std::optional<NodeId> position = configuration.find_position(id);
  if (!position) return {};
  const std::vector<NodeId>& node_ids = configuration.get_node_ids();
  std::vector<NodeId> neighbors = list_grid_neighbors(*position, node_ids.size());
  for (NodeId& neighbor : neighbors) neighbor = node_ids[neighbor];
  return neighbors;
}

std::string get_machine_name(const Environment& environment, NodeId id) {
  if (const ConfiguredNode* node = environment.configuration->find_node(id)) return node->machine;
  const Worker* const worker = environment.roster->find_worker(id);
  return worker == nullptr ? "" : worker->address.substr(0, worker->address.rfind(':'));
}

}  // namespace neroli
