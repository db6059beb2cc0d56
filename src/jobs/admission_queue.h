#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <set>

#include "jobs/job_rank.h"
#include "runtime/environment.h"

namespace neroli {

// The phases in which a job uses a node. AdmissionQueue::get_budget has the limits of each.
enum class JobPhase : std::uint8_t {
  kSearch,    // On its driver, from the start of the job to its end.
  kHandover,  // The same for a search that resumes while a stopping node waits for it.
  // The same for a job that passes the queue, by the forecast of its positions.
  kTinySearch,
  kSmallSearch,
  kMediumSearch,
  kLargeSearch,
  kHugeSearch,
  // A member runs tasks, and keeps its tables from being evicted. It divides the node's whole
  // capacity by rank.
  kTables,
};

// Returns the phase in which a job of so many estimated positions can pass the queue.
JobPhase classify_forecast(std::optional<double> position_count);

// The minimum that a phase needs.
struct PhaseDemand {
  JobPhase phase = JobPhase::kSearch;
  std::uint64_t memory_bytes = 0;
  std::uint32_t thread_count = 1;  // 0 if a share of machines or another phase accounts for them.
  bool is_idle = false;            // The job waits for something else than this node.
  bool is_parked = false;          // It is idle, and has released its puzzle.
  bool operator==(const PhaseDemand&) const = default;
};

class AdmissionQueue;

// One job's request for a phase, or its grant. It may outlive its queue. The handlers run from a
// timer, at most once, and may change or destroy any claim.
class AdmissionClaim {
 public:
  using Handler = std::function<void()>;

  AdmissionClaim(AdmissionQueue& queue, const JobRank& rank);
  AdmissionClaim(const AdmissionClaim&) = delete;
  AdmissionClaim& operator=(const AdmissionClaim&) = delete;
  ~AdmissionClaim() { release_claim(); }

  // Releases any grant, and waits for `demand`. `on_pause` later asks the holder to release the
  // memory as soon as it can.
  void request_grant(const PhaseDemand& demand, Handler on_grant, Handler on_pause = nullptr);
  // The same, but returns true instead of running `on_grant` if no other claim is affected.
  // Precondition: the phase is kTables.
  bool acquire_grant(const PhaseDemand& demand, Handler on_grant, Handler on_pause = nullptr);
  // Changes the demand of a grant without waiting. Does nothing unless the claim is granted.
  void update_grant(const PhaseDemand& demand, Handler on_pause = nullptr);
  void release_claim();
  // Adds the memory that the holder has measured and charged for its puzzle to the demand that
  // other claims see. Call it from `on_grant`.
  void set_puzzle_bytes(std::uint64_t byte_count) { puzzle_bytes_ = byte_count; }

  [[nodiscard]] bool is_granted() const { return state_ == State::kGranted; }
  [[nodiscard]] bool is_waiting() const { return state_ == State::kWaiting; }
  [[nodiscard]] const PhaseDemand& get_demand() const { return demand_; }

 private:
  friend class AdmissionQueue;
  enum class State : std::uint8_t { kReleased, kWaiting, kGranted };

  void set_state(State state, const PhaseDemand& demand);

  std::weak_ptr<AdmissionQueue> queue_;
  JobRank rank_;
  std::uint64_t sequence_;  // Orders the claims of one job.
  PhaseDemand demand_;
  std::uint64_t puzzle_bytes_ = 0;
  State state_ = State::kReleased;
  Handler on_grant_;
  Handler on_pause_;  // Null once it has run.
};

// Decides which phases of which jobs run on one node. Within each phase it grants by rank, and the
// threads of a lower SchedulingClass do not count. It pauses idle claims, and those of a lower rank
// in kTables. Must be owned by a std::shared_ptr. Not thread-safe.
class AdmissionQueue : public std::enable_shared_from_this<AdmissionQueue> {
 public:
  // `after_pass` runs whenever the queue has granted all that it can.
  explicit AdmissionQueue(
      const Environment& environment, std::function<void()> after_pass = [] {})
      : environment_(environment), after_pass_(std::move(after_pass)) {}

  [[nodiscard]] std::size_t count_waiting(JobPhase phase) const {
    return get_lane(phase).waiting.size();
  }
  [[nodiscard]] std::size_t count_granted(JobPhase phase) const {
    return get_lane(phase).granted.size();
  }

 private:
  friend class AdmissionClaim;

  struct Budget {
    std::size_t thread_count = SIZE_MAX;
    std::uint64_t memory_bytes = UINT64_MAX;
    std::size_t min_claim_count = 0;  // These are granted whatever memory_bytes is.
    std::size_t idle_pack_count = 0;  // Further idle claims count as threads against a pack.
    bool pauses_idle_claims = false;  // Only they count toward memory_bytes.
  };
  struct ClaimOrder {
    bool operator()(const AdmissionClaim* left, const AdmissionClaim* right) const;
  };
  using ClaimSet = std::set<AdmissionClaim*, ClaimOrder>;
  struct Lane {
    ClaimSet waiting;
    ClaimSet granted;
  };
  // A claim that cannot be granted may need another one to pause.
  struct Verdict {
    bool is_granted = false;
    AdmissionClaim* paused_claim = nullptr;
    bool is_due = false;  // It only waits for claims that pause.
  };

  [[nodiscard]] const Lane& get_lane(JobPhase phase) const {
    return lanes_.at(static_cast<std::size_t>(phase));
  }
  [[nodiscard]] Budget get_budget(JobPhase phase) const;
  [[nodiscard]] Verdict evaluate_claim(const AdmissionClaim& claim,
                                       const ClaimSet& due_claims) const;
  // Returns false if the searches of all phases leave no memory for `claim`.
  [[nodiscard]] bool has_search_memory(const AdmissionClaim& claim) const;
  [[nodiscard]] Verdict divide_capacity(const AdmissionClaim& claim,
                                        const ClaimSet& due_claims) const;
  // Returns false if no claim can be granted or paused.
  bool run_next_handler();
  void schedule_pass();

  const Environment& environment_;
  std::function<void()> after_pass_;
  std::array<Lane, static_cast<std::size_t>(JobPhase::kTables) + 1> lanes_;
  MemoryReservation search_memory_ = environment_.memory_accountant.charge_bytes(0);
  std::uint64_t claim_count_ = 0;
  std::unique_ptr<Timer> pass_timer_;
};

}  // namespace neroli
