#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <utility>

#include "engine/checkpoint/shard.h"
#include "engine/protocol/message_codec.h"
#include "engine/resources/attempt_context.h"
#include "engine/resources/job_counters.h"

namespace neroli {

// kUndelivered also applies to a transfer without a destination.
enum class TransferOutcome : std::uint8_t { kDelivered, kUndelivered, kUnreadable };

// Writes shards to this node's disk and to other nodes' disks, block by block in the background.
class ShardTransfers {
 public:
  struct Request {
    std::shared_ptr<const Shard> shard;
    std::optional<NodeId> destination;
    std::shared_ptr<JobCounters> counters;
    // Runs once, with the shard's local file if this transfer wrote one.
    std::function<void(std::optional<Shard> written_shard, TransferOutcome outcome)> completion;
    bool writes_local_file = true;
  };

  ShardTransfers(Environment& environment, const NodeResources& node,
                 std::function<void(Shard)> handle_received_shard);

  void start_transfer(Request request);
  // Throws CorruptDataError.
  void handle_message(NodeId sender, SearchMessageType type, std::string message);

 private:
  struct Output;
  struct Outgoing;
  struct Incoming;
  using IncomingKey = std::pair<NodeId, std::uint64_t>;

  void advance_transfer(std::uint64_t transfer_id);
  void send_block(std::uint64_t transfer_id, std::string block);
  void receive_block(NodeId sender, std::string message);
  void receive_acknowledgement(std::string_view message);
  void abandon_destination(NodeId peer);
  void abandon_incoming(const IncomingKey& key);

  Environment& environment_;
  const NodeResources& node_;
  std::function<void(Shard)> handle_received_shard_;
  std::map<std::uint64_t, std::shared_ptr<Outgoing>> outgoing_;
  std::map<IncomingKey, std::shared_ptr<Incoming>> incoming_;
};

}  // namespace neroli
