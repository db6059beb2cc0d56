#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <vector>

#include "engine/protocol/engine.pb.h"
#include "engine/protocol/search_tuning.h"

namespace neroli {

// Estimates how many further machines would shorten a search by more than their set-up and their
// likely loss cost it. Lives as long as its driver, and performs no I/O. See
// journal/rented-workers.md.
class JoinPolicy {
 public:
  explicit JoinPolicy(const SearchTuning& tuning) : tuning_(tuning) {}

  // `state` is the state after a round that took `elapsed`.
  void add_round(const wire::SearchState& state, Duration elapsed, TimePoint now);
  // A failure or a handover has ended the attempt.
  void begin_outage(TimePoint now);
  // `worker_ids` are all live workers, whether they are members or not.
  void observe_workers(std::vector<NodeId> worker_ids, TimePoint now);

  // Returns how many of `candidate_count` workers should join `member_count` machines.
  [[nodiscard]] std::size_t count_joining_workers(std::size_t member_count,
                                                  std::size_t candidate_count) const;
  // Returns false if `new_count` machines, a small addition to `member_count`, would save less time
  // than all members wait for their tables.
  [[nodiscard]] bool is_join_repaid(std::size_t member_count, std::size_t new_count) const;
  // Returns true if workers fail so often that none should join `member_count` machines.
  [[nodiscard]] bool are_workers_short_lived(std::size_t member_count) const {
    return estimate_max_width() < static_cast<double>(member_count + 1);
  }
  // Returns the number of machines that are worth starting for this search, at least 1.
  [[nodiscard]] std::uint32_t count_repaying_machines() const;

 private:
  void end_outage(TimePoint now);
  // Returns the last round's load over that of kTrendRoundCount rounds earlier, or 1 if unknown.
  [[nodiscard]] double compute_growth() const;
  // At the current width.
  [[nodiscard]] double estimate_remaining_seconds() const;
  // Returns the time in which each of `member_count` members builds its tables and gets its runs.
  [[nodiscard]] double estimate_setup_seconds(std::size_t member_count) const;
  // Returns the width beyond which a further worker's loss costs more than the worker has saved.
  [[nodiscard]] double estimate_max_width() const;

  const SearchTuning& tuning_;
  std::deque<std::uint64_t> loads_;  // Of the last steps in one representation.
  std::uint64_t representation_id_ = 0;
  std::uint64_t depth_ = 0;
  std::uint32_t width_ = 1;
  double table_seconds_ = 0;  // For one machine to build all tables.
  double round_seconds_ = 0;  // A moving average.
  std::optional<TimePoint> round_end_time_;

  std::optional<TimePoint> outage_start_time_;  // Until the next timed round ends.
  double outage_seconds_ = 0;
  std::uint64_t outage_count_ = 0;

  std::vector<NodeId> worker_ids_;  // Ascending.
  TimePoint observation_time_;
  TimePoint departure_time_ = TimePoint::min();
  double worker_seconds_ = 0;
  std::uint64_t departure_count_ = 0;  // Workers that leave together count once.
};

}  // namespace neroli
