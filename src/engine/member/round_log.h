#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "engine/log/search_log.h"
#include "engine/round/round_table.h"

namespace neroli {

// What one round adds to a member's log, and the entries that leaving members hand over. They enter
// the log only when the round has ended and is verified.
class RoundLog {
 public:
  RoundLog(SearchLog& log, const NodeResources& node, const RoundTable& table, RoundPlan& plan);

  // Adds tasks that copy the trace entries that, by the listings, no staying member holds, and
  // returns the routed runs that precede them. A record of earlier copies would also count those
  // that their receiver has lost.
  [[nodiscard]] std::string hand_over_trace_entries(const wire::SearchState& state,
                                                    const wire::ReplayPlan& plan, Slot destination);
  // The same for one entry of any kind.
  [[nodiscard]] std::string copy_entry(const EntryPointer& entry, Slot destination);

  void add_output(Slot destination, std::string routed_runs);
  void add_output_checksum(Slot destination, std::uint64_t checksum);
  // Returns the copy that the routed runs of `tag` belong to.
  LogEntry& get_received_copy(RoutedRunTag tag) { return received_copies_[tag]; }

  void publish_entries(const wire::SearchState& state);

 private:
  SearchLog& log_;
  const NodeResources& node_;
  Slot slot_;
  std::uint32_t slot_count_;
  RoundPlan& plan_;
  std::shared_ptr<EntryWriter> output_writer_;
  RoutedRunTag copy_count_ = 0;
  std::map<RoutedRunTag, LogEntry> received_copies_;
};

}  // namespace neroli
