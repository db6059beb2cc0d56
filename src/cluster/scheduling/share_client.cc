#include "cluster/scheduling/share_client.h"

#include <utility>

namespace neroli {
namespace {

constexpr Duration kShareRefreshInterval = std::chrono::milliseconds(500);
// By then, a dead coordinator has been replaced.
constexpr Duration kMaxSilenceDuration = std::chrono::seconds(10);

}  // namespace

void ShareClient::request_share(const JobRank& rank, std::uint32_t generation,
                                const ShareDemand& demand, ShareHandler on_share) {
  Request& request = requests_[rank.id];
  request.on_share = std::move(on_share);
  wire::ShareRequest& message = request.message;
  // No share depends on this count, so its change waits for the next refresh.
  message.set_repaying_machine_count(demand.repaying_machine_count);
  const std::string earlier_message = message.SerializeAsString();
  message.set_job_id(encode_job_id(rank.id));
  message.set_generation(generation);
  message.set_negated_priority(rank.scheduling_class.negated_priority);
  message.set_is_in_pack(rank.scheduling_class.is_in_pack);
  message.set_submitted_at_us(rank.submitted_at_us);
  message.set_useful_machine_count(demand.useful_machine_count);
  message.mutable_preferred_ids()->Assign(demand.preferred_ids.begin(), demand.preferred_ids.end());
  message.set_min_capacity_bytes(demand.min_capacity_bytes);
  if (message.SerializeAsString() != earlier_message) schedule_send({});
}

void ShareClient::release_share(const JobId& job_id) {
  if (requests_.erase(job_id) > 0) schedule_send({});
}

bool ShareClient::has_machines(const JobId& job_id) const {
  return has_request(job_id) && !requests_.at(job_id).message.share().machine_ids().empty();
}

void ShareClient::handle_view_update() {
  const bool has_new_coordinator =
      std::exchange(ballot_, membership_.get_ballot()) != membership_.get_ballot();
  if (has_new_coordinator) silence_start_time_.reset();
  if (has_new_coordinator && !requests_.empty()) schedule_send({});
}

void ShareClient::handle_shares(const wire::Shares& message) {
  for (const wire::Share& share : message.shares()) {
    if (share.job_id().size() != sizeof(JobId)) continue;
    const auto found = requests_.find(decode_job_id(share.job_id()));
    if (found == requests_.end()) continue;
    *found->second.message.mutable_share() = share;
    // A copy, because the handler may replace or release its request.
    const ShareHandler on_share = found->second.on_share;
    on_share({{share.machine_ids().begin(), share.machine_ids().end()}, share.blocking_job_id()});
  }
}

void ShareClient::schedule_send(Duration delay) {
  const TimePoint time = environment_.clock->get_time() + delay;
  if (time >= send_time_) return;
  send_time_ = time;
  send_timer_ = environment_.clock->start_timer(delay, [this] { send_requests(); });
}

void ShareClient::send_requests() {
  send_time_ = TimePoint::max();
  if (!requests_.empty()) schedule_send(kShareRefreshInterval);
  const std::optional<NodeId> coordinator_id = membership_.get_coordinator_id();
  if (!coordinator_id) return silence_start_time_.reset();
  const TimePoint now = environment_.clock->get_time();
  silence_start_time_ =
      requests_.empty() ? std::nullopt : std::optional(silence_start_time_.value_or(now));
  if (now - silence_start_time_.value_or(now) >= kMaxSilenceDuration) handle_silence_();
  wire::SchedulerRequest envelope;
  wire::ShareRequests& message = *envelope.mutable_share_requests();
  message.set_boot_id(environment_.boot_id);
  message.set_sequence(++sequence_);
  for (const auto& [job_id, request] : requests_) *message.add_requests() = request.message;
  gatherer_.gather_replies({GatherService::kScheduler,
                            {*coordinator_id},
                            envelope.SerializeAsString(),
                            kShareRequestLifetime},
                           [this](const GatherReplies& replies) {
                             if (!replies.empty()) silence_start_time_.reset();
                           });
}

}  // namespace neroli
