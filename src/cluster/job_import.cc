#include "cluster/job_import.h"

#include <fmt/core.h>

#include <algorithm>
#include <iterator>
#include <set>
#include <utility>

#include "base/errors.h"
#include "base/probe.h"
#include "cluster/scheduling/admission.h"
#include "jobs/record_import.h"

namespace neroli {
namespace {

constexpr Duration kImportCheckTimeout = std::chrono::seconds(3);
constexpr Duration kImportCheckRetryDelay = std::chrono::milliseconds(100);

}  // namespace

void JobImport::Operation::plan_writes(bool follows_store_loss) {
  RecordsById merged_records = stored_records;
  std::set<JobId> changed_ids;
  for (const Record& record : records) {
    if (written_ids.contains(record->id)) continue;
    Record& current = merged_records[record->id];
    if (Record merged = merge_imported_record(
            record, current, merged_records[get_partner_id(*record)], follows_store_loss)) {
      current = std::move(merged);
      changed_ids.insert(record->id);
    }
  }
  first_records = results = other_records = {};
  for (const Record& imported : records) {
    if (changed_ids.erase(imported->id) == 0) continue;
    const Record& record = merged_records.at(imported->id);
    if (stored_records.contains(record->id)) {
      (is_result_state(record->version.state) ? results : other_records).push_back(record);
      continue;
    }
    first_records.push_back(record);
    if (!record->summary.is_solution_record) continue;
    const auto job = stored_records.find(get_owning_job_id(*record));
    if (job != stored_records.end() && !is_final_state(job->second->version.state))
      check_imported_solution(*record, *job->second);
  }
}

void JobImport::import_records(std::vector<Record> records, ServiceCallback<std::size_t> callback) {
  read_stored_records(std::make_shared<Operation>(
      Operation{std::move(records), std::move(callback),
                context_.environment.clock->get_time() + kImportCheckTimeout}));
}

void JobImport::read_stored_records(const OperationPointer& operation) {
  std::vector<Proposal> reads;
  for (const Record& record : operation->records) {
    reads.push_back({record->id, nullptr});
    if (record->summary.is_solution_record) {
      reads.push_back({get_owning_job_id(*record), nullptr});
    } else if (record->version.state == RecordState::kComplete &&
               !is_final_state(context_.replica.get_stored_version(record->id).state)) {
      reads.push_back(create_solution_read(record->id));
    }
  }
  replicator_.commit_proposals(std::move(reads), {},
                               std::bind_front(&JobImport::plan_pass, this, operation));
}

void JobImport::plan_pass(const OperationPointer& operation,
                          const std::optional<std::vector<Record>>& committed_records) {
  if (!committed_records) return operation->callback(create_unavailable_error(context_));
  for (const Record& record : *committed_records) {
    if (record) operation->stored_records[record->id] = record;
  }
  try {
    operation->plan_writes(context_.replica.has_store_loss());
  } catch (const InputError& error) {
    return reject_import(operation, error.what());
  }
  if (std::optional<ServiceError> error = assignments_.check_import(operation->first_records))
    return operation->callback(std::move(*error));
  if (!operation->results.empty()) return check_nodes(operation);
  if (!operation->first_records.empty() || !operation->other_records.empty())
    return claim_first_records(operation);
  operation->callback(static_cast<std::size_t>(
      std::ranges::count_if(operation->records, [this](const Record& record) {
        return !record->summary.is_solution_record && !context_.replica.is_job_deleted(record->id);
      })));
}

// A failed or cancelled job can have a searched result that no majority holds yet. That would
// replace the imported one, so every node must confirm that it has none.
void JobImport::check_nodes(const OperationPointer& operation) {
  const Environment& environment = context_.environment;
  const std::vector<NodeId> all_ids = list_all_nodes(environment);
  for (const NodeId node : all_ids) {
    if (context_.membership.get_state(node) == NodeState::kDead)
      return reject_for_node(operation, node);
  }
  // A client bisects a refused request. Only its first request waits for an unready node.
  const TimePoint now = environment.clock->get_time();
  for (auto& [node, refusal_time] : refusal_times_) {
    if (context_.membership.get_state(node) != NodeState::kReady &&
        now < refusal_time + kImportCheckTimeout) {
      refusal_time = now;
      return reject_for_node(operation, node);
    }
  }
  wire::SchedulerRequest request;
  for (const Record& record : operation->results)
    request.mutable_import_check()->add_job_ids(encode_job_id(record->id));
  const auto handle_replies = [this, operation, &environment](const GatherReplies& replies) {
    std::vector<NodeId> node_ids = list_all_nodes(environment);
    std::erase_if(node_ids, [&](NodeId node) {
      return replies.contains(node) &&
             parse_message<wire::ImportCheckReply>(replies.at(node).payload).is_accepted();
    });
    if (node_ids.empty()) return claim_results(operation);
    if (environment.clock->get_time() < operation->check_deadline) {
      return context_.timers.run_after(kImportCheckRetryDelay,
                                       [this, operation] { read_stored_records(operation); });
    }
    for (const NodeId node : node_ids) refusal_times_[node] = environment.clock->get_time();
    reject_for_node(operation, node_ids.front());
  };
  context_.gatherer.gather_replies(
      {GatherService::kScheduler, all_ids, request.SerializeAsString(), kImportCheckTimeout},
      handle_replies);
}

// Two results of one job would quarantine it. Their claims hold only digests, because no tombstone
// replaces them. They precede the other claims, which add their jobs even if this import is
// refused.
void JobImport::claim_results(const OperationPointer& operation) {
  std::vector<Record> digests;
  for (const Record& result : operation->results)
    digests.push_back(create_result_digest_record(*result));
  claims_.claim_records(digests, [=, this](const std::optional<std::vector<Record>>& chosen) {
    if (!chosen) return operation->callback(create_unavailable_error(context_));
    for (std::size_t index = 0; index < digests.size(); ++index) {
      if ((*chosen)[index]->version == digests[index]->version) continue;
      record_probe("import_result_claim_lost");
      return reject_import(operation,
                           fmt::format("job {} takes another result from an earlier import; repeat "
                                       "that import if it has failed",
                                       format_job_id(operation->results[index]->id)));
    }
    claim_first_records(operation);
  });
}

void JobImport::claim_first_records(const OperationPointer& operation) {
  const auto claim = [this, operation](std::vector<Record> records) {
    claims_.claim_records(std::move(records), [=, this](std::optional<std::vector<Record>> chosen) {
      if (!chosen) return operation->callback(create_unavailable_error(context_));
      write_records(operation, std::move(*chosen));
    });
  };
  assignments_.assign_first_drivers(operation->first_records, claim);
}

void JobImport::write_records(const OperationPointer& operation,
                              std::vector<Record> chosen_records) {
  std::ranges::copy(operation->results, std::back_inserter(chosen_records));
  std::ranges::copy(operation->other_records, std::back_inserter(chosen_records));
  replicator_.write_records(chosen_records, {}, [this, operation](const auto& committed) {
    // This saves the next plan the comparison of their results.
    for (std::size_t index = 0; committed && index < operation->first_records.size(); ++index) {
      const Record& planned = operation->first_records[index];
      if ((*committed)[index]->version == planned->version)
        operation->written_ids.insert(planned->id);
    }
    operation->write_count += committed ? committed->size() : 0;
    plan_pass(operation, committed);
  });
}

void JobImport::reject_for_node(const OperationPointer& operation, NodeId node) {
  reject_import(operation,
                fmt::format("job {} has failed or is cancelled in this cluster, and node {} may "
                            "hold its result; repeat the import when all nodes are ready",
                            format_job_id(operation->results.front()->id), node));
}

// kInvalidArgument says that nothing is imported. A contradiction after a single write shows that
// it has lost, but any further one can have added its record.
void JobImport::reject_import(const OperationPointer& operation, std::string message) {
  if (operation->write_count > 1) {
    record_probe("import_contradicted_after_write");
    return operation->callback(ServiceError{
        ServiceErrorCode::kUnavailable,
        "a concurrent request has interrupted the import, which can have added other records: " +
            message});
  }
  operation->callback(ServiceError{ServiceErrorCode::kInvalidArgument, std::move(message)});
}

}  // namespace neroli
