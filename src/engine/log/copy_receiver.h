#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <optional>

#include "engine/log/copy_sender.h"

namespace neroli {

// Answers `part`, which `receiver` has sent.
void send_copy_reply(Network& network, NodeId receiver, const wire::CopyPart& part,
                     wire::CopyReply reply);
void refuse_copy(Network& network, NodeId receiver, const wire::CopyPart& part);

// Writes the entries that other nodes' CopySenders send for one job, and adds them to its log. Must
// be owned by a std::shared_ptr.
class CopyReceiver : public std::enable_shared_from_this<CopyReceiver> {
 public:
  CopyReceiver(Environment& environment, std::shared_ptr<SearchLog> log,
               std::shared_ptr<CopySender> copy_sender);

  void handle_part(NodeId sender, wire::CopyPart part);
  void handle_disconnect(NodeId peer) { transfers_.erase(peer); }

 private:
  struct Transfer {
    std::uint64_t id = 0;
    std::uint32_t next_sequence = 1;
    bool is_compressed = false;
    std::uint64_t byte_count = 0;
    TimePoint part_time;                                       // Of the latest.
    std::map<EntryKey, std::vector<NodeId>> other_holder_ids;  // Of each incomplete entry.
    // The incomplete ones, by their index in the offer. After the offer, the file thread owns them.
    std::map<std::uint32_t, LogEntry> entries;
  };

  struct QueuedPart {
    NodeId sender = 0;
    std::shared_ptr<Transfer> transfer;
    wire::CopyPart part;
    MemoryReservation memory;
    std::optional<std::map<std::uint32_t, LogEntry>> complete_entries = {};  // Once it is written.
  };

  // Returns true if a transfer from another node than `sender` is delivering the entry.
  [[nodiscard]] bool is_arriving(const EntryKey& key, NodeId sender) const;
  void handle_offer(NodeId sender, const wire::CopyPart& part);
  void write_queued_parts();
  static void write_part(FileSystem& file_system, QueuedPart& queued);  // Blocks.
  void finish_part(NodeId sender, Transfer& transfer, const wire::CopyPart& part,
                   std::map<std::uint32_t, LogEntry> entries);

  Environment& environment_;
  std::shared_ptr<SearchLog> log_;
  std::shared_ptr<CopySender> copy_sender_;
  std::map<NodeId, std::shared_ptr<Transfer>> transfers_;  // By sender.
  std::deque<QueuedPart> queued_parts_;                    // The senders' windows bound them.
  bool is_writing_ = false;
};

}  // namespace neroli
