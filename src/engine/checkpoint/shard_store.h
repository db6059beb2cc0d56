#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "engine/checkpoint/shard_transfer.h"

namespace neroli {

// The shards that a node holds: its own, and replicas of other members'. A shard can be read as
// soon as it is added. Losing one costs time, never a result, so no error leaves this class.
class ShardStore {
 public:
  using ShardList = std::vector<std::shared_ptr<const Shard>>;

  // Starts to read the footers of the files that an earlier process left.
  ShardStore(Environment& environment, const NodeResources& node);

  // Runs `callback` once those footers are read, which can be before this call returns.
  void wait_until_ready(std::function<void()> callback);

  // Adds `shard`, and writes it to this node's disk and to `replica_id`. A small retained depth
  // without a replica stays in memory until the job's next write, so small jobs create no file.
  // Also copies the job's retained depths that still lack a replica to `replica_id`.
  void save_shard(Shard shard, std::optional<NodeId> replica_id,
                  const std::shared_ptr<JobCounters>& counters);
  // Runs `completion` when `destination` has the shard or the copy has failed.
  void copy_shard(std::shared_ptr<const Shard> shard, NodeId destination,
                  std::shared_ptr<JobCounters> counters,
                  std::function<void(TransferOutcome)> completion);
  [[nodiscard]] std::size_t count_pending_saves(const std::string& job_id) const;

  [[nodiscard]] std::vector<std::string> list_job_ids() const;
  [[nodiscard]] ShardList list_shards(const std::string& job_id) const;
  // Returns nullptr if this node does not hold the shard.
  [[nodiscard]] std::shared_ptr<const Shard> find_shard(const std::string& job_id,
                                                        std::uint64_t set_id,
                                                        std::uint32_t index) const;

  void remove_shard(const Shard& shard);
  void remove_job(const std::string& job_id);
  void remove_deferred_shards(const std::string& job_id);
  // Removes the files of ended jobs that a failed listing or removal has left behind.
  void remove_orphaned_files(std::function<bool(const std::string& job_id)> is_ended);

  ShardTransfers& get_transfers() { return transfers_; }

 private:
  using ShardKey = std::pair<std::uint64_t, std::uint32_t>;  // Set ID and index.
  struct JobShards {
    std::map<ShardKey, std::shared_ptr<const Shard>> shards;
    ShardList deferred_shards;
    // Retained depths without a replica, each with the node that has failed to store it, if any.
    std::map<ShardKey, std::optional<NodeId>> unreplicated_shards;
    std::size_t pending_save_count = 0;
  };

  static ShardKey get_key(const Shard& shard);
  std::shared_ptr<const Shard> add_shard(Shard shard);
  void write_shard(const std::shared_ptr<const Shard>& shard, std::optional<NodeId> replica_id,
                   std::shared_ptr<JobCounters> counters);
  void replicate_retained_depths(const std::string& job_id, NodeId replica_id,
                                 const std::shared_ptr<JobCounters>& counters);
  void remove_file(const Shard& shard);
  void remove_file(std::string name, std::shared_ptr<File> file);

  Environment& environment_;
  const NodeResources& node_;
  ShardTransfers transfers_;
  std::map<std::string, JobShards> jobs_;
  bool is_ready_ = false;
  std::vector<std::function<void()>> ready_callbacks_;
};

}  // namespace neroli
