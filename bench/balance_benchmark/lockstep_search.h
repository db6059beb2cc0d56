#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <vector>

#include "engine/resources/speed_estimate.h"
#include "engine/round/member_table.h"
#include "puzzle/puzzle.h"
#include "testing/simulation/disk.h"

namespace neroli {

// What one member did in one round. Only the durations, which are CPU times, vary between runs.
struct MemberRound {
  std::uint64_t expanded_count = 0;
  std::uint64_t candidate_bytes = 0;  // Sent, counted once per hop.
  std::uint64_t migrated_bytes = 0;   // The same for the other roles.
  // Its estimated search and tables, and the bytes that it sends and receives, without relays.
  Duration modeled_time{};
  Duration task_time{};
  Duration balancing_time{};  // All other time in MemberTable, and parsing the merged report.
};

struct RoundRecord {
  std::vector<MemberRound> members;  // By slot.
  std::size_t summary_size = 0;      // The merged report, in bytes.
  std::size_t range_count = 0;
  bool is_widening = false;  // Some members only receive runs.
};

// Runs the MemberTables of a search on one-core nodes in one process, without a network. A member's
// reported speed follows from its load and its slowdown, so all decisions are reproducible.
class LockstepSearch {
 public:
  LockstepSearch(const Puzzle& puzzle, std::size_t member_count, const SearchTuning& tuning,
                 std::size_t thread_count, RepresentationKind kind = RepresentationKind::kAuto);

  [[nodiscard]] const wire::SearchState& get_state() const;
  // From the next round on, `slot` takes `factor` times as long as other members for a load.
  void set_slowdown(Slot slot, double factor) { members_[slot].slowdown = factor; }
  // Precondition: !is_search_ended(get_state()).
  RoundRecord run_round();

 private:
  struct Member {
    std::unique_ptr<MemberTable> table;  // Null beyond the width.
    SpeedEstimate speed;
    double slowdown = 1;
    std::vector<std::pair<Slot, std::string>> routed_runs;
  };

  void visit_slots(std::size_t width, const std::function<void(Slot)>& visit) const;
  void run_tasks(Member& member, MemberRound& record);
  void deliver_routed_runs(Slot source, RoundRecord& round);
  void adjust_width();

  std::size_t thread_count_;
  simulation::Disk disk_;
  std::unique_ptr<FileSystem> file_system_ = disk_.mount_file_system();
  std::shared_ptr<const AttemptContext> context_;
  std::vector<Member> members_;
};

}  // namespace neroli
