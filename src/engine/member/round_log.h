#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "engine/log/search_log.h"
#include "engine/round/round_table.h"

namespace neroli {

// Returns the slot that keeps the checkpoints of `slot`: the next one below `width` on another
// machine, in its row of the grid if possible. Precondition: width > 1.
Slot choose_replica_slot(const wire::SearchState& state, Slot slot, std::uint32_t width,
                         const Environment& environment);

// What one round adds to a member's log, and the entries that it copies between members. They enter
// the log only when the round has ended and is verified.
class RoundLog {
 public:
  RoundLog(SearchLog& log, const MemoryPlan& memory, Slot slot, RoundPlan& plan);

  // These add tasks that send entries to `destination`, and return the parcels that precede those.
  [[nodiscard]] std::string copy_entry(const EntryPointer& entry, Slot destination);
  // Copies the trace entries and the checkpoints that none of the first `member_count` members
  // holds as well. With `only_repairs`, omits those that have never had a second copy. A
  // later slot copies only checkpoints.
  [[nodiscard]] std::string copy_unreplicated_entries(const wire::SearchState& state,
                                                      int member_count, Slot destination,
                                                      bool only_repairs);
  // Copies the trace entries that, by the listings, no staying member holds. A record of earlier
  // copies would also count those that their receiver has never stored, or has lost.
  [[nodiscard]] std::string hand_over_trace_entries(const wire::SearchState& state,
                                                    const wire::ReplayPlan& plan, Slot destination);

  void add_output(Slot destination, std::string parcels);
  // Returns the copy that the parcels of `tag` belong to.
  LogEntry& get_received_copy(ParcelTag tag) { return received_copies_[tag]; }

  void publish_entries(const wire::SearchState& state);

 private:
  SearchLog& log_;
  const MemoryPlan& memory_;
  Slot slot_;
  RoundPlan& plan_;
  std::shared_ptr<EntryWriter> output_writer_;
  ParcelTag copy_count_ = 0;
  std::vector<std::pair<EntryPointer, Slot>> sent_entries_;
  std::map<ParcelTag, LogEntry> received_copies_;
};

}  // namespace neroli
