#pragma once

#include <cstdint>
#include <deque>
#include <list>
#include <map>
#include <memory>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "engine/log/copy_holders.h"
#include "engine/log/search_log.h"

namespace neroli {

// Keeps SearchLog::get_copy_count copies of each protected entry on other machines. It works in the
// background and outside the attempts, so no round waits for it, and the failure of a third node
// does not interrupt it. Must be owned by a std::shared_ptr.
class CopySender : public std::enable_shared_from_this<CopySender> {
 public:
  class Window;

  CopySender(Environment& environment, const NodeResources& node, std::string job_id,
             std::shared_ptr<SearchLog> log, std::shared_ptr<JobCounters> counters,
             std::shared_ptr<Window> window);

  // Copies a protected entry, unless another node is known to hold it.
  void add_entry(const wire::EntryHeader& header);
  // Records that `holder_id` holds the entry too, and believes that `other_ids` do.
  void set_holder(const EntryKey& key, NodeId holder_id, std::span<const NodeId> other_ids = {});
  // Asks the holder of each protected entry whether it still has its copy, and replaces lost ones.
  void verify_copies();

  // Returns true if every protected entry up to `step` has its copies.
  [[nodiscard]] bool has_copies(std::uint64_t step) const;
  // Returns true if some of those copies are missing, but a transfer or a write is under way.
  [[nodiscard]] bool is_copying(std::uint64_t step) const;
  // Returns true if this machine's own entries of the checkpoint of `step` are on a node.
  [[nodiscard]] bool is_stored_on_nodes(std::uint64_t step) const;

  void handle_reply(NodeId sender, const wire::CopyReply& reply);
  void handle_disconnect(NodeId peer);
  // Releases the job's share of the window. Precondition: the log is closed.
  void cancel_transfers();

 private:
  // A part of the entry with `index` in the offer.
  struct Fragment {
    std::uint32_t index = 0;
    EntryContent content;
    bool is_compressible = false;
    bool is_last = false;
  };
  struct UnansweredPart {
    TimePoint start_time;
    MemoryReservation memory;
  };
  struct Offer {
    EntryPointer entry;
    std::vector<NodeId> holder_ids;  // From choose_holders.
  };
  struct OfferedEntry {
    EntryKey key;
    std::weak_ptr<const LogEntry> entry;  // Only the unsent fragments keep its runs in memory.
  };
  // The copying of several entries to one receiver.
  struct Transfer {
    CopySender* owner = nullptr;
    NodeId receiver = 0;
    std::uint64_t id = 0;
    std::size_t part_size = 0;
    std::uint32_t reply_count = 0;
    TimePoint start_time;
    std::uint64_t sent_bytes = 0;                            // Before compression.
    std::map<std::uint32_t, OfferedEntry> unstored_entries;  // By index in the offer.
    std::deque<Fragment> unsent_fragments;
    std::deque<UnansweredPart> unanswered_parts;
    std::unique_ptr<Timer> timeout;
  };

  void start_transfers();
  // Returns the machines that have not failed recently, the best receiver first.
  [[nodiscard]] std::vector<NodeId> list_receivers(bool prefers_nodes) const;
  // Returns the machines that should hold the entry: first the confirmed ones, then `active_ids`,
  // which are receiving it, and then some of `receivers`, which is not empty.
  [[nodiscard]] std::vector<NodeId> choose_holders(const wire::EntryHeader& header,
                                                   const std::vector<NodeId>& active_ids,
                                                   const std::vector<NodeId>& receivers);
  // Returns true if only workers hold the entry, and this one must give a node a copy.
  [[nodiscard]] bool lacks_copy_on_node(const wire::EntryHeader& header, NodeId holder_id) const;
  void send_offer(Transfer& transfer, const std::vector<Offer>& offers);
  // Removes the leading unsent fragments of entries that are stored or no longer protected.
  void skip_obsolete_fragments(Transfer& transfer) const;
  // Ends `transfer` instead if it has no unsent fragment and no unanswered part.
  void send_next_part(const std::shared_ptr<Transfer>& transfer);
  void record_duration(const Transfer& transfer);
  void restart_timeout(Transfer& transfer);
  void send_message(const Transfer& transfer, wire::CopyPart part);
  void remove_transfer(NodeId receiver);
  void end_transfer(NodeId receiver);
  // The next transfers use other receivers for `duration`.
  void fail_transfer(NodeId receiver, Duration duration);
  void invalidate_copies(NodeId holder_id);

  Environment& environment_;
  const NodeResources& node_;
  std::string job_id_;
  std::shared_ptr<SearchLog> log_;
  std::shared_ptr<JobCounters> counters_;
  std::shared_ptr<Window> window_;

  std::map<EntryKey, CopyHolders> holders_;
  std::size_t copy_count_ = 1;  // The log's, at the last add_entry.
  std::set<EntryKey> unconfirmed_keys_;
  std::map<NodeId, TimePoint> retry_times_;
  std::set<NodeId> refusing_ids_;                          // Since the last checkpoint.
  std::map<NodeId, std::shared_ptr<Transfer>> transfers_;  // By receiver.
  std::unique_ptr<Timer> timer_;
};

// Limits the unanswered parts of all CopySenders of one node, and schedules their transfers
// round-robin. A receiver without an unanswered part always gets one, so a stalled receiver blocks
// no other.
class CopySender::Window {
 public:
  Window(Clock& clock, const NodeResources& node) : clock_(clock), node_(node) {}

  // Precondition: the receiver has accepted the offer of `transfer`.
  void add_transfer(const std::shared_ptr<Transfer>& transfer);
  // The other transfers get the released capacity in a later event.
  void remove_transfer(const Transfer& transfer);
  // Adapts the window of `receiver`, which has answered a part after `delay`.
  void record_reply(NodeId receiver, Duration delay);
  // Sends parts until the window is full or no transfer has an unsent fragment.
  void send_parts();
  // Fails all transfers to `receiver` if it has answered no part for tuning.stall_timeout.
  void fail_stalled_transfers(NodeId receiver);

 private:
  struct ReceiverState {
    std::size_t window_size = 1;  // The most unanswered parts.
    TimePoint reply_time;         // Of the latest part, or else of the first offer.
  };

  [[nodiscard]] std::vector<std::shared_ptr<Transfer>> list_transfers() const;

  Clock& clock_;
  const NodeResources& node_;
  std::list<std::weak_ptr<Transfer>> transfers_;  // The least recently served first.
  std::map<NodeId, ReceiverState> receivers_;     // Those of transfers_.
  std::unique_ptr<Timer> timer_;
};

}  // namespace neroli
