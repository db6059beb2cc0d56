#include "engine/log/copy_receiver.h"

#include <algorithm>
#include <optional>
#include <utility>
#include <vector>

#include "engine/protocol/message_codec.h"

namespace neroli {
namespace {

using EntriesByIndex = std::map<std::uint32_t, LogEntry>;

// Moves the entry that `fragment` completes. Blocks, and throws CorruptDataError or StorageError.
void write_fragment(wire::EntryFragment& fragment, EntriesByIndex& entries,
                    EntriesByIndex& complete_entries) {
  std::vector<LogBlock> blocks = decode_block_index(fragment.blocks());
  const auto is_outside = [&](const LogBlock& block) {
    return block.offset + block.size > fragment.content().size();
  };
  if (!entries.contains(fragment.index()) || std::ranges::any_of(blocks, is_outside))
    throw CorruptDataError(fmt::format("malformed fragment with index={}", fragment.index()));
  LogEntry& entry = entries.at(fragment.index());
  EntryContent& content = entry.content;
  content.file->append_blocks(std::move(*fragment.mutable_content()), blocks);
  content.blocks.insert(content.blocks.end(), blocks.begin(), blocks.end());
  if (!fragment.is_last()) return;
  content.file->append_footer(entry.header, content.blocks);
  complete_entries.insert(entries.extract(fragment.index()));
}

// Spilled runs and the node's own snapshots come first. Blocks, and throws StorageError.
void require_copy_space(FileSystem& file_system, std::uint64_t byte_count, bool compresses) {
  if (!has_space_for_snapshot(file_system.get_free_bytes(), byte_count, compresses))
    throw StorageError(fmt::format("no space for copies with byte_count={}", byte_count));
}

}  // namespace

void send_copy_reply(Network& network, NodeId receiver, const wire::CopyPart& part,
                     wire::CopyReply reply) {
  reply.set_job_id(part.job_id());
  reply.set_transfer_id(part.transfer_id());
  reply.set_sequence(part.sequence());
  std::string message = reply.SerializeAsString();
  append_trailer(message, SearchMessageType::kCopyReply);
  network.send_message(receiver, Channel::kSearchControl, std::move(message));
}

void refuse_copy(Network& network, NodeId receiver, const wire::CopyPart& part) {
  wire::CopyReply reply;
  reply.set_is_refused(true);
  send_copy_reply(network, receiver, part, std::move(reply));
}

CopyReceiver::CopyReceiver(Environment& environment, std::shared_ptr<SearchLog> log,
                           std::shared_ptr<CopySender> copy_sender)
    : environment_(environment), log_(std::move(log)), copy_sender_(std::move(copy_sender)) {}

// Both remaining holders of three replace the lost copy. A sender that fails silently must not
// count by the time of the next invitation, which has the other one offer the entry again.
bool CopyReceiver::is_arriving(const EntryKey& key, NodeId sender) const {
  constexpr Duration kMaxPartAge = std::chrono::milliseconds(500);
  return log_->get_copy_count() > 1 && std::ranges::any_of(transfers_, [&](const auto& element) {
           return element.first != sender && element.second->other_holder_ids.contains(key) &&
                  environment_.clock->get_time() - element.second->part_time < kMaxPartAge;
         });
}

void CopyReceiver::handle_offer(NodeId sender, const wire::CopyPart& part) {
  const auto transfer = std::make_shared<Transfer>();
  transfer->id = part.transfer_id();
  transfer->part_time = environment_.clock->get_time();
  wire::CopyReply reply;
  for (int index = 0; index < part.offer_size(); ++index) {
    wire::EntryHeader header = part.offer(index).header();
    const EntryKey key = get_entry_key(header);
    const auto& holder_ids = part.offer(index).holder_ids();
    if (!log_->needs_copy(header) || is_arriving(key, sender)) {
      copy_sender_->set_holder(key, sender,
                               {holder_ids.data(), holder_ids.data() + holder_ids.size()});
      reply.add_stored_indices(index);
      continue;
    }
    transfer->other_holder_ids[key].assign(holder_ids.begin(), holder_ids.end());
    header.set_is_copy(true);
    header.set_sender_id(sender);
    transfer->entries[index] = {header, {.file = log_->begin_copy(header)}};
    transfer->byte_count += part.offer(index).byte_count();
    transfer->is_compressed |= header.is_compressible();
  }
  transfers_[sender] = transfer;
  send_copy_reply(*environment_.network, sender, part, std::move(reply));
}

void CopyReceiver::handle_part(NodeId sender, wire::CopyPart part) {
  if (!log_->accepts_copies()) {
    transfers_.erase(sender);
    return refuse_copy(*environment_.network, sender, part);
  }
  if (part.sequence() == 0) return handle_offer(sender, part);
  const auto found = transfers_.find(sender);
  // Without a reply, the part would occupy the window that all jobs of `sender` share.
  if (found == transfers_.end()) return refuse_copy(*environment_.network, sender, part);
  // The sender has given up on such a part's transfer, or will at its timeout.
  if (found->second->id != part.transfer_id() || found->second->next_sequence != part.sequence())
    return;
  const std::shared_ptr<Transfer> transfer = found->second;
  ++transfer->next_sequence;
  transfer->part_time = environment_.clock->get_time();
  MemoryReservation memory = environment_.memory_accountant.charge_bytes(part.ByteSizeLong());
  queued_parts_.push_back({sender, transfer, std::move(part), std::move(memory)});
  write_queued_parts();
}

// The small parts of many workers share one turn of the file thread.
void CopyReceiver::write_queued_parts() {
  if (queued_parts_.empty() || std::exchange(is_writing_, true)) return;
  // A longer turn would delay the log, and look like a hung disk.
  constexpr std::uint64_t kBatchBytes = 256 << 10;
  const auto parts = std::make_shared<std::vector<QueuedPart>>();
  for (std::uint64_t byte_count = 0; !queued_parts_.empty() && byte_count < kBatchBytes;
       queued_parts_.pop_front()) {
    byte_count += queued_parts_.front().memory.get_byte_count();
    parts->push_back(std::move(queued_parts_.front()));
  }
  environment_.file_executor->submit_work(
      [parts, file_system = environment_.file_system] {
        for (QueuedPart& queued : *parts) write_part(*file_system, queued);
      },
      [this, self = shared_from_this(), parts] {
        for (QueuedPart& queued : std::exchange(*parts, {})) {
          if (queued.complete_entries) {
            finish_part(queued.sender, *queued.transfer, queued.part,
                        std::move(*queued.complete_entries));
          } else {
            log_->abandon_copy();
            refuse_copy(*environment_.network, queued.sender, queued.part);
          }
        }
        is_writing_ = false;
        write_queued_parts();
      });
}

void CopyReceiver::write_part(FileSystem& file_system, QueuedPart& queued) {
  Transfer& transfer = *queued.transfer;
  const auto failure = capture_failure([&] {
    if (queued.part.sequence() == 1)
      require_copy_space(file_system, transfer.byte_count, transfer.is_compressed);
    EntriesByIndex entries;
    for (wire::EntryFragment& fragment : *queued.part.mutable_fragments())
      write_fragment(fragment, transfer.entries, entries);
    queued.complete_entries = std::move(entries);
  });
  // The later parts then fail too, so no entry has a gap.
  if (failure) transfer.entries.clear();
}

void CopyReceiver::finish_part(NodeId sender, Transfer& transfer, const wire::CopyPart& part,
                               EntriesByIndex entries) {
  wire::CopyReply reply;
  for (auto& [index, entry] : entries) {
    const EntryKey key = get_entry_key(entry.header);
    copy_sender_->set_holder(key, sender, transfer.other_holder_ids[key]);
    transfer.other_holder_ids.erase(key);
    log_->finish_copy(std::move(entry));
    reply.add_stored_indices(index);
  }
  send_copy_reply(*environment_.network, sender, part, std::move(reply));
  // The sender has failed during the write, or has started anew.
  const auto current = transfers_.find(sender);
  if (!entries.empty() && (current == transfers_.end() || current->second.get() != &transfer))
    copy_sender_->verify_copies();
}

}  // namespace neroli
