#include "cluster/resizing/resizer.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "base/errors.h"
#include "base/probe.h"
#include "cluster/replication/record_exchange.h"
#include "cluster/replication/replica_summary.h"
#include "cluster/resizing/resize_plan.h"
#include "cluster/scheduling/admission.h"
#include "jobs/configuration_record.h"

namespace neroli {
namespace {

constexpr Duration kResizePingTimeout = std::chrono::seconds(1);
// A longer transfer continues, and a later step finds less to copy.
constexpr Duration kTransferTimeout = std::chrono::seconds(5);

Proposal create_configuration_write(const JobId& id, std::uint32_t generation,
                                    const Configuration& configuration) {
  stored::JobRecord fields;
  fields.set_id(encode_job_id(id));
  fields.set_generation(generation);
  fields.set_configuration(encode_configuration(configuration));
  return {.id = id,
          .record = encode_record(std::move(fields), RecordState::kAbsent),
          .includes_claim = true};
}

// The configuration of epoch 0 is only in cluster.toml, so this is then a read.
Proposal create_configuration_write(const Configuration& configuration) {
  if (configuration.get_epoch() == 0) return {kConfigurationRecordId, nullptr};
  return create_configuration_write(kConfigurationRecordId, configuration.get_epoch(),
                                    configuration);
}

ConfigurationPointer read_configuration(const StoredRecord& record) {
  return decode_configuration(parse_fields(record).configuration());
}

std::vector<NodeId> select_replies(const GatherReplies& replies, bool is_done) {
  std::vector<NodeId> node_ids;
  for (const auto& [node, reply] : replies) {
    if (parse_message<wire::ResizeReply>(reply.payload).is_done() == is_done)
      node_ids.push_back(node);
  }
  return node_ids;
}

// Returns the voters outside the ascending `node_ids`, or none if `node_ids` have their majority.
std::vector<NodeId> list_missing_voters(const std::vector<NodeId>& node_ids,
                                        const std::vector<NodeId>& voter_ids) {
  std::vector<NodeId> missing_ids;
  if (!is_majority(node_ids, voter_ids))
    std::ranges::set_difference(voter_ids, node_ids, std::back_inserter(missing_ids));
  return missing_ids;
}

}  // namespace

Resizer::Resizer(RecordContext context, Membership& membership, Replicator& replicator,
                 ClaimPromises& promises, Scheduler& scheduler)
    : context_(context),
      membership_(membership),
      replicator_(replicator),
      promises_(promises),
      scheduler_(scheduler) {
  context.gatherer.set_handler(
      GatherService::kResize, [this](NodeId origin, const std::string& payload, const auto& reply) {
        handle_request(origin, parse_message<wire::ResizeRequest>(payload), [reply](bool is_done) {
          wire::ResizeReply message;
          message.set_is_done(is_done);
          reply(message.SerializeAsString());
        });
      });
}

void Resizer::observe_record(const StoredRecord& record) {
  membership_.adopt_configuration(read_configuration(record));
}

void Resizer::handle_view_update() {
  const Configuration& configuration = *context_.environment.configuration;
  Replica& replica = context_.replica;
  // An empty store must stay so until it has merged another, or it would count as a restored one.
  if (is_storing_ || !replica.is_writable() || replica.is_empty() ||
      replica.get_stored_version(kConfigurationRecordId).generation >= configuration.get_epoch()) {
    return;
  }
  is_storing_ = true;
  replica.merge_records({create_configuration_write(configuration).record},
                        [this](bool /*is_synced*/) { is_storing_ = false; });
}

// The first commit fences the earlier epochs, whose operations could otherwise end after a
// transfer.
void Resizer::advance_resize(std::uint32_t epoch, std::vector<ConfiguredNode> target_nodes,
                             const Callback& callback) {
  commit_configuration(callback, [=, this, target_nodes = std::move(target_nodes)] {
    const ConfigurationPointer current = context_.environment.configuration;
    ConfigurationPointer next;
    try {
      if (current->get_epoch() == epoch) next = plan_next_configuration(*current, target_nodes);
    } catch (const InputError& error) {
      return callback(ServiceError{ServiceErrorCode::kInvalidArgument, error.what()});
    }
    if (!next) return callback(ResizeStatus{current});
    const auto choose_next = [=, this](std::vector<NodeId> awaited_ids) {
      if (!awaited_ids.empty()) return callback(ResizeStatus{current, std::move(awaited_ids)});
      choose_configuration(next, callback);
    };
    if (next->get_phase() == ResizePhase::kJoint) return check_new_nodes(next, choose_next);
    if (current->get_phase() == ResizePhase::kJoint) return transfer_records(choose_next);
    if (current->get_phase() == ResizePhase::kLeaving) return drain_nodes(choose_next);
    choose_next({});
  });
}

void Resizer::commit_configuration(const Callback& callback,
                                   const std::function<void()>& on_committed) {
  const ConfigurationPointer configuration = context_.environment.configuration;
  replicator_.commit_proposals({create_configuration_write(*configuration)}, {},
                               [=, this](const auto& records) {
                                 if (!records) return callback(create_unavailable_error(context_));
                                 configuration == context_.environment.configuration
                                     ? on_committed()
                                     : commit_configuration(callback, on_committed);
                               });
}

void Resizer::report_configuration(const Callback& callback) {
  commit_configuration(callback,
                       [=, this] { callback(ResizeStatus{context_.environment.configuration}); });
}

// Only availability depends on this check, because a joint configuration cannot be abandoned. A
// node that is still copying would need ready new nodes too, so every one that answers is awaited.
void Resizer::check_new_nodes(const ConfigurationPointer& joint, const WaitCallback& on_checked) {
  const std::vector<NodeId> new_ids = joint->list_ids_except(NodeChange::kLeaves);
  wire::ResizeRequest request;
  request.mutable_check_readiness();
  context_.gatherer.gather_replies(
      {GatherService::kResize, new_ids, request.SerializeAsString(), kResizePingTimeout},
      [=](const GatherReplies& replies) {
        std::vector<NodeId> copying_ids = select_replies(replies, /*is_done=*/false);
        std::erase_if(copying_ids, [&](NodeId id) {
          return joint->find_node(id)->change != NodeChange::kJoins;
        });
        on_checked(copying_ids.empty()
                       ? list_missing_voters(select_replies(replies, /*is_done=*/true), new_ids)
                       : copying_ids);
      });
}

// This replica merges a majority of the old voters, and a majority of the new ones then merge it.
void Resizer::transfer_records(const WaitCallback& on_transferred) {
  const Configuration& joint = *context_.environment.configuration;
  const std::vector<NodeId> old_ids = joint.list_ids_except(NodeChange::kJoins);
  const auto send_records = [=, this, new_ids = joint.list_ids_except(NodeChange::kLeaves),
                             boot_id =
                                 context_.replica.get_boot_id()](const ReplicaSummaries& merged) {
    std::vector<NodeId> missing_ids = list_missing_voters(list_node_ids(merged), old_ids);
    if (boot_id != context_.replica.get_boot_id()) missing_ids = {context_.environment.node_id};
    missing_ids.empty() ? send_transfer(new_ids, on_transferred) : on_transferred(missing_ids);
  };
  const auto has_ready_majority = [old_ids](const ReplicaSummaries& summaries,
                                            const GatherReplies& /*replies*/) {
    return is_majority(select_summaries(summaries, &ReplicaSummary::is_ready), old_ids);
  };
  gather_summaries(context_.gatherer,
                   {old_ids, context_.replica.get_boot_table(), kPeerTimeout, has_ready_majority},
                   [this, send_records](SummaryResult result) {
                     std::erase_if(result.summaries, [](const auto& entry) {
                       return !entry.second.is_ready || !entry.second.is_countable;
                     });
                     merge_replicas(context_, result, send_records);
                   });
}

void Resizer::send_transfer(const std::vector<NodeId>& new_ids,
                            const WaitCallback& on_transferred) {
  const Replica& replica = context_.replica;
  wire::ResizeRequest request;
  wire::Transfer& transfer = *request.mutable_transfer();
  transfer.set_boot_id(replica.get_boot_id());
  transfer.set_root_digest(replica.get_index().get_root_digest());
  *transfer.mutable_boot_records() = replica.get_boot_table().encode_records();
  const auto list_missing = [new_ids](const GatherReplies& replies) {
    return list_missing_voters(select_replies(replies, /*is_done=*/true), new_ids);
  };
  context_.gatherer.gather_replies(
      {GatherService::kResize, new_ids, request.SerializeAsString(), kTransferTimeout,
       [=](const GatherReplies& replies) { return list_missing(replies).empty(); }},
      [=](const GatherReplies& replies) { on_transferred(list_missing(replies)); });
}

// A silent node is awaited until it counts as dead. Its searches then recover as after a crash.
void Resizer::drain_nodes(const WaitCallback& on_drained) {
  const Configuration& configuration = *context_.environment.configuration;
  std::vector<NodeId> leaving_ids = configuration.get_node_ids();
  std::erase_if(leaving_ids, [&](NodeId id) { return !configuration.is_departing(id); });
  wire::ResizeRequest request;
  request.mutable_drain();
  context_.gatherer.gather_replies(
      {GatherService::kResize, leaving_ids, request.SerializeAsString(), kResizePingTimeout},
      [=, this](const GatherReplies& replies) {
        std::vector<NodeId> awaited_ids = select_replies(replies, /*is_done=*/false);
        std::ranges::copy_if(leaving_ids, std::back_inserter(awaited_ids), [&](NodeId id) {
          return !replies.contains(id) && membership_.get_state(id) != NodeState::kDead;
        });
        on_drained(std::move(awaited_ids));
      });
}

// Single-decree Paxos among the voters of the current epoch, with the steps of Claims.
void Resizer::choose_configuration(const ConfigurationPointer& proposal, const Callback& callback) {
  const JobId id = get_proposal_record_id(proposal->get_epoch());
  // The caller repeats the step unless the reply shows a newer configuration.
  const auto abandon_ballot = [=, this] {
    record_probe("resize_ballot_lost");
    report_configuration(callback);
  };
  const auto write_value = [=, this](ClaimPromises::Ballot ballot,
                                     const ConfigurationPointer& value) {
    // This node would exit at the choice, before any other has learned of it.
    if (const NodeId self = context_.environment.node_id; !value->contains(self)) {
      return callback(ServiceError{ServiceErrorCode::kUnavailable,
                                   fmt::format("node {} is leaving; ask another one", self)});
    }
    replicator_.commit_proposals(
        {create_configuration_write(id, ballot.term, *value)}, {}, [=, this](const auto& records) {
          if (!records) return abandon_ballot();
          promises_.confirm_promises(ballot, {id}, [=, this](const auto& confirmed_ballot) {
            if (!confirmed_ballot) return abandon_ballot();
            membership_.adopt_configuration(value);
            report_configuration(callback);
          });
        });
  };
  promises_.acquire_promises({id}, [=, this](std::optional<ClaimPromises::Ballot> ballot) {
    if (!ballot || ballot->epoch + 1 != proposal->get_epoch()) return abandon_ballot();
    replicator_.commit_proposals(
        {{.id = id, .record = nullptr, .includes_claim = true}}, {}, [=](const auto& records) {
          if (!records) return abandon_ballot();
          const Record& accepted = records->front();
          if (accepted) record_probe("resize_proposal_adopted");
          write_value(*ballot, accepted ? read_configuration(*accepted) : proposal);
        });
  });
}

void Resizer::handle_request(NodeId origin, const wire::ResizeRequest& request,
                             const std::function<void(bool)>& reply) {
  const Environment& environment = context_.environment;
  if (request.has_drain()) {
    if (environment.configuration->is_departing(environment.node_id) &&
        !std::exchange(has_begun_drain_, true)) {
      scheduler_.get_members().hand_over_searches([this] {
        is_drained_ = true;
        membership_.announce_readiness();
      });
    }
    return reply(is_drained_);
  }
  const Replica& replica = context_.replica;
  if (request.has_check_readiness()) return reply(replica.is_ready());
  if (!request.has_transfer() || !replica.is_ready()) return reply(false);
  const wire::Transfer& transfer = request.transfer();
  merge_replicas(
      context_,
      {{{origin, {transfer.boot_id(), transfer.root_digest()}}},
       BootTable().overlay_records(transfer.boot_records())},
      [&replica, reply, boot_id = replica.get_boot_id()](const ReplicaSummaries& merged) {
        reply(!merged.empty() && replica.is_ready() && replica.get_boot_id() == boot_id);
      });
}

}  // namespace neroli
