#include "cluster/scheduling/oversized_jobs.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <ranges>
#include <utility>

#include "jobs/outcome_codec.h"

namespace neroli {
namespace {

// Long enough for a reboot of the larger node's machine.
constexpr std::chrono::minutes kLargerNodeTimeout{10};

std::string describe_timeout(const std::vector<NodeId>& absent_ids) {
  constexpr int kMaxListedNodeCount = 8;
  return fmt::format(
      "the job needs more memory than any running node has, and has waited {} minutes for node "
      "{}{}; start a larger node or raise --memory, and submit the puzzle again",
      kLargerNodeTimeout.count(),
      fmt::join(absent_ids | std::views::take(kMaxListedNodeCount), " or "),
      std::ssize(absent_ids) > kMaxListedNodeCount ? " or others" : "");
}

}  // namespace

OversizedJobs::OversizedJobs(Environment& environment, Gatherer& gatherer,
                             const Membership& membership, RestartHandler restart_job,
                             FailureHandler fail_job)
    : environment_(environment),
      gatherer_(gatherer),
      membership_(membership),
      restart_job_(std::move(restart_job)),
      fail_job_(std::move(fail_job)) {}

void OversizedJobs::add_job(const JobRank& rank, Outcome outcome, SearchProgress& progress,
                            bool is_idle) {
  constexpr std::uint64_t kCapacityDivisor = 16;
  // One encoded byte can decode to a 64-bit integer.
  std::size_t byte_count = sizeof(std::uint64_t) *
                           (progress.depth_histogram.size() + progress.distance_histogram.size() +
                            (outcome ? encode_outcome(*outcome).ByteSizeLong() : 0));
  if (memory_.get_byte_count() + byte_count >
      environment_.memory_accountant.get_capacity_bytes() / kCapacityDivisor) {
    byte_count = 0;
    outcome = nullptr;
    progress.depth_histogram = std::vector<std::uint64_t>();
    progress.distance_histogram = std::vector<std::uint64_t>();
  }
  memory_.set_byte_count(memory_.get_byte_count() + byte_count);
  const TimePoint deadline = environment_.clock->get_time() + kLargerNodeTimeout;
  jobs_.emplace(rank, Entry{std::move(outcome), byte_count, deadline, is_idle});
  if (!timer_) schedule_check();
}

void OversizedJobs::remove_job(const JobRank& rank) {
  if (const auto job = jobs_.extract(rank))
    memory_.set_byte_count(memory_.get_byte_count() - job.mapped().byte_count);
}

void OversizedJobs::hand_over_outcomes() {
  for (const auto& [rank, job] : jobs_) {
    if (!job.outcome || job.outcome->statistics.bytes_sent == 0) continue;
    request_driver_handover(environment_, gatherer_, membership_, format_job_id(rank.id),
                            environment_.node_id, environment_.generate_random(),
                            /*is_planned=*/true, job.outcome.get());
  }
}

void OversizedJobs::schedule_check() {
  constexpr Duration kCheckInterval = std::chrono::seconds(2);
  timer_ = environment_.clock->start_timer(kCheckInterval, [this] {
    find_largest_node(environment_, gatherer_, membership_,
                      std::bind_front(&OversizedJobs::handle_largest_node, this));
  });
}

// A job stays until its record names another driver, because a request can be lost.
void OversizedJobs::handle_largest_node(const LargestNode& node) {
  constexpr int kMaxHandoverCount = 256;
  timer_ = nullptr;
  if (node.ready_id) {
    for (const auto& [rank, job] : jobs_ | std::views::take(kMaxHandoverCount)) {
      send_handover(gatherer_, *node.ready_id, format_job_id(rank.id), environment_.node_id,
                    /*is_planned=*/true, job.outcome.get(), /*awaits_invitation=*/false,
                    job.is_idle);
    }
  } else if (!node.may_be_down) {
    memory_.set_byte_count(0);
    for (const auto& [rank, job] : std::exchange(jobs_, {})) restart_job_(rank, job.outcome);
  } else {
    fail_expired_jobs(node.absent_ids);
  }
  if (!jobs_.empty()) schedule_check();
}

void OversizedJobs::fail_expired_jobs(const std::vector<NodeId>& absent_ids) {
  const TimePoint now = environment_.clock->get_time();
  std::vector<JobRank> expired_ranks;
  for (const auto& [rank, job] : jobs_) {
    if (job.deadline <= now) expired_ranks.push_back(rank);
  }
  for (const JobRank& rank : expired_ranks) {
    remove_job(rank);
    fail_job_(rank.id, describe_timeout(absent_ids));
  }
}

}  // namespace neroli
