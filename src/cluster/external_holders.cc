#include "cluster/external_holders.h"

#include <algorithm>
#include <utility>

#include "base/probe.h"
#include "cluster/scheduling/admission.h"

namespace neroli {
namespace {

constexpr Duration kWorkerPollInterval = std::chrono::milliseconds(500);
constexpr Duration kWorkerPollTimeout = std::chrono::seconds(3);
// Beyond this count, the entries of absent workers are combined.
constexpr std::size_t kMaxWorkerEntryCount = 2 * kMaxWorkerCount;
constexpr SubmissionRange kAllJobs{INT64_MIN, INT64_MAX};

Proposal create_holder_proposal(Record record = nullptr) {
  return {.id = kHolderRecordId, .record = std::move(record), .includes_claim = true};
}

const std::string& get_worker_key(const Worker& worker) {
  return worker.directory_id.empty() ? worker.address : worker.directory_id;
}

std::map<std::string, NodeId> list_worker_keys(const Roster& roster) {
  std::map<std::string, NodeId> ids_by_key;
  for (const Worker& worker : roster.get_workers()) ids_by_key[get_worker_key(worker)] = worker.id;
  return ids_by_key;
}

std::vector<NodeId> list_removed_ids(const Configuration& configuration) {
  std::vector<NodeId> ids;
  for (NodeId id = 0; id < configuration.get_next_node_id(); ++id) {
    if (!configuration.contains(id)) ids.push_back(id);
  }
  return ids;
}

void add_worker_entries(const std::map<std::string, HolderList::WorkerEntry>& added,
                        std::map<std::string, HolderList::WorkerEntry>& entries) {
  for (const auto& [key, entry] : added) {
    HolderList::WorkerEntry& known = entries[key];
    known.id = entry.id;
    known.jobs.add_range(entry.jobs);
  }
}

// The combined entry has a key that no worker can have, so only the operator clears it.
void limit_worker_entries(const Roster& roster, HolderList& holders) {
  if (holders.workers.size() <= kMaxWorkerEntryCount) return;
  const auto listed_ids = list_worker_keys(roster);
  HolderList::WorkerEntry combined;
  std::erase_if(holders.workers, [&](const auto& entry) {
    if (listed_ids.contains(entry.first)) return false;
    combined.id = entry.second.id;
    combined.jobs.add_range(entry.second.jobs);
    return true;
  });
  holders.workers["*"] = combined;
}

}  // namespace

void ExternalHolders::observe_record(const Record& record) {
  if (get_version(record) <= known_version_) return;
  known_version_ = record->version;
  known_holders_ = decode_holder_record(record);
}

void ExternalHolders::handle_allocation(std::vector<ShareClaim*>& claims,
                                        std::function<void()> reallocate) {
  grants_.clear();
  const std::size_t waiting_count = std::erase_if(claims, [this](const ShareClaim* claim) {
    const SubmissionRange job{claim->rank.submitted_at_us, claim->rank.submitted_at_us};
    bool must_wait = false;
    for (const NodeId id : claim->machine_ids) {
      const Worker* const worker = context_.environment.roster->find_worker(id);
      if (worker == nullptr) continue;
      HolderList::WorkerEntry& entry = grants_[get_worker_key(*worker)];
      entry.id = id;
      entry.jobs.add_range(job);
      must_wait |= !is_grant_committed(get_worker_key(*worker), job);
    }
    return must_wait;
  });
  reallocate_ = waiting_count > 0 ? std::move(reallocate) : nullptr;
  add_worker_entries(grants_, unsaved_grants_);
  if (is_polling_ || is_saving_ || !polled_files_.empty())
    add_worker_entries(grants_, grants_since_poll_);
  update_record();
}

// The operator's request to any node can have cleared an entry since this node's last commit.
bool ExternalHolders::is_grant_committed(const std::string& key,
                                         const SubmissionRange& jobs) const {
  const auto has_grant = [&](const Workers& workers) {
    const auto entry = workers.find(key);
    return entry != workers.end() && entry->second.jobs.contains_range(jobs);
  };
  return committed_workers_ && has_grant(*committed_workers_) && has_grant(known_holders_.workers);
}

void ExternalHolders::handle_view_update() {
  if (!context_.membership.is_coordinator()) {
    grants_.clear();
    committed_workers_.reset();
    reallocate_ = nullptr;
  }
  update_record();
}

// A node that has stepped down still saves its grants.
void ExternalHolders::update_record() {
  if (is_saving_ || !context_.replica.is_caught_up()) return;
  const bool is_coordinator = context_.membership.is_coordinator();
  HolderList holders = known_holders_;
  add_worker_entries(unsaved_grants_, holders.workers);
  if (is_coordinator) add_removed_nodes(holders);
  if (holders != known_holders_ || !polled_files_.empty() || reallocate_) return save_changes();
  unsaved_grants_.clear();
  if (!is_polling_) grants_since_poll_.clear();
  if (is_coordinator && !is_polling_ && context_.environment.clock->get_time() >= next_poll_time_)
    poll_workers();
}

void ExternalHolders::poll_workers() {
  std::map<NodeId, Worker> targets;
  for (const Worker& worker : context_.environment.roster->get_workers()) {
    const auto entry = known_holders_.workers.find(get_worker_key(worker));
    const auto grant = grants_.find(get_worker_key(worker));
    if (entry != known_holders_.workers.end() &&
        (grant == grants_.end() || grant->second.jobs != entry->second.jobs)) {
      targets[worker.id] = worker;
    }
  }
  if (targets.empty()) return;
  is_polling_ = true;
  grants_since_poll_ = grants_;
  next_poll_time_ = context_.environment.clock->get_time() + kWorkerPollInterval;
  context_.gatherer.gather_replies(
      {GatherService::kErasure, list_node_ids(targets), "", kWorkerPollTimeout},
      [this, targets](const GatherReplies& replies) {
        for (const auto& [id, reply] : replies)
          apply_poll_reply(targets.at(id), parse_message<wire::ErasureReply>(reply.payload));
        is_polling_ = false;
        update_record();
      });
}

void ExternalHolders::apply_poll_reply(const Worker& worker, const wire::ErasureReply& reply) {
  if (!reply.has_succeeded()) return;
  SubmissionRange jobs;
  for (const std::string& job_id : reply.file_job_ids()) {
    const std::optional<std::int64_t> time_us =
        context_.replica.get_index().find_submission_time(parse_job_id(job_id).value_or(JobId{}));
    if (!time_us) return;
    jobs.add_range({*time_us, *time_us});
  }
  // The reply can precede the worker's first file of a job that it has been granted to.
  if (const auto grant = grants_since_poll_.find(get_worker_key(worker));
      grant != grants_since_poll_.end())
    jobs.add_range(grant->second.jobs);
  const auto entry = known_holders_.workers.find(get_worker_key(worker));
  if (entry != known_holders_.workers.end() && entry->second.jobs != jobs)
    polled_files_[get_worker_key(worker)] = {worker.id, jobs};
}

void ExternalHolders::save_changes() {
  is_saving_ = true;
  const Workers grants = std::exchange(unsaved_grants_, {});
  if (committed_workers_) {
    for (const auto& [key, entry] : polled_files_) committed_workers_->erase(key);
  }
  const auto edited_workers = std::make_shared<Workers>();
  const auto edit = [this, grants, edited_workers,
                     files = std::exchange(polled_files_, {})](HolderList& holders) {
    for (const auto& [key, entry] : files) holders.workers[key] = entry;
    if (!files.empty()) add_worker_entries(grants_since_poll_, holders.workers);
    add_worker_entries(grants, holders.workers);
    std::erase_if(holders.workers, [](const auto& entry) { return entry.second.jobs.is_empty(); });
    limit_worker_entries(*context_.environment.roster, holders);
    add_removed_nodes(holders);
    *edited_workers = holders.workers;
  };
  edit_record(edit, /*fences_predecessor=*/!committed_workers_, [=, this](bool is_committed) {
    is_saving_ = false;
    // The next view update repeats the write.
    if (!is_committed) return add_worker_entries(grants, unsaved_grants_);
    if (context_.membership.is_coordinator()) committed_workers_ = std::move(*edited_workers);
    if (const auto reallocate = std::exchange(reallocate_, nullptr)) reallocate();
    update_record();
  });
}

// No job that is submitted from now on reaches such a node. Its clock can have been ahead.
void ExternalHolders::add_removed_nodes(HolderList& holders) const {
  const auto wall_time = std::chrono::floor<std::chrono::microseconds>(
      context_.environment.clock->get_wall_time().time_since_epoch());
  const SubmissionRange jobs{
      INT64_MIN, std::max<std::int64_t>(wall_time.count(),
                                        context_.replica.get_index().get_last_submission_time())};
  for (const NodeId id : list_removed_ids(*context_.environment.configuration))
    holders.removed_nodes.try_emplace(id, jobs);
}

void ExternalHolders::edit_record(const Edit& edit, bool fences_predecessor,
                                  const SyncCallback& callback) {
  replicator_.commit_proposals({create_holder_proposal()}, {}, [=, this](const auto& records) {
    if (!records) return callback(false);
    const Record& previous = records->front();
    observe_record(previous);
    const HolderList previous_holders = decode_holder_record(previous);
    HolderList holders = previous_holders;
    edit(holders);
    if (holders == previous_holders && !fences_predecessor) return callback(true);
    const Record record = create_holder_record(
        holders, get_version(previous).generation + (fences_predecessor ? 2 : 1));
    record_probe("holder_record_written");
    replicator_.commit_proposals({create_holder_proposal(record)}, {},
                                 [=, this](const auto& committed) {
                                   if (!committed) return callback(false);
                                   observe_record(committed->front());
                                   committed->front()->version == record->version
                                       ? callback(true)
                                       : edit_record(edit, fences_predecessor, callback);
                                 });
  });
}

void ExternalHolders::list_absent_machines(const MachinesCallback& callback) {
  const auto list_machines = [callback, roster = context_.environment.roster](const auto& records) {
    if (!records) return callback(std::nullopt);
    const HolderList holders = decode_holder_record(records->front());
    std::vector<AbsentMachine> machines;
    for (const NodeId id : list_removed_ids(roster->get_configuration())) {
      const auto entry = holders.removed_nodes.find(id);
      machines.push_back(
          {id, false, entry == holders.removed_nodes.end() ? kAllJobs : entry->second});
    }
    const auto listed_ids = list_worker_keys(*roster);
    for (const auto& [key, entry] : holders.workers) {
      if (!listed_ids.contains(key)) machines.push_back({entry.id, true, entry.jobs});
    }
    callback(std::move(machines));
  };
  replicator_.commit_proposals({create_holder_proposal()}, {}, list_machines);
}

void ExternalHolders::forget_absent_machines(const ServiceCallback<std::monostate>& callback) {
  const auto edit = [roster = context_.environment.roster](HolderList& holders) {
    for (const NodeId id : list_removed_ids(roster->get_configuration()))
      holders.removed_nodes[id] = {};
    const auto listed_ids = list_worker_keys(*roster);
    std::erase_if(holders.workers,
                  [&](const auto& entry) { return !listed_ids.contains(entry.first); });
  };
  edit_record(edit, /*fences_predecessor=*/false, [this, callback](bool is_committed) {
    is_committed ? callback(std::monostate()) : callback(create_unavailable_error(context_));
  });
}

}  // namespace neroli
