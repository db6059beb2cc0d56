#include "cluster/scheduling/claim_promises.h"

#include <algorithm>
#include <memory>
#include <utility>

namespace neroli {
namespace {

constexpr Duration kPromiseTimeout = std::chrono::seconds(3);
constexpr Duration kPromiseRemovalInterval = std::chrono::seconds(1);
constexpr Duration kPromiseLifetime = std::chrono::minutes(1);
// The term record is the claim record of this ID, which no job has.
constexpr JobId kTermRecordId{};

}  // namespace

ClaimPromises::ClaimPromises(RecordContext context, Replicator& replicator)
    : context_(context), replicator_(replicator) {
  context.gatherer.set_handler(
      GatherService::kClaims,
      [this](NodeId /*origin*/, const std::string& payload, const auto& reply) {
        reply(answer_request(parse_message<wire::PromiseRequest>(payload)).SerializeAsString());
      });
}

// The catch-up has fetched every term that another process with this node ID can have promised:
// before this one started, or while it was superseded.
void ClaimPromises::handle_readiness_change() {
  const Replica& replica = context_.replica;
  if (floor_boot_id_ == replica.get_boot_id() || !replica.is_ready()) return;
  floor_boot_id_ = replica.get_boot_id();
  term_floor_ = std::max(term_floor_, replica.get_stored_version(kTermRecordId).generation);
  for (const auto& [id, promise] : std::exchange(promises_, {}))
    term_floor_ = std::max(term_floor_, promise.ballot.term);
  refused_term_ = std::max(refused_term_, term_floor_);
}

std::uint64_t ClaimPromises::acquire_promises(const std::vector<JobId>& ids,
                                              const BallotCallback& callback) {
  const std::uint64_t random_id = context_.environment.generate_random();
  start_ballot(ids, random_id, callback);
  return random_id;
}

std::optional<TimePoint> ClaimPromises::find_competitor_time(const std::vector<JobId>& ids,
                                                             std::uint64_t own_random_id) const {
  std::optional<TimePoint> time;
  for (const JobId& id : ids) {
    const auto found = promises_.find(id);
    if (found != promises_.end() && found->second.highest_request.second != own_random_id)
      time = std::max(time, std::optional(found->second.request_time));
  }
  return time;
}

void ClaimPromises::record_request(Promise& promise, const Ballot& ballot) const {
  const std::pair request(ballot.term, ballot.random_id);
  if (request < promise.highest_request) return;
  promise.highest_request = request;
  promise.request_time = context_.environment.clock->get_time();
}

void ClaimPromises::start_ballot(const std::vector<JobId>& ids, std::uint64_t random_id,
                                 const BallotCallback& callback) {
  const std::uint32_t epoch = context_.environment.configuration->get_epoch();
  if (term_epoch_ != epoch) {
    // New voters lack the promises of the old ones, so a ballot must exceed every earlier term.
    return replicator_.commit_proposals(
        {{.id = kTermRecordId, .record = nullptr, .includes_claim = true}}, {},
        [=, this](const std::optional<std::vector<Record>>& records) {
          if (!records) return callback(std::nullopt);
          refused_term_ = std::max(refused_term_, get_version(records->front()).generation);
          term_epoch_ = std::max(term_epoch_, epoch);
          start_ballot(ids, random_id, callback);
        });
  }
  const auto request_promises = [=, this] {
    gather_promises({committed_term_, random_id, epoch},
                    /*is_confirmation=*/false, ids, callback);
  };
  if (committed_term_ > refused_term_) return request_promises();
  const Record term_record = create_claim_record(kTermRecordId, refused_term_ + 1);
  replicator_.commit_proposals(
      {{.id = kTermRecordId, .record = term_record, .includes_claim = true}}, {},
      [=, this](const std::optional<std::vector<Record>>& records) {
        if (!records) return callback(std::nullopt);
        committed_term_ = std::max(committed_term_, records->front()->version.generation);
        request_promises();
      });
}

void ClaimPromises::confirm_promises(Ballot ballot, const std::vector<JobId>& ids,
                                     const BallotCallback& callback) {
  gather_promises(ballot, /*is_confirmation=*/true, ids, callback);
}

void ClaimPromises::gather_promises(Ballot ballot, bool is_confirmation,
                                    const std::vector<JobId>& ids, const BallotCallback& callback) {
  wire::PromiseRequest request;
  request.mutable_ballot()->set_term(ballot.term);
  request.mutable_ballot()->set_random_id(ballot.random_id);
  request.set_is_confirmation(is_confirmation);
  request.set_boot_digest(context_.replica.get_boot_digest());
  for (const JobId& id : ids) request.add_ids(encode_job_id(id));

  struct Tally {
    BootRecordTally boot_records;
    std::vector<NodeId> granting_ids{};
    bool is_refused = false;
    bool has_record = false;
  };
  const auto tally =
      std::make_shared<Tally>(Tally{BootRecordTally(context_.replica.get_boot_table())});
  const auto count_reply = [this, ballot, tally](NodeId node, const GatherReply& reply) {
    const auto message = parse_message<wire::PromiseReply>(reply.payload);
    wire::RecordReply boot_reply;
    if (message.has_boot_records()) *boot_reply.mutable_boot_records() = message.boot_records();
    tally->boot_records.add_reply(node, boot_reply);
    if (message.is_granted()) tally->granting_ids.push_back(node);
    tally->has_record |= message.has_record();
    if (!message.has_refused_term()) return;
    tally->is_refused = true;
    refused_term_ = std::max({refused_term_, ballot.term, message.refused_term()});
  };
  const auto is_outdated = [this, ballot] {
    return context_.environment.configuration->get_epoch() != ballot.epoch;
  };
  const auto is_granted = [this, tally, is_outdated] {
    return !is_outdated() && has_current_quorum(context_, tally->granting_ids, tally->boot_records);
  };
  context_.gatherer.gather_replies(
      {GatherService::kClaims, list_all_nodes(context_.environment), request.SerializeAsString(),
       kPromiseTimeout,
       [=](const GatherReplies&) { return tally->is_refused || is_outdated() || is_granted(); },
       count_reply},
      [=](const GatherReplies&) mutable {
        ballot.needs_read = tally->has_record;
        callback(is_granted() ? std::optional(ballot) : std::nullopt);
      });
}

wire::PromiseReply ClaimPromises::answer_request(const wire::PromiseRequest& request) {
  wire::PromiseReply reply;
  const Replica& replica = context_.replica;
  if (floor_boot_id_ != replica.get_boot_id() || !replica.is_ready() || request.ids().empty())
    return reply;
  if (request.boot_digest() != replica.get_boot_digest())
    *reply.mutable_boot_records() = replica.get_boot_table().encode_records();
  const Ballot ballot{static_cast<std::uint32_t>(request.ballot().term()),
                      request.ballot().random_id()};
  // Its proposer has committed the term, so this node's own ballots need not.
  committed_term_ = std::max(committed_term_, ballot.term);
  std::uint32_t promised_term = term_floor_;
  bool is_promised = true;
  int record_count = 0;
  for (const std::string& encoded_id : request.ids()) {
    const JobId id = decode_job_id(encoded_id);
    if (replica.get_stored_version(id) != RecordVersion{}) ++record_count;
    const auto found = promises_.find(id);
    const Ballot promised = found == promises_.end() ? Ballot{} : found->second.ballot;
    promised_term = std::max(promised_term, promised.term);
    is_promised &= promised == ballot;
    if (found != promises_.end()) record_request(found->second, ballot);
  }
  if (!is_promised && (request.is_confirmation() || ballot.term <= promised_term)) {
    reply.set_refused_term(promised_term);
    return reply;
  }
  // A higher ballot omits its read unless a node that has confirmed this one reports a record.
  reply.set_is_granted(!request.is_confirmation() || record_count == request.ids_size());
  reply.set_has_record(record_count > 0);
  if (is_promised) return reply;
  Promise promise{ballot, context_.environment.clock->get_time()};
  record_request(promise, ballot);
  for (const std::string& id : request.ids()) promises_[decode_job_id(id)] = promise;
  if (!std::exchange(is_removal_scheduled_, true))
    context_.timers.run_after(kPromiseRemovalInterval, [this] { remove_old_promises(); });
  return reply;
}

void ClaimPromises::remove_old_promises() {
  const TimePoint now = context_.environment.clock->get_time();
  std::erase_if(promises_, [&](const auto& entry) {
    const auto& [id, promise] = entry;
    // A job has such a record only after its first one is chosen.
    if (context_.replica.get_stored_version(id).claim_version == kClaimVersion) return true;
    if (now - promise.time < kPromiseLifetime) return false;
    term_floor_ = std::max(term_floor_, promise.ballot.term);
    return true;
  });
  is_removal_scheduled_ = !promises_.empty();
  if (is_removal_scheduled_)
    context_.timers.run_after(kPromiseRemovalInterval, [this] { remove_old_promises(); });
}

}  // namespace neroli
