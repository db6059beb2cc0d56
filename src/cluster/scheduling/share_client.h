#pragma once

#include <cstdint>
#include <map>
#include <memory>

#include "cluster/membership/membership.h"
#include "jobs/job_rank.h"
#include "jobs/search_service.h"

namespace neroli {

// A driver's side of the machine shares. It keeps sending its requests, with the shares that it
// holds, to the coordinator, so a new coordinator rebuilds its state from them. Without a
// coordinator, a job keeps its share.
class ShareClient {
 public:
  // `handle_silence` runs repeatedly while a known coordinator has long answered no request.
  ShareClient(Environment& environment, Gatherer& gatherer, const Membership& membership,
              std::function<void()> handle_silence)
      : environment_(environment),
        gatherer_(gatherer),
        membership_(membership),
        handle_silence_(std::move(handle_silence)) {}

  // See SearchHost::request_share.
  void request_share(const JobRank& rank, std::uint32_t generation, const ShareDemand& demand,
                     ShareHandler on_share);
  // Does nothing if the job has no request.
  void release_share(const JobId& job_id);
  [[nodiscard]] bool has_request(const JobId& job_id) const { return requests_.contains(job_id); }
  [[nodiscard]] bool has_machines(const JobId& job_id) const;

  void handle_view_update();
  void handle_shares(const wire::Shares& message);

 private:
  struct Request {
    wire::ShareRequest message;
    ShareHandler on_share;
  };

  void schedule_send(Duration delay);
  void send_requests();

  Environment& environment_;
  Gatherer& gatherer_;
  const Membership& membership_;
  std::function<void()> handle_silence_;
  Ballot ballot_;
  std::map<JobId, Request> requests_;
  std::uint64_t sequence_ = 0;
  std::optional<TimePoint> silence_start_time_;  // Of the first request since the last answer.
  TimePoint send_time_ = TimePoint::max();
  std::unique_ptr<Timer> send_timer_;
};

// The coordinator drops the requests of a driver that has not repeated them for this long.
inline constexpr Duration kShareRequestLifetime = std::chrono::seconds(3);

}  // namespace neroli
