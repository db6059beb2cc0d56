#include "cluster/job_deletion.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>
#include <optional>
#include <span>
#include <utility>

#include "base/errors.h"
#include "base/probe.h"
#include "cluster/scheduling/admission.h"
#include "jobs/tombstone.h"

namespace neroli {
namespace {

constexpr Duration kErasureTimeout = std::chrono::seconds(3);
// For the machines that reply, but have not finished yet.
constexpr Duration kErasureRetryPeriod = std::chrono::seconds(3);
constexpr Duration kErasureRetryDelay = std::chrono::milliseconds(50);
constexpr Duration kFileRemovalRetryDelay = std::chrono::milliseconds(250);

using ErasureReplies = std::map<NodeId, wire::ErasureReply>;

// The tombstones that a ready majority shares include all that were committed before the request.
std::optional<std::uint64_t> find_majority_digest(const Environment& environment,
                                                  const ErasureReplies& replies) {
  std::map<std::uint64_t, std::vector<NodeId>> node_ids_by_digest;
  for (const auto& [node_id, reply] : replies) {
    if (reply.is_ready()) node_ids_by_digest[reply.deletion_digest()].push_back(node_id);
  }
  for (const auto& [digest, node_ids] : node_ids_by_digest) {
    if (environment.configuration->is_quorum(node_ids)) return digest;
  }
  return std::nullopt;
}

}  // namespace

std::vector<Record> decode_erasure_request(const std::string& payload) {
  auto request = parse_message<wire::ErasureRequest>(payload);
  std::vector<Record> tombstones;
  for (std::string& bytes : *request.mutable_tombstones()) {
    try {
      tombstones.push_back(decode_record(std::move(bytes)));
    } catch (const CorruptDataError&) {
      record_probe("deletion_malformed_tombstone");
    }
  }
  std::erase_if(tombstones, std::not_fn(is_tombstone));
  return tombstones;
}

void answer_erasure_request(MemberService& members, wire::ErasureReply message,
                            std::function<void(std::string)> reply) {
  members.remove_deleted_jobs([message = std::move(message), reply = std::move(reply)](
                                  const std::optional<std::set<std::string>>& job_ids) mutable {
    if (job_ids) {
      message.mutable_file_job_ids()->Add(job_ids->begin(), job_ids->end());
    } else {
      message.set_has_succeeded(false);
    }
    reply(message.SerializeAsString());
  });
}

JobDeletion::JobDeletion(RecordContext context, Replicator& replicator, const JobListing& listing,
                         ExternalHolders& holders, MemberService& members)
    : context_(context),
      replicator_(replicator),
      listing_(listing),
      holders_(holders),
      members_(members) {
  context.gatherer.set_handler(GatherService::kErasure, [this](NodeId /*origin*/,
                                                               const std::string& payload,
                                                               const auto& reply) {
    Replica& replica = context_.replica;
    if (!replica.is_loaded()) return reply({});
    replica.merge_records(decode_erasure_request(payload), [this, &replica, reply](bool is_synced) {
      replica.find_corrupt_files([this, &replica, reply, is_synced](bool has_corrupt_files) {
        if (has_corrupt_files)
          spdlog::warn("no deletion is confirmed while the data directory has *.corrupt* files");
        wire::ErasureReply message;
        message.set_has_succeeded(is_synced);
        message.set_is_ready(replica.is_ready());
        message.set_deletion_digest(replica.get_index().get_deletion_digest());
        message.set_has_corrupt_files(has_corrupt_files);
        answer_erasure_request(members_, std::move(message), reply);
      });
    });
  });
}

void JobDeletion::delete_jobs(std::vector<JobId> ids, std::size_t max_bytes,
                              ServiceCallback<Deletion> callback) {
  const auto operation =
      std::make_shared<Operation>(Operation{std::move(ids), max_bytes, std::move(callback)});
  operation->ids.empty() ? start_confirmation(operation) : commit_next_tombstones(operation);
}

void JobDeletion::commit_next_tombstones(const OperationPointer& operation) {
  std::span<const JobId> ids = std::span(operation->ids).subspan(operation->is_deleted.size());
  if (ids.empty()) {
    if (!operation->deleted_ids.empty()) return start_confirmation(operation);
    return operation->callback(Deletion{std::move(operation->is_deleted)});
  }
  // With the round, a node that is cut off refuses the request before it stores a tombstone.
  std::vector<Proposal> reads;
  for (const JobId& id : ids.first(listing_.select_reply_part(ids, operation->max_bytes).job_count))
    reads.push_back({id, nullptr, /*needs_round=*/true});
  replicator_.commit_proposals(std::move(reads), {}, [=, this](const auto& records) {
    if (!records) return operation->callback(create_unavailable_error(context_));
    std::vector<Record> tombstones;
    for (const Record& record : *records) {
      const bool is_job = record && !record->summary.is_solution_record;
      operation->is_deleted.push_back(is_job);
      if (!is_job || !operation->deleted_ids.insert(record->id).second) continue;
      const Record tombstone = is_tombstone(record) ? record : create_tombstone(*record);
      operation->submission_times_us.push_back(record->submitted_at_us);
      operation->request.add_tombstones(tombstone->bytes);
      if (!is_tombstone(record)) tombstones.push_back(tombstone);
    }
    replicator_.write_records(tombstones, {}, [=, this](const auto& committed) {
      if (!committed) return operation->callback(create_unavailable_error(context_));
      commit_next_tombstones(operation);
    });
  });
}

void JobDeletion::start_confirmation(const OperationPointer& operation) {
  const std::vector<NodeId> machine_ids = context_.environment.roster->list_ids();
  operation->configuration = context_.environment.configuration;
  operation->unconfirmed_ids.insert(machine_ids.begin(), machine_ids.end());
  holders_.list_absent_machines([=, this](std::optional<std::vector<AbsentMachine>> machines) {
    if (!machines) return operation->callback(create_unavailable_error(context_));
    operation->absent_machines = std::move(*machines);
    gather_confirmations(operation, machine_ids);
  });
}

void JobDeletion::gather_confirmations(const OperationPointer& operation,
                                       std::vector<NodeId> target_ids) {
  context_.gatherer.gather_replies(
      {GatherService::kErasure, std::move(target_ids), operation->request.SerializeAsString(),
       kErasureTimeout},
      [=, this](const GatherReplies& replies) { count_confirmations(operation, replies); });
}

void JobDeletion::count_confirmations(const OperationPointer& operation,
                                      const GatherReplies& replies) {
  const Environment& environment = context_.environment;
  const bool covers_all_jobs = operation->ids.empty();
  ErasureReplies messages;
  for (const auto& [machine_id, reply] : replies)
    messages[machine_id] = parse_message<wire::ErasureReply>(reply.payload);
  const std::optional<std::uint64_t> digest = find_majority_digest(environment, messages);
  const auto is_covered = [&](const std::string& job_id) {
    return covers_all_jobs
               ? is_job_deleted(job_id)
               : operation->deleted_ids.contains(parse_job_id(job_id).value_or(JobId{}));
  };
  bool has_pending_machine = false;
  std::vector<NodeId> target_ids;
  for (const auto& [machine_id, message] : messages) {
    // A worker has no digest. This node's index must be able to judge its files.
    const bool has_tombstones =
        !covers_all_jobs ||
        (digest == context_.replica.get_index().get_deletion_digest() &&
         (!message.has_deletion_digest() || digest == message.deletion_digest()));
    const bool has_erased = message.has_succeeded() && has_tombstones &&
                            std::ranges::none_of(message.file_job_ids(), is_covered);
    if (has_erased && !message.has_corrupt_files()) operation->unconfirmed_ids.erase(machine_id);
    const bool is_pending = !has_erased && operation->unconfirmed_ids.contains(machine_id);
    has_pending_machine |= is_pending;
    if (is_pending || (covers_all_jobs && message.has_deletion_digest()))
      target_ids.push_back(machine_id);
  }
  const TimePoint now = environment.clock->get_time();
  if (!operation->retry_deadline) operation->retry_deadline = now + kErasureRetryPeriod;
  if (has_pending_machine && now < *operation->retry_deadline) {
    record_probe("deletion_confirmation_repeated");
    return context_.timers.run_after(kErasureRetryDelay,
                                     [=, this] { gather_confirmations(operation, target_ids); });
  }
  if (covers_all_jobs && !digest && operation->unconfirmed_ids.contains(environment.node_id))
    return operation->callback(create_unavailable_error(context_));
  finish_deletion(*operation);
}

void JobDeletion::finish_deletion(Operation& operation) const {
  Deletion deletion{std::move(operation.is_deleted)};
  for (const NodeId id : operation.unconfirmed_ids) {
    record_probe("deletion_unconfirmed_machine");
    (operation.configuration->contains(id) ? deletion.unconfirmed_node_ids
                                           : deletion.unconfirmed_worker_ids)
        .push_back(id);
  }
  std::erase_if(operation.absent_machines,
                [](const AbsentMachine& machine) { return machine.jobs.is_empty(); });
  std::vector<std::int64_t>& times_us = operation.submission_times_us;
  std::ranges::sort(times_us);
  if (operation.ids.empty() && !operation.absent_machines.empty())
    times_us = context_.replica.get_index().list_deleted_submission_times();
  for (const AbsentMachine& machine : operation.absent_machines) {
    const auto time_us = std::ranges::lower_bound(times_us, machine.jobs.min_time_us);
    if (time_us == times_us.end() || *time_us > machine.jobs.max_time_us) continue;
    record_probe("deletion_names_absent_machine");
    (machine.is_worker ? deletion.unconfirmed_worker_ids : deletion.unconfirmed_node_ids)
        .push_back(machine.id);
  }
  std::ranges::sort(deletion.unconfirmed_node_ids);
  std::ranges::sort(deletion.unconfirmed_worker_ids);
  operation.callback(std::move(deletion));
}

bool JobDeletion::is_job_deleted(const std::string& job_id) const {
  return context_.replica.is_job_deleted(parse_job_id(job_id).value_or(JobId{}));
}

void JobDeletion::handle_readiness_change() {
  if (!context_.replica.is_caught_up()) {
    may_have_deleted_files_ = true;
    ++catch_up_count_;
  } else if (!is_removing_files_) {
    remove_deleted_files();
  }
}

void JobDeletion::remove_deleted_files() {
  const Replica& replica = context_.replica;
  if (replica.is_caught_up() && !replica.get_index().has_tombstone())
    may_have_deleted_files_ = false;
  is_removing_files_ = may_have_deleted_files_ && replica.is_caught_up();
  if (!is_removing_files_) return;
  members_.remove_deleted_jobs([this, catch_up_count = catch_up_count_](const auto& job_ids) {
    if (job_ids && catch_up_count == catch_up_count_ &&
        std::ranges::none_of(*job_ids, std::bind_front(&JobDeletion::is_job_deleted, this))) {
      may_have_deleted_files_ = is_removing_files_ = false;
      return;
    }
    context_.timers.run_after(kFileRemovalRetryDelay, [this] { remove_deleted_files(); });
  });
}

}  // namespace neroli
