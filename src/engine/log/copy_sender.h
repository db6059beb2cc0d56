#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "engine/log/search_log.h"

namespace neroli {

// Keeps a second copy of each protected entry of one log on another machine. It works in the
// background and outside the attempts, so no round waits for it, and the failure of a third node
// does not interrupt it. Must be owned by a std::shared_ptr.
class CopySender : public std::enable_shared_from_this<CopySender> {
 public:
  CopySender(Environment& environment, const NodeResources& node, std::string job_id,
             std::shared_ptr<SearchLog> log, std::shared_ptr<JobCounters> counters);

  // Copies a protected entry, unless another node is known to hold it.
  void add_entry(const wire::EntryHeader& header);
  // Records that `holder_id` holds the entry too.
  void set_holder(const wire::EntryHeader& header, NodeId holder_id);
  // Asks the holder of each protected entry whether it still has its copy, and replaces lost ones.
  void verify_copies();

  // Returns true if every protected entry up to `step` has a second copy.
  [[nodiscard]] bool has_copies(std::uint64_t step) const;

  void handle_reply(NodeId sender, const wire::CopyReply& reply);
  void handle_disconnect(NodeId peer);

 private:
  // A part of the entry with `index` in the offer.
  struct Fragment {
    std::uint32_t index = 0;
    EntryContent content;
    bool is_last = false;
  };
  // The copying of several entries to one receiver. It has one unanswered message at a time.
  struct Transfer {
    NodeId receiver = 0;
    std::uint64_t id = 0;
    std::uint32_t sequence = 0;  // Of the unanswered message, or else of the next one.
    EntryList entries;           // As offered. Those that are stored become null.
    std::deque<Fragment> unsent_fragments;
    MemoryReservation memory;
    std::unique_ptr<Timer> timeout;
  };

  void start_transfers();
  // Returns the neighbors that have not failed recently, the best receiver first.
  [[nodiscard]] std::vector<NodeId> list_receivers() const;
  void send_offer(Transfer& transfer);
  void send_next_part(const std::shared_ptr<Transfer>& transfer);
  void send_message(Transfer& transfer, wire::CopyPart part);
  void end_transfer(NodeId receiver);
  // The next transfers use other receivers for `duration`.
  void fail_transfer(NodeId receiver, Duration duration);
  void invalidate_copies(NodeId holder_id);

  Environment& environment_;
  const NodeResources& node_;
  std::string job_id_;
  std::shared_ptr<SearchLog> log_;
  std::shared_ptr<JobCounters> counters_;

  std::map<EntryKey, NodeId> holder_ids_;  // The last known ones.
  std::set<EntryKey> unconfirmed_keys_;
  std::map<NodeId, TimePoint> retry_times_;
  std::map<NodeId, std::shared_ptr<Transfer>> transfers_;  // By receiver.
  std::unique_ptr<Timer> timer_;
};

}  // namespace neroli
