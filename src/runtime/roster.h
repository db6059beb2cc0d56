#pragma once

#include <cstddef>
#include <optional>
#include <string>
#include <unordered_map>
#include <vector>

#include "runtime/configuration.h"

namespace neroli {

inline constexpr std::size_t kMaxWorkerCount = 4096;

// A process that only searches.
struct Worker {
  NodeId id = 0;        // Above every node's ID, and new at each start.
  std::string address;  // "host:port". Empty at a vacant position of a Roster.
  // Random, and kept in its data directory. Empty if the address identifies its disk.
  std::string directory_id{};
  bool operator==(const Worker&) const = default;
};

// Gives each machine a position in one grid: first the nodes, by ID, then the workers. Two
// machines can have different rosters, and only speed depends on their agreement.
class Roster {
 public:
  explicit Roster(ConfigurationPointer configuration, std::vector<Worker> workers = {});

  [[nodiscard]] const Configuration& get_configuration() const { return *configuration_; }
  // Returns the number of positions, vacant ones included.
  [[nodiscard]] std::size_t get_size() const { return node_count_ + workers_.size(); }
  // Element i has the position node_count + i.
  [[nodiscard]] const std::vector<Worker>& get_workers() const { return workers_; }

  [[nodiscard]] std::optional<NodeId> find_position(NodeId id) const;
  // Returns nullptr unless `id` is a listed worker.
  [[nodiscard]] const Worker* find_worker(NodeId id) const;
  // Returns the IDs at those of `positions` that are not vacant.
  [[nodiscard]] std::vector<NodeId> convert_to_ids(const std::vector<NodeId>& positions) const;
  // Returns all IDs, by position.
  [[nodiscard]] std::vector<NodeId> list_ids() const;

  // The nodes also form a grid of their own, so that they never depend on a worker. These return
  // the neighbors in both grids, and relays that are nodes if both ends are.
  [[nodiscard]] std::vector<NodeId> list_neighbors(NodeId id) const;
  [[nodiscard]] std::vector<NodeId> list_relays(NodeId first_id, NodeId second_id) const;

 private:
  ConfigurationPointer configuration_;
  std::size_t node_count_;
  std::vector<Worker> workers_;
  std::unordered_map<NodeId, NodeId> worker_positions_;
};

// Returns the neighbors of node `id` in the grid of the nodes alone, or none if it is not a node.
std::vector<NodeId> list_node_neighbors(const Configuration& configuration, NodeId id);

// Returns the failure domain of a node or a worker; that of a worker is the host of its address.
std::string get_machine_name(const Environment& environment, NodeId id);

}  // namespace neroli
