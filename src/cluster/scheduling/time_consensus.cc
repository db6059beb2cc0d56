#include "cluster/scheduling/time_consensus.h"

#include <algorithm>
#include <memory>

namespace neroli {
namespace {

constexpr Duration kPhaseTimeout = std::chrono::seconds(3);
constexpr Duration kSlotRemovalInterval = std::chrono::seconds(1);
constexpr Duration kRecoveryTimeout = std::chrono::milliseconds(500);
// The proposer of a job without a record may only be paused, so its slot expires only while the
// node has more than kMaxOldSlotCount.
constexpr Duration kSlotLifetime = std::chrono::minutes(10);
constexpr std::size_t kMaxOldSlotCount = 5000;

}  // namespace

TimeConsensus::TimeConsensus(RecordContext context) : context_(context) {
  context.gatherer.set_handler(
      GatherService::kClaims,
      [this](NodeId /*origin*/, const std::string& payload, const auto& reply) {
        answer_claim(parse_message<wire::Claim>(payload), reply);
      });
}

// In a full mesh, half of all nodes include another member of any majority that this node was in.
void TimeConsensus::recover_votes() {
  if (!context_.replica.is_ready() || std::exchange(has_started_recovery_, true)) return;
  const Environment& environment = context_.environment;
  const auto source_count = std::make_shared<std::size_t>();
  const auto merge_votes = [this, source_count](NodeId /*node*/, const GatherReply& reply) {
    const auto message = parse_message<wire::VoteReply>(reply.payload);
    if (message.is_ready()) ++*source_count;
    for (const wire::SubmissionTime& time : message.accepted_times()) {
      const Ballot ballot{time.ballot().term(), time.ballot().random_id()};
      Slot& slot = slots_[decode_job_id(time.id())];
      if (ballot <= slot.accepted_ballot) continue;
      slot = {ballot, ballot, time.submitted_at_us(), context_.environment.clock->get_time()};
    }
  };
  const auto finish_recovery = [this](const GatherReplies&) {
    has_recovered_ = true;
    if (!is_removal_scheduled_) remove_old_slots();
    for (const auto& answer : std::exchange(deferred_votes_, {})) answer();
  };
  context_.gatherer.gather_replies(
      {GatherService::kClaims,
       list_grid_neighbors(environment.node_id, environment.get_node_count()),
       wire::Claim().SerializeAsString(), kRecoveryTimeout,
       [source_count, node_count = environment.get_node_count()](const GatherReplies&) {
         return 2 * *source_count >= node_count;
       },
       merge_votes},
      finish_recovery);
}

void TimeConsensus::answer_claim(const wire::Claim& claim,
                                 const std::function<void(std::string)>& reply) {
  if (claim.has_vote()) {
    const auto answer = [=, this] { reply(answer_vote(claim.vote()).SerializeAsString()); };
    return has_started_recovery_ && !has_recovered_ ? deferred_votes_.push_back(answer) : answer();
  }
  wire::VoteReply message;
  message.set_is_ready(has_recovered_);
  for (const auto& [id, slot] : slots_) encode_accepted_time(id, slot, message);
  reply(message.SerializeAsString());
}

void TimeConsensus::encode_accepted_time(const JobId& id, const Slot& slot,
                                         wire::VoteReply& reply) {
  if (slot.accepted_ballot == Ballot{}) return;
  wire::SubmissionTime& accepted = *reply.add_accepted_times();
  accepted.set_id(encode_job_id(id));
  accepted.set_submitted_at_us(slot.accepted_time_us);
  accepted.mutable_ballot()->set_term(slot.accepted_ballot.first);
  accepted.mutable_ballot()->set_random_id(slot.accepted_ballot.second);
}

void TimeConsensus::propose_times(const TimesByJobId& times,
                                  const std::function<void(BallotResult)>& callback) {
  const Ballot ballot{++highest_term_, context_.environment.generate_random()};
  run_phase(ballot, /*is_acceptance=*/false, times, [=, this](BallotResult promise) {
    if (promise.chosen_times.empty()) return callback(std::move(promise));
    run_phase(ballot, /*is_acceptance=*/true, promise.chosen_times, callback);
  });
}

void TimeConsensus::run_phase(Ballot ballot, bool is_acceptance, const TimesByJobId& times,
                              const std::function<void(BallotResult)>& callback) {
  wire::Claim claim;
  wire::Vote& vote = *claim.mutable_vote();
  vote.mutable_ballot()->set_term(ballot.first);
  vote.mutable_ballot()->set_random_id(ballot.second);
  vote.set_is_acceptance(is_acceptance);
  for (const auto& [id, time_us] : times) {
    wire::SubmissionTime& time = *vote.add_times();
    time.set_id(encode_job_id(id));
    time.set_submitted_at_us(time_us);
  }

  struct Tally {
    BallotResult result;
    std::map<JobId, Ballot> accepted_ballots{};
    std::size_t grant_count = 0;
    bool is_refused = false;
  };
  const auto tally = std::make_shared<Tally>(Tally{{.chosen_times = times}});
  const auto count_reply = [this, tally](NodeId node, const GatherReply& reply) {
    const auto message = parse_message<wire::VoteReply>(reply.payload);
    if (!message.is_ready()) return;
    highest_term_ = std::max(highest_term_, message.higher_term());
    if (!message.stored_jobs().empty()) {
      tally->result.stored_jobs = decode_versioned_ids(message.stored_jobs());
      tally->result.holder_id = node;
    }
    tally->is_refused |= message.higher_term() != 0 || !message.stored_jobs().empty();
    ++tally->grant_count;
    for (const wire::SubmissionTime& time : message.accepted_times()) {
      const JobId id = decode_job_id(time.id());
      const Ballot accepted_ballot{time.ballot().term(), time.ballot().random_id()};
      if (accepted_ballot <= tally->accepted_ballots[id]) continue;
      tally->accepted_ballots[id] = accepted_ballot;
      tally->result.chosen_times[id] = time.submitted_at_us();
    }
  };
  const std::size_t majority_size = get_majority_size(context_.environment);
  context_.gatherer.gather_replies({GatherService::kClaims, list_all_nodes(context_.environment),
                                    claim.SerializeAsString(), kPhaseTimeout,
                                    [=](const GatherReplies&) {
                                      return tally->is_refused ||
                                             tally->grant_count >= majority_size;
                                    },
                                    count_reply},
                                   [=](const GatherReplies&) {
                                     if (tally->is_refused || tally->grant_count < majority_size)
                                       tally->result.chosen_times.clear();
                                     callback(std::move(tally->result));
                                   });
}

wire::VoteReply TimeConsensus::answer_vote(const wire::Vote& vote) {
  wire::VoteReply reply;
  if (!context_.replica.is_ready() || !has_recovered_) return reply;
  reply.set_is_ready(true);
  const Ballot ballot{vote.ballot().term(), vote.ballot().random_id()};
  highest_term_ = std::max(highest_term_, ballot.first);
  for (const wire::SubmissionTime& time : vote.times()) {
    const JobId id = decode_job_id(time.id());
    if (const RecordVersion version = context_.replica.get_stored_version(id);
        version.state != RecordState::kAbsent) {
      encode_versioned_id({id, version}, *reply.add_stored_jobs());
      continue;
    }
    Slot& slot = slots_[id];
    slot.vote_time = context_.environment.clock->get_time();
    if (ballot < slot.promised_ballot) {
      reply.set_higher_term(std::max(reply.higher_term(), slot.promised_ballot.first));
      continue;
    }
    slot.promised_ballot = ballot;
    if (vote.is_acceptance()) {
      slot.accepted_ballot = ballot;
      slot.accepted_time_us = time.submitted_at_us();
    } else {
      encode_accepted_time(id, slot, reply);
    }
  }
  if (!std::exchange(is_removal_scheduled_, true)) remove_old_slots();
  return reply;
}

void TimeConsensus::remove_old_slots() {
  const TimePoint now = context_.environment.clock->get_time();
  std::erase_if(slots_, [&](const auto& entry) {
    return (now - entry.second.vote_time > kSlotLifetime && slots_.size() > kMaxOldSlotCount) ||
           context_.replica.get_stored_version(entry.first).state != RecordState::kAbsent;
  });
  is_removal_scheduled_ = !slots_.empty();
  if (is_removal_scheduled_)
    context_.timers.run_after(kSlotRemovalInterval, [this] { remove_old_slots(); });
}

}  // namespace neroli
