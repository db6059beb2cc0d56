#include "engine/checkpoint/shard_transfer.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/probe.h"

namespace neroli {
namespace {

constexpr std::uint32_t kMaxUnacknowledgedBlockCount = 4;

// Follows the block and the file's name.
struct BlockTrailer {
  std::uint64_t transfer_id = 0;
  std::uint32_t block_index = 0;
  std::uint16_t name_size = 0;
  std::uint16_t is_last = 0;
};

struct Acknowledgement {
  std::uint64_t transfer_id = 0;
  std::uint64_t is_written = 0;
};

}  // namespace

// A shard file that is being written. Only the file thread changes it.
struct ShardTransfers::Output {
  std::string name;
  std::shared_ptr<File> file;
  std::optional<Shard> written_shard;
  bool has_failed = false;

  // After a failure, removes the file and ignores all further blocks.
  void append_block(FileSystem& file_system, std::string_view block, bool is_last) {
    if (has_failed) return;
    const auto failure = capture_failure([&] {
      if (!file) file = file_system.create_file(name);
      file->append_bytes(block);
      if (is_last) written_shard = open_shard(file);
    });
    if (!failure) return;
    record_probe("engine.shard_write_failed");
    spdlog::warn("cannot write shard {}: {}", name, failure->detail());
    discard_file(file_system);
  }

  void discard_file(FileSystem& file_system) {
    has_failed = true;
    if (std::exchange(file, nullptr)) capture_failure([&] { file_system.remove_file(name); });
  }
};

struct ShardTransfers::Outgoing {
  explicit Outgoing(Request request)
      : request(std::move(request)), serializer(this->request.shard) {
    output.name = get_shard_file_name(this->request.shard->footer);
  }

  Request request;  // A failed destination is reset.
  ShardSerializer serializer;
  Output output;
  bool is_reading = false;
  bool is_unreadable = false;
  std::uint32_t sent_block_count = 0;
  std::uint32_t acknowledged_block_count = 0;
  std::unique_ptr<Timer> timer;
};

struct ShardTransfers::Incoming {
  Output output;
  std::uint32_t block_count = 0;
  std::unique_ptr<Timer> timer;
};

ShardTransfers::ShardTransfers(Environment& environment, const NodeResources& node,
                               std::function<void(Shard)> handle_received_shard)
    : environment_(environment),
      node_(node),
      handle_received_shard_(std::move(handle_received_shard)) {
  environment.network->add_disconnect_handler([this](NodeId peer) { abandon_destination(peer); });
}

void ShardTransfers::start_transfer(Request request) {
  const std::uint64_t transfer_id = environment_.generate_random();
  outgoing_[transfer_id] = std::make_shared<Outgoing>(std::move(request));
  advance_transfer(transfer_id);
}

void ShardTransfers::advance_transfer(std::uint64_t transfer_id) {
  const std::shared_ptr<Outgoing> transfer = outgoing_.at(transfer_id);
  transfer->timer = nullptr;
  if (transfer->is_reading) return;
  const bool is_finished = transfer->is_unreadable || transfer->serializer.is_finished();
  const std::uint32_t unacknowledged_count =
      transfer->sent_block_count - transfer->acknowledged_block_count;
  if (transfer->request.destination &&
      unacknowledged_count >= (is_finished ? 1 : kMaxUnacknowledgedBlockCount)) {
    transfer->timer = environment_.clock->start_timer(node_.tuning.gather_timeout, [=, this] {
      record_probe("engine.replica_timeout");
      outgoing_.at(transfer_id)->request.destination.reset();
      advance_transfer(transfer_id);
    });
    return;
  }
  if (is_finished) {
    outgoing_.erase(transfer_id);
    TransferOutcome outcome = TransferOutcome::kUndelivered;
    if (transfer->request.destination) outcome = TransferOutcome::kDelivered;
    if (transfer->is_unreadable) outcome = TransferOutcome::kUnreadable;
    transfer->request.completion(std::move(transfer->output.written_shard), outcome);
    return;
  }

  transfer->is_reading = true;
  const auto block = std::make_shared<std::string>();
  const TimePoint start_time = environment_.clock->get_time();
  environment_.file_executor->submit_work(
      [transfer, block, file_system = environment_.file_system, size = node_.memory.frame_size] {
        if (capture_failure([&] { *block = transfer->serializer.read_block(size); })) {
          transfer->output.discard_file(*file_system);
        } else if (transfer->request.writes_local_file) {
          transfer->output.append_block(*file_system, *block, transfer->serializer.is_finished());
        }
      },
      [=, this] {
        const Duration duration = environment_.clock->get_time() - start_time;
        add_sum(transfer->request.counters->pending, kSaveMicrosecondCounter,
                duration / std::chrono::microseconds(1));
        transfer->is_reading = false;
        transfer->is_unreadable = block->empty();
        if (transfer->is_unreadable) transfer->request.destination.reset();
        send_block(transfer_id, std::move(*block));
        advance_transfer(transfer_id);
      });
}

void ShardTransfers::send_block(std::uint64_t transfer_id, std::string block) {
  Outgoing& transfer = *outgoing_.at(transfer_id);
  if (!transfer.request.destination) return;
  block += transfer.output.name;
  append_trailer(block, BlockTrailer{transfer_id, transfer.sent_block_count++,
                                     static_cast<std::uint16_t>(transfer.output.name.size()),
                                     transfer.serializer.is_finished()});
  append_trailer(block, SearchMessageType::kShardBlock);
  SumList& counters = transfer.request.counters->pending;
  add_sum(counters, kShardByteCounter, block.size());
  add_sum(counters, kByteCounter, block.size() + sizeof(Acknowledgement));
  add_sum(counters, kMessageCounter, 2);
  environment_.network->send_message(*transfer.request.destination, Channel::kSearchData,
                                     std::move(block));
}

void ShardTransfers::handle_message(NodeId sender, SearchMessageType type, std::string message) {
  if (type == SearchMessageType::kShardBlock) {
    receive_block(sender, std::move(message));
  } else {
    receive_acknowledgement(message);
  }
}

void ShardTransfers::receive_acknowledgement(std::string_view message) {
  const auto acknowledgement = take_trailer<Acknowledgement>(message);
  const auto entry = outgoing_.find(acknowledgement.transfer_id);
  if (entry == outgoing_.end()) return;
  Outgoing& transfer = *entry->second;
  transfer.acknowledged_block_count =
      std::min(transfer.acknowledged_block_count + 1, transfer.sent_block_count);
  if (acknowledgement.is_written == 0) transfer.request.destination.reset();
  advance_transfer(acknowledgement.transfer_id);
}

void ShardTransfers::receive_block(NodeId sender, std::string message) {
  std::string_view block = message;
  const auto trailer = take_trailer<BlockTrailer>(block);
  const std::string name(take_suffix(block, trailer.name_size));
  if (!name.ends_with(".shard") || name.find('/') != std::string::npos) {
    throw CorruptDataError(fmt::format("node {} sent a shard with an invalid name", sender));
  }
  message.resize(block.size());

  const IncomingKey key{sender, trailer.transfer_id};
  if (trailer.block_index == 0 && !incoming_.contains(key)) {
    incoming_[key] = std::make_shared<Incoming>();
    incoming_[key]->output.name = name;
  }
  const auto entry = incoming_.find(key);
  if (entry == incoming_.end() || entry->second->block_count != trailer.block_index) return;
  const std::shared_ptr<Incoming> transfer = entry->second;
  ++transfer->block_count;
  const bool is_last = trailer.is_last != 0;
  if (is_last) {
    transfer->timer = nullptr;
    incoming_.erase(entry);
  } else {
    transfer->timer = environment_.clock->start_timer(2 * node_.tuning.gather_timeout,
                                                      [this, key] { abandon_incoming(key); });
  }

  const auto is_written = std::make_shared<bool>();
  environment_.file_executor->submit_work(
      [=, message = std::move(message), file_system = environment_.file_system] {
        transfer->output.append_block(*file_system, message, is_last);
        *is_written = !transfer->output.has_failed;
      },
      [=, this] {
        if (is_last && transfer->output.written_shard) {
          handle_received_shard_(std::move(*transfer->output.written_shard));
        }
        std::string reply;
        append_trailer(reply, Acknowledgement{trailer.transfer_id, *is_written});
        append_trailer(reply, SearchMessageType::kShardAcknowledgement);
        environment_.network->send_message(sender, Channel::kSearchControl, std::move(reply));
      });
}

// A transfer that waits for its timeout would delay the checkpoints of the next attempt.
void ShardTransfers::abandon_destination(NodeId peer) {
  for (const auto& [transfer_id, transfer] : std::map(outgoing_)) {
    if (transfer->request.destination != peer || transfer->sent_block_count == 0) continue;
    transfer->request.destination.reset();
    advance_transfer(transfer_id);
  }
}

void ShardTransfers::abandon_incoming(const IncomingKey& key) {
  const std::shared_ptr<Incoming> transfer = incoming_.at(key);
  Environment& environment = environment_;
  incoming_.erase(key);
  environment.file_executor->submit_work(
      [transfer, file_system = environment.file_system] {
        transfer->output.discard_file(*file_system);
      },
      [transfer] { transfer->timer = nullptr; });
}

}  // namespace neroli
