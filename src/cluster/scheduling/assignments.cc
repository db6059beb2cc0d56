#include "cluster/scheduling/assignments.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include <limits>

#include "base/probe.h"
#include "cluster/replication/record_exchange.h"
#include "runtime/peer_health.h"

namespace neroli {
namespace {

using std::chrono::milliseconds;

// Each further driver writes its own batches of results to every node, so its share of the jobs
// must grow with the cluster.
constexpr std::size_t kMinJobsPerDriver = 16;
constexpr std::size_t kNodesPerJobOfDriver = 2;
// A driver takes part in every round of its large jobs, so one cannot keep many nodes busy.
constexpr std::size_t kNodesPerDriver = 12;
constexpr std::size_t kMinLargeJobsPerDriver = 2;
constexpr Duration kDriverChoiceTimeout = milliseconds(200);
constexpr Duration kOrphanCheckTimeout = milliseconds(500);
// A coordinator that has just started is about to be ready, and would choose a second driver.
constexpr Duration kSubstitutionDelay = milliseconds(1000);
constexpr std::size_t kMaxRefreshedJobCount = 2048;

Record encode_assigned_record(stored::JobRecord fields, std::uint32_t generation,
                              const ProcessId& driver) {
  fields.set_generation(generation);
  fields.set_driver_id(driver.node_id);
  fields.set_driver_boot_id(driver.boot_id);
  return encode_record(std::move(fields), RecordState::kSubmitted);
}

}  // namespace

Record change_driver(const StoredRecord& record, const ProcessId& driver) {
  stored::JobRecord fields = parse_fields(record);
  if (fields.generation() == std::numeric_limits<std::uint32_t>::max()) {
    fields.set_error(
        "the job's record allows no further change of its driver; submit the puzzle with another "
        "key");
    return encode_record(std::move(fields), RecordState::kFailed);
  }
  const std::uint32_t generation = fields.generation() + 1;
  return encode_assigned_record(std::move(fields), generation, driver);
}

std::size_t estimate_queued_bytes(const StoredRecord& record) {
  constexpr std::size_t kIndexEntryBytes = 512;
  return record.bytes.size() + kIndexEntryBytes;
}

std::size_t Assignments::get_max_byte_count() const {
  const std::size_t share_bytes = membership_.get_min_memory_bytes() / 4 >> 20 << 20;
  return std::min({kMaxQueuedBytes, share_bytes, get_spare_byte_count()});
}

std::size_t Assignments::get_spare_byte_count() const {
  // For the process itself, its requests and small searches.
  constexpr std::size_t kMinOtherBytes = std::size_t{32} << 20;
  const std::size_t memory_bytes = membership_.get_min_memory_bytes();
  const std::size_t other_bytes = std::min(memory_bytes / 2, kMinOtherBytes + (memory_bytes / 8));
  const std::size_t job_bytes = memory_bytes - other_bytes;
  return job_bytes - std::min(job_bytes, context_.replica.get_index().get_byte_count());
}

std::optional<ServiceError> Assignments::check_import(const std::vector<Record>& records) const {
  if (!records.empty() && is_index_full()) return create_memory_error("stored");
  // The backup of a full queue must fit a cluster of the same size, and an import adds a few bytes
  // to each record.
  const std::size_t share_bytes = membership_.get_min_memory_bytes() / 4;
  const std::size_t max_byte_count =
      std::min(share_bytes + (share_bytes / 32), get_spare_byte_count());
  std::size_t byte_count = byte_count_;
  for (const Record& record : records) {
    if (is_ended_state(record->version.state)) continue;
    // An empty queue takes a job of any size.
    if (std::exchange(byte_count, byte_count + estimate_queued_bytes(*record)) > 0 &&
        byte_count > max_byte_count)
      return create_memory_error("unfinished");
  }
  return std::nullopt;
}

ServiceError Assignments::create_memory_error(std::string_view jobs) const {
  return {ServiceErrorCode::kInsufficientMemory,
          fmt::format("the {} jobs fill their share of the smallest node's --memory of {} MiB; "
                      "raise it to add more",
                      jobs, membership_.get_min_memory_bytes() >> 20)};
}

void Assignments::observe_record(const Record& record) {
  if (const auto found = assignments_.find(record->id); found != assignments_.end()) {
    const Assignment& previous = found->second;
    if (record->version <= previous.record->version) return;
    const auto jobs = jobs_by_driver_.find(previous.driver);
    jobs->second.erase(record->id);
    if (jobs->second.empty()) jobs_by_driver_.erase(jobs);
    byte_count_ -= estimate_queued_bytes(*previous.record);
    assignments_.erase(found);
  }
  if (record->version.state == RecordState::kSubmitted &&
      !context_.replica.is_job_ended(record->id)) {
    const stored::JobRecord fields = parse_fields(*record);
    const ProcessId driver{fields.driver_id(), fields.driver_boot_id()};
    assignments_.emplace(record->id, Assignment{record, driver});
    jobs_by_driver_[driver].insert(record->id);
    byte_count_ += estimate_queued_bytes(*record);
  }
  // A larger charge would leave no memory for the requests and searches that empty the queue. The
  // memory monitor sees the rest.
  memory_.set_byte_count(std::min<std::uint64_t>(
      byte_count_, context_.environment.memory_accountant.get_capacity_bytes() / 4));
  context_.metrics.unfinished_job_count = assignments_.size();
}

const Assignments::Assignment* Assignments::find_assignment(const JobId& id) const {
  const auto found = assignments_.find(id);
  return found == assignments_.end() ? nullptr : &found->second;
}

void Assignments::choose_drivers(std::size_t job_count,
                                 std::function<void(std::vector<ProcessId>)> callback) {
  const Environment& environment = context_.environment;
  const ProcessId self{environment.node_id, environment.boot_id};
  std::vector<ProcessId> drivers;
  const Configuration& configuration = *environment.configuration;
  const auto is_lasting = [&](NodeId node) {
    return !configuration.is_departing(node) && !configuration.is_provisional(node);
  };
  if (context_.replica.is_ready() && is_lasting(self.node_id)) drivers.push_back(self);
  const std::size_t jobs_per_driver =
      std::max(kMinJobsPerDriver, environment.get_node_count() / kNodesPerJobOfDriver);
  const std::size_t driver_count = std::max(
      {job_count / jobs_per_driver,
       std::min(job_count / kMinLargeJobsPerDriver, environment.get_node_count() / kNodesPerDriver),
       std::size_t{1}});
  const std::vector<NodeId> neighbors = is_lasting(self.node_id)
                                            ? list_node_neighbors(configuration, self.node_id)
                                            : configuration.get_node_ids();
  std::vector<NodeId> candidates;
  for (std::size_t count = 0; count < neighbors.size(); ++count) {
    if (drivers.size() + candidates.size() == driver_count) break;
    const NodeId node = neighbors[next_neighbor_index_++ % neighbors.size()];
    if (membership_.get_state(node) == NodeState::kReady && is_lasting(node))
      candidates.push_back(node);
  }
  if (candidates.empty()) return callback({self});
  membership_.ping_nodes(std::move(candidates), kDriverChoiceTimeout,
                         [self, drivers, callback = std::move(callback)](
                             const std::map<NodeId, BootId>& boot_ids) mutable {
                           for (const auto& [node, boot_id] : boot_ids)
                             drivers.push_back({node, boot_id});
                           if (drivers.empty()) drivers.push_back(self);
                           callback(std::move(drivers));
                         });
}

void Assignments::assign_first_drivers(std::vector<Record> records,
                                       const std::function<void(std::vector<Record>)>& callback) {
  const auto is_unfinished = [](const Record& record) {
    return record->version.state == RecordState::kSubmitted;
  };
  const std::size_t job_count = std::ranges::count_if(records, is_unfinished);
  if (job_count == 0) return callback(std::move(records));
  choose_drivers(
      job_count, [=, records = std::move(records)](const std::vector<ProcessId>& drivers) mutable {
        std::size_t index = 0;
        for (Record& record : records) {
          if (!is_unfinished(record)) continue;
          record =
              encode_assigned_record(parse_fields(*record), 0, drivers[index++ % drivers.size()]);
        }
        callback(std::move(records));
      });
}

// A coordinator that cannot store records can hold the only copy of a job's result, and would take
// that job for ended.
bool Assignments::is_responsible_for_orphans() const {
  const std::optional<NodeId> coordinator_id = membership_.get_coordinator_id();
  if (!coordinator_id || !context_.replica.is_ready()) return false;
  if (membership_.is_coordinator()) return true;
  if (membership_.get_state(*coordinator_id) != NodeState::kLive) return false;
  const std::vector<NodeId> ready_nodes = membership_.list_nodes(NodeState::kReady);
  return !ready_nodes.empty() && ready_nodes.front() == context_.environment.node_id;
}

// The view can lag behind a node that has just started, so each suspect gets a ping of its own.
void Assignments::reassign_orphaned_jobs() {
  const bool is_responsible = is_responsible_for_orphans();
  const TimePoint now = context_.environment.clock->get_time();
  const bool substitutes = is_responsible && !membership_.is_coordinator();
  substitution_time_ = substitutes ? std::min(substitution_time_, now) : TimePoint::max();
  if (is_reassigning_ || !is_responsible) return;
  if (substitutes && now - substitution_time_ < kSubstitutionDelay) return;
  std::vector<ProcessId> suspects;
  std::vector<NodeId> suspect_nodes;
  for (const auto& [driver, ids] : jobs_by_driver_) {
    if (membership_.is_process_ready(driver.node_id, driver.boot_id)) continue;
    suspects.push_back(driver);
    // A record can name a removed node, or after an import a node of another cluster.
    if (context_.environment.configuration->contains(driver.node_id)) {
      suspect_nodes.push_back(driver.node_id);
    }
  }
  if (suspects.empty()) return;
  is_reassigning_ = true;
  membership_.ping_nodes(
      std::move(suspect_nodes),
      kOrphanCheckTimeout + context_.environment.peer_health->get_extra_timeout(),
      [this, suspects](const std::map<NodeId, BootId>& boot_ids) {
        std::vector<JobId> ids;
        for (const ProcessId& suspect : suspects) {
          const auto jobs = jobs_by_driver_.find(suspect);
          if (jobs == jobs_by_driver_.end()) continue;
          const auto boot_id = boot_ids.find(suspect.node_id);
          if ((boot_id != boot_ids.end() && boot_id->second == suspect.boot_id) ||
              membership_.is_process_ready(suspect.node_id, suspect.boot_id)) {
            continue;
          }
          ids.insert(ids.end(), jobs->second.begin(), jobs->second.end());
        }
        reassign_jobs(std::move(ids));
      });
}

// Such a node cannot catch up, so a search whose offer it has missed would never stop.
void Assignments::refresh_driven_jobs() {
  const Environment& environment = context_.environment;
  if (is_refreshing_ || context_.replica.is_writable() || !context_.replica.has_index()) return;
  const auto jobs = jobs_by_driver_.find({environment.node_id, environment.boot_id});
  const std::vector<NodeId> peers = membership_.list_nodes(NodeState::kReady);
  if (jobs == jobs_by_driver_.end() || peers.empty()) return;
  std::vector<VersionedId> entries;
  for (const JobId& id : jobs->second) {
    if (entries.size() == kMaxRefreshedJobCount) break;
    entries.push_back({id, assignments_.at(id).record->version});
  }
  is_refreshing_ = true;
  pull_higher_records(context_, peers[environment.generate_random() % peers.size()], entries,
                      [this](bool /*is_synced*/) { is_refreshing_ = false; });
}

void Assignments::reassign_jobs(std::vector<JobId> ids) {
  const std::size_t job_count = ids.size();
  choose_drivers(job_count, [this, ids = std::move(ids)](const std::vector<ProcessId>& drivers) {
    std::vector<Record> records;
    for (const JobId& id : ids) {
      const Assignment* assignment = find_assignment(id);
      if (assignment == nullptr || !is_responsible_for_orphans()) continue;
      const ProcessId& driver = drivers[records.size() % drivers.size()];
      records.push_back(change_driver(*assignment->record, driver));
    }
    if (!records.empty()) {
      record_probe("scheduler_jobs_reassigned");
      spdlog::warn("reassigning {} jobs whose driver is gone", records.size());
      context_.metrics.jobs_reassigned += records.size();
    }
    replicator_.write_records(records, {}, [this](const auto&) { is_reassigning_ = false; });
  });
}

}  // namespace neroli
