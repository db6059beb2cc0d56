#include "engine/log/copy_sender.h"

#include <algorithm>
#include <utility>

#include "base/probe.h"
#include "engine/log/copy_placement.h"
#include "engine/protocol/message_codec.h"
#include "runtime/configuration.h"
#include "runtime/peer_health.h"

namespace neroli {
namespace {

constexpr std::size_t kMaxTransferCount = 3;
constexpr Duration kReconnectDelay = std::chrono::milliseconds(500);
constexpr Duration kRefusalDelay = std::chrono::seconds(10);

std::size_t get_copy_part_size(const NodeResources& node) {
  constexpr std::size_t kMaxPartSize = std::size_t{512} << 10;
  return std::min<std::size_t>(kMaxPartSize, node.memory.log_queue_bytes / 2);
}

std::size_t get_max_window_size(const NodeResources& node) {
  constexpr std::uint64_t kMaxWindowSize = 16;
  const std::uint64_t memory_limit =
      node.memory_accountant.get_headroom_bytes() / 4 / get_copy_part_size(node);
  return std::clamp<std::uint64_t>(memory_limit, 1, kMaxWindowSize);
}

// The window grows while replies are quick, so that the parts delay no frames on a slow link.
std::size_t adapt_copy_window(std::size_t window_size, Duration delay, const NodeResources& node) {
  if (delay > node.tuning.silence_timeout / 4) return std::max<std::size_t>(window_size / 2, 1);
  return std::min(window_size + 1, get_max_window_size(node));
}

}  // namespace

void CopySender::Window::add_transfer(const std::shared_ptr<Transfer>& transfer) {
  transfers_.push_back(transfer);
  receivers_.try_emplace(transfer->receiver, ReceiverState{.reply_time = clock_.get_time()});
}

void CopySender::Window::remove_transfer(const Transfer& transfer) {
  transfers_.remove_if([&](const auto& other) { return other.lock().get() == &transfer; });
  if (std::ranges::count(list_transfers(), transfer.receiver, &Transfer::receiver) == 0)
    receivers_.erase(transfer.receiver);
  if (!transfers_.empty() && !transfer.unanswered_parts.empty())
    timer_ = clock_.start_timer({}, [this] { send_parts(); });
}

void CopySender::Window::record_reply(NodeId receiver, Duration delay) {
  ReceiverState& state = receivers_.at(receiver);
  state = {adapt_copy_window(state.window_size, delay, node_), clock_.get_time()};
}

void CopySender::Window::send_parts() {
  while (true) {
    std::map<NodeId, std::size_t> part_counts;
    std::size_t total_part_count = 0;
    for (const auto& transfer : list_transfers()) {
      part_counts[transfer->receiver] += transfer->unanswered_parts.size();
      total_part_count += transfer->unanswered_parts.size();
    }
    const auto next = std::ranges::find_if(transfers_, [&](const auto& weak_transfer) {
      const std::shared_ptr<Transfer> transfer = weak_transfer.lock();
      if (!transfer || transfer->unsent_fragments.empty()) return false;
      const std::size_t part_count = part_counts[transfer->receiver];
      return part_count == 0 || (part_count < receivers_.at(transfer->receiver).window_size &&
                                 total_part_count < get_max_window_size(node_));
    });
    if (next == transfers_.end()) return;
    const std::shared_ptr<Transfer> transfer = next->lock();
    transfers_.splice(transfers_.end(), transfers_, next);
    transfer->owner->send_next_part(transfer);
  }
}

// Each waiting transfer would otherwise add a part to the send queue, and time out in sequence.
void CopySender::Window::fail_stalled_transfers(NodeId receiver) {
  const auto state = receivers_.find(receiver);
  if (state == receivers_.end() ||
      clock_.get_time() - state->second.reply_time < node_.tuning.stall_timeout)
    return;
  for (const auto& transfer : list_transfers()) {
    if (transfer->receiver == receiver) transfer->owner->fail_transfer(receiver, kRefusalDelay);
  }
}

std::vector<std::shared_ptr<CopySender::Transfer>> CopySender::Window::list_transfers() const {
  std::vector<std::shared_ptr<Transfer>> transfers;
  for (const auto& weak_transfer : transfers_) {
    if (auto transfer = weak_transfer.lock()) transfers.push_back(std::move(transfer));
  }
  return transfers;
}

CopySender::CopySender(Environment& environment, const NodeResources& node, std::string job_id,
                       std::shared_ptr<SearchLog> log, std::shared_ptr<JobCounters> counters,
                       std::shared_ptr<Window> window)
    : environment_(environment),
      node_(node),
      job_id_(std::move(job_id)),
      log_(std::move(log)),
      counters_(std::move(counters)),
      window_(std::move(window)) {}

void CopySender::add_entry(const wire::EntryHeader& header) {
  const EntryKey key = get_entry_key(header);
  if (std::exchange(copy_count_, log_->get_copy_count()) < log_->get_copy_count())
    return verify_copies();
  // A disk that has refused an earlier checkpoint can have room for this one.
  if (header.is_checkpoint() && !holders_.contains(key)) {
    for (const NodeId node_id : std::exchange(refusing_ids_, {})) retry_times_.erase(node_id);
  }
  CopyHolders& holders = holders_[key];
  const std::vector<NodeId>& holder_ids = holders.get_ids();
  if (!holder_ids.empty() && lacks_copy_on_node(header, holder_ids.front())) {
    holders.invalidate_all();
  } else if (holder_ids.size() >= (header.is_copy() ? 1 : log_->get_copy_count())) {
    return;
  }
  unconfirmed_keys_.insert(key);
  timer_ = environment_.clock->start_timer({}, [this] { start_transfers(); });
}

// Of two workers, the one that has sent the entry also sends it to the node.
bool CopySender::lacks_copy_on_node(const wire::EntryHeader& header, NodeId holder_id) const {
  return !environment_.configuration->contains(holder_id) && log_->needs_copy_on_node(header) &&
         !(header.is_copy() && header.sender_id() == holder_id);
}

void CopySender::set_holder(const EntryKey& key, NodeId holder_id,
                            std::span<const NodeId> other_ids) {
  const std::size_t max_count = std::max(log_->get_copy_count(), other_ids.size() + 1);
  CopyHolders& holders = holders_[key];
  for (const NodeId other_id : other_ids) {
    if (other_id != environment_.node_id) holders.confirm_holder(other_id, max_count);
  }
  holders.confirm_holder(holder_id, max_count);
  if (holders.get_confirmed_ids().size() >= log_->get_copy_count()) unconfirmed_keys_.erase(key);
}

void CopySender::verify_copies() {
  for (const EntryPointer& entry : log_->list_protected_entries()) {
    unconfirmed_keys_.insert(get_entry_key(entry->header));
    holders_[get_entry_key(entry->header)].invalidate_all();
  }
  start_transfers();
}

bool CopySender::has_copies(std::uint64_t step) const {
  return unconfirmed_keys_.empty() || std::get<0>(*unconfirmed_keys_.begin()) > step;
}

bool CopySender::is_copying(std::uint64_t step) const {
  const auto is_deferred = [this](const EntryKey& key) { return log_->is_copy_deferred(key); };
  return !has_copies(step) &&
         (!transfers_.empty() || std::ranges::any_of(unconfirmed_keys_, is_deferred));
}

bool CopySender::is_stored_on_nodes(std::uint64_t step) const {
  const auto is_node = [this](NodeId id) { return environment_.configuration->contains(id); };
  const auto is_stored_on_node = [&](const EntryPointer& entry) {
    const wire::EntryHeader& header = entry->header;
    if (header.is_copy() || (header.is_checkpoint() ? header.step() != step : header.step() > step))
      return true;
    const auto holders = holders_.find(get_entry_key(header));
    return holders != holders_.end() &&
           std::ranges::any_of(holders->second.get_confirmed_ids(), is_node);
  };
  return !environment_.is_worker() ||
         std::ranges::all_of(log_->list_protected_entries(), is_stored_on_node);
}

// An entry goes to a known holder if possible, which may still have it.
std::vector<NodeId> CopySender::choose_holders(const wire::EntryHeader& header,
                                               const std::vector<NodeId>& active_ids,
                                               const std::vector<NodeId>& receivers) {
  const CopyHolders& holders = holders_[get_entry_key(header)];
  std::vector<NodeId> chosen_ids(holders.get_confirmed_ids().begin(),
                                 holders.get_confirmed_ids().end());
  const auto choose_holder = [&](NodeId node_id) {
    if (chosen_ids.size() < log_->get_copy_count() && std::ranges::count(chosen_ids, node_id) == 0)
      chosen_ids.push_back(node_id);
  };
  std::ranges::for_each(active_ids, choose_holder);
  std::vector<NodeId> known_ids = holders.get_ids();
  if (known_ids.empty() && header.is_copy()) known_ids.push_back(header.sender_id());
  const bool has_node = environment_.configuration->contains(receivers.front());
  for (const NodeId node_id : known_ids) {
    if (std::ranges::count(receivers, node_id) > 0 &&
        !(has_node && lacks_copy_on_node(header, node_id)))
      choose_holder(node_id);
  }
  std::ranges::for_each(receivers, choose_holder);
  return chosen_ids;
}

// The oldest entries go first, because a recovery falls back to them.
void CopySender::start_transfers() {
  timer_ = nullptr;
  if (unconfirmed_keys_.empty()) return;
  const std::vector<NodeId> receivers = list_receivers(/*prefers_nodes=*/true);
  const std::vector<NodeId> neighbors = list_receivers(!environment_.is_worker());
  std::map<EntryKey, std::vector<NodeId>> active_ids;
  for (const auto& [receiver, transfer] : transfers_) {
    for (const auto& [index, offered] : transfer->unstored_entries)
      active_ids[offered.key].push_back(receiver);
  }
  std::map<NodeId, std::vector<Offer>> offers;
  for (const EntryKey& key : std::set(unconfirmed_keys_)) {
    const EntryPointer entry = log_->find_protected_entry(key);
    if (!entry) {
      unconfirmed_keys_.erase(key);
      holders_.erase(key);
    }
    if (!entry || receivers.empty() || log_->is_copy_deferred(key)) continue;
    const bool uses_neighbors = !neighbors.empty() && !log_->needs_copy_on_node(entry->header);
    const std::vector<NodeId> holder_ids =
        choose_holders(entry->header, active_ids[key], uses_neighbors ? neighbors : receivers);
    const std::size_t confirmed_count = holders_[key].get_confirmed_ids().size();
    if (confirmed_count == holder_ids.size()) unconfirmed_keys_.erase(key);
    for (const NodeId receiver : std::span(holder_ids).subspan(confirmed_count)) {
      const bool can_start =
          !transfers_.contains(receiver) && transfers_.size() + offers.size() < kMaxTransferCount;
      if (offers.contains(receiver) ? offers[receiver].size() < node_.tuning.max_offered_entry_count
                                    : can_start)
        offers[receiver].push_back({entry, holder_ids});
    }
  }
  for (const auto& [receiver, entries] : offers) {
    Transfer& transfer = *(transfers_[receiver] = std::make_shared<Transfer>());
    transfer.owner = this;
    transfer.receiver = receiver;
    send_offer(transfer, entries);
  }
  if (receivers.empty())
    timer_ = environment_.clock->start_timer(kReconnectDelay, [this] { start_transfers(); });
}

std::vector<NodeId> CopySender::list_receivers(bool prefers_nodes) const {
  // A straggler needs its link for the handover, after which the members make a new checkpoint.
  if (environment_.clock->get_time() < counters_->retired_until) return {};
  std::vector<NodeId> node_ids = list_copy_receivers(environment_, prefers_nodes);
  std::erase_if(node_ids, [&](NodeId node_id) {
    const auto retry_time = retry_times_.find(node_id);
    return retry_time != retry_times_.end() && environment_.clock->get_time() < retry_time->second;
  });
  return node_ids;
}

void CopySender::send_offer(Transfer& transfer, const std::vector<Offer>& offers) {
  transfer.id = environment_.generate_random();
  transfer.start_time = environment_.clock->get_time();
  // The receiver holds the unanswered parts of all its senders in memory.
  constexpr std::size_t kMinPartSize = 16 << 10;
  transfer.part_size =
      std::max(get_copy_part_size(node_) / count_copy_senders(environment_, transfer.receiver),
               std::min(get_copy_part_size(node_), kMinPartSize));
  wire::CopyPart part;
  for (std::uint32_t index = 0; index < offers.size(); ++index) {
    const LogEntry& entry = *offers[index].entry;
    transfer.unstored_entries[index] = {get_entry_key(entry.header), offers[index].entry};
    wire::OfferedEntry& offered = *part.add_offer();
    *offered.mutable_header() = entry.header;
    // A receiver that lacked this list would make further copies.
    for (const NodeId holder_id : offers[index].holder_ids) {
      if (holder_id != transfer.receiver) offered.add_holder_ids(holder_id);
    }
    offered.set_byte_count(count_content_bytes(entry.content));
    std::vector<EntryContent> contents = divide_content(entry.content, transfer.part_size);
    if (contents.empty()) contents.emplace_back();
    for (EntryContent& content : contents)
      transfer.unsent_fragments.push_back(
          {index, std::move(content), entry.header.is_compressible()});
    transfer.unsent_fragments.back().is_last = true;
  }
  transfer.unanswered_parts.push_back({environment_.clock->get_time(), {}});
  restart_timeout(transfer);
  send_message(transfer, std::move(part));
}

void CopySender::handle_reply(NodeId sender, const wire::CopyReply& reply) {
  const auto found = transfers_.find(sender);
  if (found == transfers_.end()) return;
  const std::shared_ptr<Transfer> transfer = found->second;
  if (reply.transfer_id() != transfer->id || reply.sequence() != transfer->reply_count ||
      transfer->unanswered_parts.empty())
    return;
  if (environment_.clock->get_time() < counters_->retired_until) return end_transfer(sender);
  if (reply.is_refused()) {
    record_probe("engine.copy_refused");
    refusing_ids_.insert(sender);
    return fail_transfer(sender, kRefusalDelay);
  }
  if (transfer->reply_count++ > 0) {
    const Duration delay =
        environment_.clock->get_time() - transfer->unanswered_parts.front().start_time;
    window_->record_reply(sender, delay);
  } else {
    window_->add_transfer(transfer);
  }
  transfer->unanswered_parts.pop_front();
  for (const std::uint32_t index : reply.stored_indices()) {
    const auto stored = transfer->unstored_entries.extract(index);
    if (!stored) continue;
    const EntryKey& key = stored.mapped().key;
    if (reply.sequence() > 0 && holders_[key].get_ids().size() >= log_->get_copy_count()) {
      record_probe("engine.repair_checkpoint");
    } else if (reply.sequence() > 0 && std::get<1>(key) == wire::ENTRY_KIND_TRACE) {
      record_probe("engine.copy_trace_entry");
    }
    set_holder(key, sender);
  }
  restart_timeout(*transfer);
  skip_obsolete_fragments(*transfer);
  if (transfer->unanswered_parts.empty() && transfer->unsent_fragments.empty()) {
    record_duration(*transfer);
    end_transfer(sender);
  }
  window_->send_parts();
}

// The duration of a small transfer is mostly its round trips.
void CopySender::record_duration(const Transfer& transfer) {
  if (transfer.sent_bytes < 2 * node_.tuning.max_frame_size) return;
  add_sum(counters_->pending, kTimedCopyByteCounter, transfer.sent_bytes);
  add_sum(counters_->pending, kCopyMicrosecondCounter,
          (environment_.clock->get_time() - transfer.start_time) / std::chrono::microseconds(1));
}

void CopySender::skip_obsolete_fragments(Transfer& transfer) const {
  for (auto& unsent = transfer.unsent_fragments; !unsent.empty(); unsent.pop_front()) {
    const auto offered = transfer.unstored_entries.find(unsent.front().index);
    if (offered != transfer.unstored_entries.end() &&
        log_->find_protected_entry(offered->second.key))
      return;
  }
}

void CopySender::send_next_part(const std::shared_ptr<Transfer>& transfer) {
  if (environment_.clock->get_time() < counters_->retired_until)
    return end_transfer(transfer->receiver);
  std::vector<Fragment> fragments;
  std::uint64_t byte_count = 0;
  for (auto& unsent = transfer->unsent_fragments;; unsent.pop_front()) {
    skip_obsolete_fragments(*transfer);
    if (unsent.empty()) break;
    const std::uint64_t size = count_content_bytes(unsent.front().content);
    if (!fragments.empty() && byte_count + size > transfer->part_size) break;
    byte_count += size;
    fragments.push_back(std::move(unsent.front()));
  }
  if (fragments.empty()) {
    if (transfer->unanswered_parts.empty()) end_transfer(transfer->receiver);
    return;
  }

  if (!fragments.back().is_last) record_probe("engine.copy_entry_in_parts");
  transfer->sent_bytes += byte_count;
  const auto part = std::make_shared<wire::CopyPart>();
  part->set_sequence(transfer->reply_count + transfer->unanswered_parts.size());
  transfer->unanswered_parts.push_back(
      {environment_.clock->get_time(), node_.memory_accountant.charge_bytes(byte_count)});
  if (!transfer->timeout) restart_timeout(*transfer);
  const auto failure = std::make_shared<std::optional<wire::Failure>>();
  environment_.file_executor->submit_work(
      [part, failure, fragments = std::move(fragments)]() mutable {
        *failure = capture_failure([&] {
          for (const Fragment& fragment : std::exchange(fragments, {})) {
            wire::EntryFragment& encoded = *part->add_fragments();
            encoded.set_index(fragment.index);
            encoded.set_is_last(fragment.is_last);
            auto [buffer, blocks] = encode_blocks(fragment.content, fragment.is_compressible);
            encoded.set_content(std::move(buffer));
            encoded.set_blocks(std::string(view_bytes(std::span(blocks))));
          }
        });
      },
      [this, weak_self = weak_from_this(), weak_transfer = std::weak_ptr(transfer), part, failure] {
        const std::shared_ptr<CopySender> self = weak_self.lock();
        const std::shared_ptr<Transfer> current = weak_transfer.lock();
        if (!self || !current) return;
        if (!*failure) return send_message(*current, std::move(*part));
        if (is_storage_failure(**failure)) log_->record_read_error();
        const std::uint32_t index = part->fragments().rbegin()->index();
        if (const EntryPointer entry = current->unstored_entries[index].entry.lock())
          log_->remove_damaged_entries(*entry);
        end_transfer(current->receiver);
      });
}

// An offer overtakes the search's frames, and its reply does not wait for a disk.
void CopySender::restart_timeout(Transfer& transfer) {
  transfer.timeout = nullptr;
  if (transfer.unanswered_parts.empty()) return;
  const SearchTuning& tuning = node_.tuning;
  const Duration timeout =
      transfer.reply_count == 0
          ? 2 * tuning.silence_timeout
          : tuning.stall_timeout +
                tuning.max_time_per_byte * static_cast<std::int64_t>(get_copy_part_size(node_));
  transfer.timeout =
      environment_.clock->start_timer(timeout + environment_.peer_health->get_extra_timeout(),
                                      [this, receiver = transfer.receiver] {
                                        fail_transfer(receiver, kRefusalDelay);
                                        window_->fail_stalled_transfers(receiver);
                                      });
}

void CopySender::send_message(const Transfer& transfer, wire::CopyPart part) {
  part.set_job_id(job_id_);
  part.set_transfer_id(transfer.id);
  std::string message;
  message.reserve(part.ByteSizeLong() + sizeof(SearchMessageType));
  part.AppendToString(&message);
  append_trailer(message, SearchMessageType::kCopyPart);
  add_sum(counters_->pending, kCopiedByteCounter, message.size());
  add_sum(counters_->pending, kByteCounter, message.size());
  add_sum(counters_->pending, kMessageCounter, 2);
  environment_.network->send_message(
      transfer.receiver, part.sequence() == 0 ? Channel::kSearchControl : Channel::kSearchData,
      std::move(message));
}

void CopySender::remove_transfer(NodeId receiver) {
  if (const auto removed = transfers_.extract(receiver))
    window_->remove_transfer(*removed.mapped());
}

void CopySender::cancel_transfers() {
  while (!transfers_.empty()) remove_transfer(transfers_.begin()->first);
}

void CopySender::end_transfer(NodeId receiver) {
  remove_transfer(receiver);
  start_transfers();
}

void CopySender::fail_transfer(NodeId receiver, Duration duration) {
  remove_transfer(receiver);
  retry_times_[receiver] = environment_.clock->get_time() + duration;
  invalidate_copies(receiver);
}

void CopySender::handle_disconnect(NodeId peer) {
  transfers_.contains(peer) ? fail_transfer(peer, kReconnectDelay) : invalidate_copies(peer);
}

void CopySender::invalidate_copies(NodeId holder_id) {
  for (auto& [key, holders] : holders_) {
    if (holders.invalidate_holder(holder_id)) unconfirmed_keys_.insert(key);
  }
  start_transfers();
}

}  // namespace neroli
