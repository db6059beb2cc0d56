#include "jobs/admission_queue.h"

#include <algorithm>
#include <utility>

#include "base/probe.h"

namespace neroli {
namespace {

// Such a phase charges its memory itself, as it allocates.
bool divides_capacity(JobPhase phase) { return phase == JobPhase::kTables; }

bool passes_queue(JobPhase phase) {
  return phase >= JobPhase::kTinySearch && phase <= JobPhase::kHugeSearch;
}

}  // namespace

// A tiny search rarely waits for a share. The others exist because a forecast can be far too high.
JobPhase classify_forecast(std::optional<double> position_count) {
  if (!position_count || *position_count > 1 << 26) return JobPhase::kHugeSearch;
  if (*position_count > 1 << 23) return JobPhase::kLargeSearch;
  if (*position_count > 1 << 21) return JobPhase::kMediumSearch;
  return *position_count > 1 << 19 ? JobPhase::kSmallSearch : JobPhase::kTinySearch;
}

AdmissionQueue::Budget AdmissionQueue::get_budget(JobPhase phase) const {
  const std::size_t thread_count = environment_.compute_executor->get_thread_count();
  const std::uint64_t capacity_bytes = environment_.memory_accountant.get_capacity_bytes();
  // Searches beyond one per thread keep the threads busy between two depths.
  const std::size_t search_count = std::max<std::size_t>(4, 2 * thread_count);
  switch (phase) {
    case JobPhase::kSearch:
      return {search_count, capacity_bytes / 6, /*min_claim_count=*/4, /*idle_pack_count=*/64};
    case JobPhase::kHandover:
      return {thread_count, capacity_bytes / 8, /*min_claim_count=*/2, /*idle_pack_count=*/SIZE_MAX,
              /*pauses_idle_claims=*/true};
    case JobPhase::kHugeSearch:
      return {1, capacity_bytes / 32, /*min_claim_count=*/1, /*idle_pack_count=*/0,
              /*pauses_idle_claims=*/true};
    case JobPhase::kTables:
      return {};
    default:
      return {2, capacity_bytes / 32, /*min_claim_count=*/2, /*idle_pack_count=*/0,
              /*pauses_idle_claims=*/true};
  }
}

// The oldest jobs start in kSearch, so the newest ones pass the queue.
bool AdmissionQueue::ClaimOrder::operator()(const AdmissionClaim* left,
                                            const AdmissionClaim* right) const {
  const auto get_key = [](const AdmissionClaim* claim) {
    JobRank rank = claim->rank_;
    if (passes_queue(claim->demand_.phase)) rank.submitted_at_us = ~rank.submitted_at_us;
    return std::pair(rank, claim->sequence_);
  };
  return get_key(left) < get_key(right);
}

AdmissionQueue::Verdict AdmissionQueue::evaluate_claim(const AdmissionClaim& claim,
                                                       const ClaimSet& due_claims) const {
  const JobPhase phase = claim.demand_.phase;
  const Budget budget = get_budget(phase);
  std::size_t claim_count = 0;
  std::size_t thread_count = 0;
  std::size_t idle_count = 0;
  std::uint64_t memory_bytes = 0;
  AdmissionClaim* idle_claim = nullptr;
  for (AdmissionClaim* holder : get_lane(phase).granted) {
    if (holder->demand_.is_idle || !budget.pauses_idle_claims)
      memory_bytes += holder->demand_.memory_bytes;
    if (holder->demand_.is_idle && holder->on_pause_) idle_claim = holder;
    if (holder->rank_.scheduling_class > claim.rank_.scheduling_class) continue;
    ++claim_count;
    thread_count += holder->demand_.thread_count;
    idle_count += holder->demand_.is_idle ? 1 : 0;
  }
  // Each idle search keeps a frontier, and a pack can have thousands of jobs.
  if (claim.rank_.scheduling_class.is_in_pack)
    thread_count += idle_count - std::min(idle_count, budget.idle_pack_count);
  if (thread_count >= budget.thread_count) return {};
  if ((claim_count >= budget.min_claim_count && memory_bytes > budget.memory_bytes) ||
      (!divides_capacity(phase) && !has_search_memory(claim)))
    return {.paused_claim = budget.pauses_idle_claims ? idle_claim : nullptr};
  return divides_capacity(phase) ? divide_capacity(claim, due_claims) : Verdict{.is_granted = true};
}

// The Budgets assume small puzzles, and no eviction frees a large one. A phase can still run one
// search, so that no job waits for a lower class, a stopping node or a long search, unless it has a
// large puzzle itself and passes the queue.
bool AdmissionQueue::has_search_memory(const AdmissionClaim& claim) const {
  const std::uint64_t capacity_bytes = environment_.memory_accountant.get_capacity_bytes();
  const std::uint64_t max_small_bytes = capacity_bytes / 16;
  const PhaseDemand& demand = claim.demand_;
  std::uint64_t puzzle_bytes = 0;
  bool is_first = true;
  for (const Lane& lane : lanes_) {
    for (const AdmissionClaim* holder : lane.granted) {
      if (holder->demand_.is_parked) continue;
      puzzle_bytes += holder->puzzle_bytes_;
      is_first &= holder->demand_.phase != demand.phase ||
                  holder->rank_.scheduling_class > claim.rank_.scheduling_class;
    }
  }
  if (is_first && (demand.phase <= JobPhase::kTinySearch || demand.memory_bytes <= max_small_bytes))
    return true;
  return puzzle_bytes <= max_small_bytes ||
         puzzle_bytes + search_memory_.get_byte_count() + demand.memory_bytes <= capacity_bytes / 2;
}

// All nodes rank the jobs alike, so two distributed searches never wait for each other.
AdmissionQueue::Verdict AdmissionQueue::divide_capacity(const AdmissionClaim& claim,
                                                        const ClaimSet& due_claims) const {
  std::uint64_t higher_bytes = 0;
  std::uint64_t lower_bytes = 0;
  std::uint64_t pausing_bytes = 0;
  AdmissionClaim* paused_claim = nullptr;
  const auto get_pause_order = [](const AdmissionClaim* holder) {
    return std::pair(holder->demand_.memory_bytes, holder->rank_);
  };
  for (const AdmissionClaim* due : due_claims)
    higher_bytes += due->rank_ < claim.rank_ ? due->demand_.memory_bytes : 0;
  for (AdmissionClaim* holder : get_lane(JobPhase::kTables).granted) {
    if (holder->rank_ < claim.rank_) higher_bytes += holder->demand_.memory_bytes;
    if (holder->rank_ <= claim.rank_) continue;
    (holder->on_pause_ ? lower_bytes : pausing_bytes) += holder->demand_.memory_bytes;
    if (holder->on_pause_ &&
        (paused_claim == nullptr || get_pause_order(holder) > get_pause_order(paused_claim)))
      paused_claim = holder;
  }
  const auto fits_beside = [&](std::uint64_t byte_count) {
    return byte_count == 0 || byte_count + claim.demand_.memory_bytes <=
                                  environment_.memory_accountant.get_capacity_bytes();
  };
  if (!fits_beside(higher_bytes)) return {};
  if (fits_beside(higher_bytes + lower_bytes + pausing_bytes)) return {.is_granted = true};
  return {.paused_claim = fits_beside(higher_bytes + lower_bytes) ? nullptr : paused_claim,
          .is_due = true};
}

bool AdmissionQueue::run_next_handler() {
  // Only tables differ so much in their demands that a later claim may fit where the first does
  // not.
  ClaimSet candidates = get_lane(JobPhase::kTables).waiting;
  for (const Lane& lane : lanes_) {
    if (!lane.waiting.empty()) candidates.insert(*lane.waiting.begin());
  }
  ClaimSet due_claims;
  for (AdmissionClaim* claim : candidates) {
    const Verdict verdict = evaluate_claim(*claim, due_claims);
    if (verdict.is_granted) {
      claim->set_state(AdmissionClaim::State::kGranted, claim->demand_);
      std::exchange(claim->on_grant_, nullptr)();
      return true;
    }
    if (verdict.paused_claim != nullptr) {
      record_probe("admission.pause_claim");
      std::exchange(verdict.paused_claim->on_pause_, nullptr)();
      return true;
    }
    if (verdict.is_due) due_claims.insert(claim);
  }
  return false;
}

void AdmissionQueue::schedule_pass() {
  if (pass_timer_ || std::ranges::all_of(lanes_, &ClaimSet::empty, &Lane::waiting)) return;
  pass_timer_ = environment_.clock->start_timer({}, [this] {
    while (run_next_handler()) {
    }
    const std::unique_ptr<Timer> timer = std::move(pass_timer_);
    after_pass_();
  });
}

AdmissionClaim::AdmissionClaim(AdmissionQueue& queue, const JobRank& rank)
    : queue_(queue.weak_from_this()), rank_(rank), sequence_(queue.claim_count_++) {}

void AdmissionClaim::set_state(State state, const PhaseDemand& demand) {
  const std::shared_ptr<AdmissionQueue> queue = queue_.lock();
  if (!queue || (state == state_ && demand == demand_)) return;
  const auto get_claims = [&]() -> auto& {
    AdmissionQueue::Lane& lane = queue->lanes_.at(static_cast<std::size_t>(demand_.phase));
    return is_granted() ? lane.granted : lane.waiting;
  };
  const auto get_charge = [this] {
    return is_granted() && !divides_capacity(demand_.phase) ? demand_.memory_bytes : 0;
  };
  const std::uint64_t other_bytes = queue->search_memory_.get_byte_count() - get_charge();
  get_claims().erase(this);
  state_ = state;
  demand_ = demand;
  if (state_ != State::kReleased) get_claims().insert(this);
  queue->search_memory_.set_byte_count(other_bytes + get_charge());
  queue->schedule_pass();
}

void AdmissionClaim::request_grant(const PhaseDemand& demand, Handler on_grant, Handler on_pause) {
  on_grant_ = std::move(on_grant);
  on_pause_ = std::move(on_pause);
  set_state(State::kWaiting, demand);
}

bool AdmissionClaim::acquire_grant(const PhaseDemand& demand, Handler on_grant, Handler on_pause) {
  release_claim();
  demand_ = demand;
  const std::shared_ptr<AdmissionQueue> queue = queue_.lock();
  const auto has_earlier_claim = [this](const AdmissionQueue::Lane& lane) {
    return !lane.waiting.empty() && (*lane.waiting.begin())->rank_ < rank_;
  };
  if (queue && !has_earlier_claim(queue->get_lane(JobPhase::kTables)) &&
      queue->evaluate_claim(*this, {}).is_granted) {
    on_pause_ = std::move(on_pause);
    set_state(State::kGranted, demand);
    return true;
  }
  request_grant(demand, std::move(on_grant), std::move(on_pause));
  return false;
}

void AdmissionClaim::update_grant(const PhaseDemand& demand, Handler on_pause) {
  if (!is_granted() || demand == demand_) return;
  on_pause_ = std::move(on_pause);
  set_state(State::kGranted, demand);
}

void AdmissionClaim::release_claim() { set_state(State::kReleased, demand_); }

}  // namespace neroli
