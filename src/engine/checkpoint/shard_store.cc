#include "engine/checkpoint/shard_store.h"

#include "base/probe.h"

namespace neroli {
namespace {

constexpr std::uint64_t kMaxDeferredKeyCount = 4'000'000;

// Removes the files that are incomplete, corrupt or of another version.
std::vector<Shard> open_shard_files(FileSystem& file_system) {
  std::vector<std::string> names;
  capture_failure([&] { names = file_system.list_files(); });
  std::vector<Shard> shards;
  for (const std::string& name : names) {
    if (capture_failure([&] { shards.push_back(open_shard(file_system.open_file(name))); })) {
      record_probe("engine.unreadable_shard_file");
      capture_failure([&] { file_system.remove_file(name); });
    }
  }
  return shards;
}

std::uint64_t count_keys(const RunList& runs) {
  std::uint64_t key_count = 0;
  for (const auto& run : runs) key_count += run->get_digest().count;
  return key_count;
}

}  // namespace

ShardStore::ShardStore(Environment& environment, const NodeResources& node)
    : environment_(environment),
      node_(node),
      transfers_(environment, node, [this](Shard shard) { add_shard(std::move(shard)); }) {
  const auto shards = std::make_shared<std::vector<Shard>>();
  environment_.file_executor->submit_work(
      [shards, file_system = environment_.file_system] {
        *shards = open_shard_files(*file_system);
      },
      [this, shards] {
        for (Shard& shard : *shards) add_shard(std::move(shard));
        is_ready_ = true;
        for (const auto& callback : std::exchange(ready_callbacks_, {})) callback();
      });
}

void ShardStore::wait_until_ready(std::function<void()> callback) {
  if (is_ready_) {
    callback();
  } else {
    ready_callbacks_.push_back(std::move(callback));
  }
}

ShardStore::ShardKey ShardStore::get_key(const Shard& shard) {
  return {shard.footer.description().set().id(), shard.footer.description().index()};
}

std::shared_ptr<const Shard> ShardStore::add_shard(Shard shard) {
  auto added = std::make_shared<const Shard>(std::move(shard));
  jobs_[added->footer.job_id()].shards[get_key(*added)] = added;
  return added;
}

void ShardStore::save_shard(Shard shard, std::optional<NodeId> replica_id,
                            const std::shared_ptr<JobCounters>& counters) {
  const std::shared_ptr<const Shard> added = add_shard(std::move(shard));
  if (replica_id) replicate_retained_depths(added->footer.job_id(), *replica_id, counters);
  ShardList& deferred_shards = jobs_[added->footer.job_id()].deferred_shards;
  deferred_shards.push_back(added);
  if (!added->is_checkpoint && !replica_id && !node_.run_store->is_over_limit() &&
      count_keys(added->runs[kPreviousRole]) < kMaxDeferredKeyCount) {
    return;
  }
  for (const auto& next : std::exchange(deferred_shards, {}))
    write_shard(next, replica_id, counters);
}

void ShardStore::write_shard(const std::shared_ptr<const Shard>& shard,
                             std::optional<NodeId> replica_id,
                             std::shared_ptr<JobCounters> counters) {
  ++jobs_[shard->footer.job_id()].pending_save_count;
  auto completion = [this, shard, replica_id, counters,
                     start_time = environment_.clock->get_time()](
                        std::optional<Shard> written_shard, TransferOutcome outcome) {
    if (shard->is_checkpoint) {
      // A transfer occupies at most about one core.
      const Duration cost =
          (environment_.clock->get_time() - start_time) / node_.memory.worker_count;
      add_sum(counters->pending, kCheckpointCostCounter, cost / std::chrono::microseconds(1));
    }
    JobShards& job = jobs_[shard->footer.job_id()];
    if (job.pending_save_count > 0) --job.pending_save_count;
    if (!job.shards.contains(get_key(*shard))) {
      remove_file(*shard);
      return;
    }
    if (outcome != TransferOutcome::kDelivered && !shard->is_checkpoint)
      job.unreplicated_shards[get_key(*shard)] = replica_id;
    if (written_shard) {
      add_shard(std::move(*written_shard));
    } else if (shard->is_checkpoint) {
      // A retained depth that cannot be written stays in memory, because the trace needs it.
      remove_shard(*shard);
    }
  };
  transfers_.start_transfer({shard, replica_id, std::move(counters), std::move(completion)});
}

// Every later checkpoint needs these shards, so with one copy a single failure would void them all.
void ShardStore::replicate_retained_depths(const std::string& job_id, NodeId replica_id,
                                           const std::shared_ptr<JobCounters>& counters) {
  JobShards& job = jobs_[job_id];
  for (const auto& [key, failed_id] : std::map(job.unreplicated_shards)) {
    if (failed_id == replica_id) continue;
    job.unreplicated_shards.erase(key);
    record_probe("engine.replicate_retained_depth");
    copy_shard(
        job.shards.at(key), replica_id, counters, [=, this, key = key](TransferOutcome outcome) {
          if (outcome != TransferOutcome::kDelivered && find_shard(job_id, key.first, key.second)) {
            jobs_[job_id].unreplicated_shards[key] = replica_id;
          }
        });
  }
}

void ShardStore::copy_shard(std::shared_ptr<const Shard> shard, NodeId destination,
                            std::shared_ptr<JobCounters> counters,
                            std::function<void(TransferOutcome)> completion) {
  record_probe("engine.copy_shard");
  transfers_.start_transfer(
      {std::move(shard), destination, std::move(counters),
       [completion = std::move(completion)](const std::optional<Shard>& /*written_shard*/,
                                            TransferOutcome outcome) { completion(outcome); },
       /*writes_local_file=*/false});
}

std::size_t ShardStore::count_pending_saves(const std::string& job_id) const {
  const auto job = jobs_.find(job_id);
  return job == jobs_.end() ? 0 : job->second.pending_save_count;
}

std::vector<std::string> ShardStore::list_job_ids() const {
  std::vector<std::string> job_ids;
  job_ids.reserve(jobs_.size());
  for (const auto& [job_id, job] : jobs_) job_ids.push_back(job_id);
  return job_ids;
}

ShardStore::ShardList ShardStore::list_shards(const std::string& job_id) const {
  ShardList shards;
  if (const auto job = jobs_.find(job_id); job != jobs_.end()) {
    for (const auto& [key, shard] : job->second.shards) shards.push_back(shard);
  }
  return shards;
}

std::shared_ptr<const Shard> ShardStore::find_shard(const std::string& job_id, std::uint64_t set_id,
                                                    std::uint32_t index) const {
  const auto job = jobs_.find(job_id);
  if (job == jobs_.end()) return nullptr;
  const auto shard = job->second.shards.find({set_id, index});
  return shard == job->second.shards.end() ? nullptr : shard->second;
}

void ShardStore::remove_shard(const Shard& shard) {
  if (shard.file) remove_file(shard);
  JobShards& job = jobs_[shard.footer.job_id()];
  job.unreplicated_shards.erase(get_key(shard));
  job.shards.erase(get_key(shard));
}

void ShardStore::remove_job(const std::string& job_id) {
  for (const auto& shard : list_shards(job_id)) remove_shard(*shard);
  jobs_.erase(job_id);
}

void ShardStore::remove_deferred_shards(const std::string& job_id) {
  for (const auto& shard : std::exchange(jobs_[job_id].deferred_shards, {})) remove_shard(*shard);
}

void ShardStore::remove_orphaned_files(std::function<bool(const std::string&)> is_ended) {
  const auto names = std::make_shared<std::vector<std::string>>();
  environment_.file_executor->submit_work(
      [names, file_system = environment_.file_system] {
        capture_failure([&] { *names = file_system->list_files(); });
      },
      [this, names, is_ended = std::move(is_ended)] {
        for (const std::string& name : *names) {
          if (!is_ended(get_shard_job_id(name))) continue;
          record_probe("engine.orphaned_file");
          remove_file(name, nullptr);
        }
      });
}

void ShardStore::remove_file(const Shard& shard) {
  remove_file(get_shard_file_name(shard.footer), shard.file);
}

void ShardStore::remove_file(std::string name, std::shared_ptr<File> file) {
  // The file thread holds the last reference, because closing a large removed file is slow.
  environment_.file_executor->submit_work(
      [file_system = environment_.file_system, name = std::move(name),
       file = std::move(file)]() mutable {
        capture_failure([&] { file_system->remove_file(name); });
        file = nullptr;
      },
      [] {});
}

}  // namespace neroli
