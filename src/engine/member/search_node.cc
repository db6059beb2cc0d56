#include "engine/member/search_node.h"

#include <algorithm>
#include <utility>

#include "base/probe.h"
#include "engine/algorithm/search_outcome.h"
#include "engine/log/entry_listing.h"
#include "engine/log/trace_lookup.h"
#include "engine/member/member_storage.h"
#include "engine/protocol/job_totals.h"
#include "engine/protocol/search_history.h"
#include "jobs/job_record.h"
#include "runtime/file_wait.h"
#include "runtime/roster.h"

namespace neroli {
namespace {

NodeResources create_resources(const Environment& environment, const SearchTuning& tuning) {
  const MemoryPlan memory =
      plan_memory(environment.memory_limit_bytes, environment.compute_executor->get_thread_count(),
                  environment.get_node_count(), tuning);
  return {.tuning = tuning,
          .memory = memory,
          .node_id = environment.node_id,
          .node_count = environment.get_node_count(),
          .shrinks_sent_records = !environment.has_only_loopback_links,
          .run_store = std::make_shared<RunStore>(
              *environment.file_system, environment.memory_accountant,
              RunStore::Limits{tuning.run_memory_bytes.value_or(memory.max_run_bytes),
                               memory.max_run_bytes}),
          .steppers = std::make_shared<StepperInventory>(environment.memory_accountant),
          .memory_accountant = environment.memory_accountant,
          .puzzles = std::make_shared<PuzzleCache>(&*environment.file_system),
          .shutdown_token = environment.shutdown_token};
}

// An invitation can arrive again after its attempt has begun.
void discard_search(MemberJob& job, std::uint64_t attempt_id) {
  if (std::exchange(job.counters->discarding_attempt_id, attempt_id) == attempt_id) return;
  job.log->remove_all_entries();
  job.step_cache.discard_results();
  StorageFailures& storage = job.counters->storage_failures;
  storage = {.last = std::nullopt, .first_decline_time = storage.first_decline_time};
  job.counters->is_disturbed = false;
}

}  // namespace

SearchNode::SearchNode(Environment& environment, Gatherer& gatherer, MemberHost& host,
                       const SearchTuning& tuning)
    : environment_(environment),
      gatherer_(gatherer),
      host_(host),
      resources_(create_resources(environment, tuning)) {
  read_files();
  for (const Channel channel : {Channel::kSearchControl, Channel::kSearchData}) {
    environment.network->set_message_handler(channel, [this](NodeId sender, std::string message) {
      handle_message(sender, std::move(message));
    });
  }
  environment.network->add_disconnect_handler([this](NodeId peer) {
    if (environment_.configuration->contains(peer))
      disconnect_times_[peer] = environment_.clock->get_time();
    for (const auto& [attempt_id, member] : members_) member->handle_disconnect(peer);
    for (const auto& [job_id, job] : jobs_) {
      if (!job.shared) continue;
      job.shared->copy_receiver->handle_disconnect(peer);
      job.shared->copy_sender->handle_disconnect(peer);
    }
  });
  gatherer.set_handler(GatherService::kSearch, [this](NodeId origin, const std::string& payload,
                                                      const Reply& reply) {
    auto call = parse_engine_message<wire::SearchCall>(payload);
    // With a hung disk, no reply depends on the entries.
    if (has_read_files_ || disk_watchdog_.is_hung()) return handle_call(origin, call, reply);
    deferred_calls_.emplace_back([=, this] { handle_call(origin, call, reply); });
  });
}

void SearchNode::read_files() {
  const auto entries = std::make_shared<std::vector<LogEntry>>();
  environment_.file_executor->submit_work(
      [entries, file_system = environment_.file_system] {
        *entries = read_log_files(*file_system);
      },
      [this, entries] {
        for (LogEntry& entry : *entries) {
          const std::string job_id = get_file_job_id(entry.content.file->get_name());
          SearchLog& log = *get_job(job_id)->log;
          entry.header.has_totals() ? jobs_.at(job_id).totals->adopt_entry(entry)
                                    : log.adopt_entry(std::move(entry));
        }
        has_read_files_ = true;
        for (const auto& handle_deferred_call : std::exchange(deferred_calls_, {}))
          handle_deferred_call();
      });
}

const std::shared_ptr<MemberJob>& SearchNode::get_job(const std::string& job_id) {
  std::shared_ptr<MemberJob>& job = jobs_[job_id].shared;
  if (!job) {
    const auto counters = std::make_shared<JobCounters>();
    const auto log = std::make_shared<SearchLog>(environment_, resources_, job_id, counters);
    const auto sender =
        std::make_shared<CopySender>(environment_, resources_, job_id, log, counters, copy_window_);
    log->set_protection_handler([weak_sender = std::weak_ptr(sender)](const auto& header) {
      if (const auto live_sender = weak_sender.lock()) live_sender->add_entry(header);
    });
    job = std::make_shared<MemberJob>(MemberJob{
        job_id, counters, log, sender, std::make_shared<CopyReceiver>(environment_, log, sender)});
    jobs_[job_id].totals = std::make_shared<TotalsStore>(environment_, job_id);
  }
  return job;
}

EntryList SearchNode::list_entries(const std::string& job_id) const {
  const auto job = jobs_.find(job_id);
  return job != jobs_.end() && job->second.shared ? job->second.shared->log->list_entries()
                                                  : EntryList{};
}

const wire::JobTotals& SearchNode::get_totals(const std::string& job_id) const {
  const auto job = jobs_.find(job_id);
  return job != jobs_.end() ? job->second.totals->get_totals()
                            : wire::JobTotals::default_instance();
}

// The snapshots of a removal describe another puzzle.
std::optional<SearchProgress> SearchNode::find_logged_progress(const std::string& job_id) const {
  if (const wire::JobTotals& totals = get_totals(job_id); totals.has_analysis()) {
    SearchProgress progress;
    add_analyzed_counts(totals.analysis(), progress);
    return progress;
  }
  for (const EntryPointer& entry : list_entries(job_id)) {
    if (entry->header.has_state() && !entry->header.state().has_removal())
      return describe_progress(entry->header.state());
  }
  return std::nullopt;
}

std::map<std::string, NodeId> SearchNode::list_drivers() const {
  std::map<std::string, NodeId> driver_ids;
  for (const auto& [job_id, job] : jobs_) {
    if (job.driver_id) driver_ids[job_id] = *job.driver_id;
  }
  return driver_ids;
}

std::shared_ptr<JobCounters> SearchNode::get_counters(const std::string& job_id) {
  return get_job(job_id)->counters;
}

wire::Invite SearchNode::create_invite(const SearchRequest& request) {
  wire::Invite invite;
  invite.set_attempt_id(environment_.generate_random());
  invite.set_driver_boot_id(environment_.boot_id);
  invite.set_attempt_number(++attempt_count_);
  invite.set_canonical_puzzle(request.canonical_puzzle);
  invite.set_owner(request.owner);
  encode_options(request.options, *invite.mutable_options());
  invite.set_driver_capacity_bytes(resources_.memory_accountant.get_capacity_bytes());
  invite.set_negated_priority(request.rank.scheduling_class.negated_priority);
  invite.set_is_in_pack(request.rank.scheduling_class.is_in_pack);
  invite.set_submitted_at_us(request.rank.submitted_at_us);
  invite.set_roster_size(environment_.roster->get_size());
  return invite;
}

NodeResources SearchNode::plan_attempt_resources(const wire::Invite& invite) {
  NodeResources resources = resources_;
  resources.node_count = invite.roster_size();
  resources.memory = plan_memory(environment_.memory_limit_bytes,
                                 environment_.compute_executor->get_thread_count(),
                                 resources.node_count, resources.tuning);
  const std::uint64_t planned_bytes = resources_.memory.total_bytes;
  if (resources.memory.total_bytes > planned_bytes + worker_link_memory_.get_byte_count()) {
    worker_link_memory_.set_byte_count(resources.memory.total_bytes - planned_bytes);
  }
  return resources;
}

// A later search makes the log and the counters of the earlier ones useless. A node that has had no
// invitation since it started keeps its files, which can belong to the current one.
void SearchNode::record_totals(const std::string& job_id, const wire::JobTotals& totals,
                               bool saves_progress) {
  if (is_later_search(totals, get_totals(job_id)) && jobs_.contains(job_id) &&
      !jobs_.at(job_id).invites.empty())
    remove_job(job_id);
  get_job(job_id);
  jobs_.at(job_id).totals->add_totals(totals, saves_progress);
}

std::shared_ptr<AttemptMember> SearchNode::accept_invite(const std::string& job_id,
                                                         NodeId driver_id,
                                                         const wire::Invite& invite) {
  if (!members_.contains(invite.attempt_id())) {
    record_totals(job_id, invite.totals());
    wire::Invite& latest = jobs_[job_id].invites[driver_id];
    if (invite.driver_boot_id() == latest.driver_boot_id() &&
        invite.attempt_number() < latest.attempt_number()) {
      record_probe("engine.late_invite");
      return nullptr;
    }
    end_attempt(std::exchange(latest, invite).attempt_id());
    jobs_[job_id].driver_id = driver_id;
    members_[invite.attempt_id()] =
        std::make_shared<AttemptMember>(environment_, plan_attempt_resources(invite), host_,
                                        reclaimer_, get_job(job_id), driver_id, invite);
  }
  return members_.at(invite.attempt_id());
}

bool SearchNode::has_just_disconnected(NodeId peer) const {
  const auto time = disconnect_times_.find(peer);
  return time != disconnect_times_.end() &&
         environment_.clock->get_time() - time->second < resources_.tuning.silence_timeout;
}

bool SearchNode::is_member_active(std::uint64_t attempt_id) const {
  const auto member = members_.find(attempt_id);
  return member != members_.end() && member->second->is_active();
}

bool SearchNode::is_member_in_step(std::uint64_t attempt_id) const {
  const auto member = members_.find(attempt_id);
  return member != members_.end() && member->second->get_step_progress();
}

bool SearchNode::has_unfinished_exchange() const {
  return std::ranges::any_of(
      members_, [](const auto& entry) { return entry.second->has_unfinished_exchange(); });
}

void SearchNode::end_attempt(std::uint64_t attempt_id) {
  if (const auto entry = members_.extract(attempt_id)) {
    entry.mapped()->fail_attempt(create_failure(wire::FAILURE_CAUSE_STOPPED, resources_.node_id,
                                                resources_.node_id, "the attempt was ended"));
  }
}

void SearchNode::call_nodes(const wire::SearchCall& call, std::vector<NodeId> targets,
                            std::function<void(GatherReplies)> completion,
                            std::function<bool(const GatherReplies&)> is_sufficient,
                            double timeout_factor) {
  std::string payload = call.SerializeAsString();
  auto count_and_complete = [counters = get_counters(call.job_id()), request_size = payload.size(),
                             node_id = resources_.node_id,
                             completion = std::move(completion)](GatherReplies replies) {
    for (const auto& [replier_id, reply] : replies) {
      if (replier_id == node_id) continue;
      add_sum(counters->pending, kByteCounter, request_size + reply.payload.size());
      add_sum(counters->pending, kMessageCounter, 2);
    }
    completion(std::move(replies));
  };
  gatherer_.gather_replies(
      {.service = GatherService::kSearch,
       .targets = std::move(targets),
       .payload = std::move(payload),
       .timeout = std::chrono::round<Duration>(resources_.tuning.gather_timeout * timeout_factor) +
                  environment_.peer_health->get_extra_timeout(),
       .is_sufficient = std::move(is_sufficient),
       // A driver invites only live nodes, but the first failure of a rack precedes the others.
       .awaits_dead_nodes = !call.invite().lists_entries(),
       .is_direct = get_counters(call.job_id())->has_partial_cut},
      std::move(count_and_complete));
}

void SearchNode::remove_job(const std::string& job_id) {
  const auto job = jobs_.extract(job_id);
  if (!job) return;
  for (const auto& [driver_id, invite] : job.mapped().invites) end_attempt(invite.attempt_id());
  MemberJob& shared = *job.mapped().shared;
  shared.stop_lookups();
  shared.log->close_log();
  job.mapped().totals->close_store();
  shared.copy_sender->cancel_transfers();
  release_puzzle(shared);
}

void SearchNode::discard_job(const std::string& job_id, std::vector<NodeId> node_ids) {
  wire::SearchCall call;
  call.set_job_id(job_id);
  call.mutable_discard()->set_attempt_number(attempt_count_);
  // The other nodes send copies of their entries to this one until they reply.
  call_nodes(call, std::move(node_ids), [this, call](const GatherReplies& /*replies*/) {
    handle_discard(resources_.node_id, call);
  });
}

void SearchNode::handle_discard(NodeId driver_id, const wire::SearchCall& call) {
  const auto found = jobs_.find(call.job_id());
  if (found == jobs_.end()) return;
  const Job& job = found->second;
  if (job.driver_id && (job.driver_id != driver_id || job.invites.at(driver_id).attempt_number() >
                                                          call.discard().attempt_number()))
    return;
  remove_job(call.job_id());
}

void SearchNode::release_puzzle(MemberJob& shared) {
  if (shared.prepared) {
    // The callers still hold the puzzle, and the last reference must not be theirs.
    environment_.compute_executor->submit_short_work(
        [] {},
        [&environment = environment_, prepared = std::move(shared.prepared)]() mutable {
          release_in_background(environment, std::move(prepared));
        });
  }
}

void SearchNode::remove_jobs(const std::function<bool(const std::string&)>& is_ended) {
  std::vector<std::string> job_ids;
  job_ids.reserve(jobs_.size());
  for (const auto& [job_id, job] : jobs_) job_ids.push_back(job_id);
  for (const std::string& job_id : job_ids) {
    if (is_ended(job_id)) remove_job(job_id);
  }
}

void SearchNode::check_disk() {
  // The trace entries and the tables of a search that spills need space too.
  constexpr std::uint64_t kMinFreeShareDivisor = 8;
  const DiskUsage disk = environment_.file_system->get_usage();
  if (resources_.run_store->has_spilled_runs() &&
      disk.used_bytes >= disk.capacity_bytes - (disk.capacity_bytes / kMinFreeShareDivisor))
    release_log_space(ReleaseScope::kOutputsAndCopies);
  // The only node has no successor, so it waits for its disk.
  if (environment_.get_node_count() == 1 && !environment_.is_worker()) return;
  const bool is_urgent = std::ranges::any_of(members_, [](const auto& entry) {
    return entry.second->is_blocking_handover(
        std::chrono::seconds(DiskWatchdog::kUrgentCheckCount));
  });
  const bool has_begun_to_hang = disk_watchdog_.check_progress(is_urgent);
  if (!members_.empty()) disk_watchdog_.start_probe();
  const std::uint64_t completed_count = environment_.compute_executor->get_completed_count();
  const bool are_threads_blocked =
      std::exchange(checked_work_count_, completed_count) == completed_count && !has_begun_to_hang;
  auto earlier_counts = std::exchange(hung_check_counts_, {});
  if (!disk_watchdog_.is_hung()) return;
  if (has_begun_to_hang) {
    record_probe("engine.hung_disk");
    for (const auto& [job_id, job] : jobs_) job.shared->stop_lookups();
  }
  // A search that starts at depth 0 during the hang has had no invitation to decline, and holds a
  // slot. It may need no file, so it gets time to finish, unless no compute thread is available.
  constexpr int kMaxHungCheckCount = 15;
  constexpr Duration kMaxThreadWaitTime = std::chrono::milliseconds(500);
  for (const auto& [attempt_id, member] : std::map(members_)) {
    if (!are_threads_blocked && member->is_small_and_alone()) continue;
    const int check_count = hung_check_counts_[attempt_id] = earlier_counts[attempt_id] + 1;
    if (!has_begun_to_hang && check_count < kMaxHungCheckCount &&
        (!are_threads_blocked || member->get_thread_wait_time() < kMaxThreadWaitTime))
      continue;
    member->fail_attempt(create_hung_disk_failure(resources_.node_id));
  }
}

bool SearchNode::release_log_space(ReleaseScope max_scope) {
  bool has_released = false;
  for (const auto& [job_id, job] : jobs_)
    has_released |= job.shared && job.shared->log->remove_garbage();
  for (const ReleaseScope scope : {ReleaseScope::kOutputsAndCopies, ReleaseScope::kAll}) {
    if (has_released || scope > max_scope) break;
    for (const auto& [job_id, job] : jobs_)
      has_released |= job.shared && job.shared->log->release_space_for_spills(scope);
  }
  return has_released;
}

void SearchNode::check_readiness() {
  resources_.node_count = environment_.get_node_count();
  for (const NodeId node_id : environment_.configuration->get_node_ids()) {
    if (is_node_ready_(node_id)) {
      absence_times_.erase(node_id);
    } else {
      absence_times_[node_id] += std::chrono::seconds(1);
    }
  }
}

void SearchNode::check_processor() {
  if (members_.empty()) return;
  const bool is_urgent = std::ranges::any_of(
      members_, [](const auto& entry) { return entry.second->has_pending_handover(); });
  if (!environment_.peer_health->check_starvation(is_urgent)) return;
  record_probe("engine.starved_node");
  for (const auto& [attempt_id, member] : std::map(members_)) member->leave_starved_attempt();
}

void SearchNode::remove_orphaned_files(std::function<bool(const std::string&)> is_ended) {
  const auto names = std::make_shared<std::vector<std::string>>();
  FileSystem* file_system = environment_.file_system;
  environment_.file_executor->submit_work(
      [names, file_system] { *names = list_log_files(*file_system); },
      [this, names, file_system, is_ended = std::move(is_ended)] {
        for (const std::string& name : *names) {
          if (!is_ended(get_file_job_id(name))) continue;
          record_probe("engine.orphaned_file");
          environment_.file_executor->submit_work(
              [file_system, name] { capture_failure([&] { file_system->remove_file(name); }); },
              [] {});
        }
      });
}

void SearchNode::handle_message(NodeId sender, std::string message) {
  const auto type = take_trailer<SearchMessageType>(message);
  if (type == SearchMessageType::kAttemptFrame) {
    handle_frame(sender, std::move(message), false);
  } else if (type == SearchMessageType::kRelayedFrame) {
    handle_relayed_frame(std::move(message));
  } else if (type == SearchMessageType::kCopyPart) {
    handle_copy_part(sender, parse_engine_message<wire::CopyPart>(std::exchange(message, {})));
  } else if (type == SearchMessageType::kCopyReply) {
    const auto reply = parse_engine_message<wire::CopyReply>(message);
    if (jobs_.contains(reply.job_id()))
      get_job(reply.job_id())->copy_sender->handle_reply(sender, reply);
  }
}

void SearchNode::handle_copy_part(NodeId sender, wire::CopyPart part) {
  // The job ID becomes a part of file names.
  if (is_stopping_ || environment_.configuration->is_provisional(resources_.node_id) ||
      disk_watchdog_.is_hung() || !parse_job_id(part.job_id()) || host_.is_job_ended(part.job_id()))
    return refuse_copy(*environment_.network, sender, part);
  if (!has_read_files_) {
    deferred_calls_.emplace_back([=, this] { handle_copy_part(sender, part); });
    return;
  }
  const std::shared_ptr<MemberJob> job = get_job(part.job_id());
  // A straggler would delay the checkpoints, and the replays that read them.
  if (environment_.clock->get_time() < job->counters->retired_until ||
      job->counters->is_disk_excluded ||
      job->counters->read_errors.refuses_copies(environment_.clock->get_time()))
    return refuse_copy(*environment_.network, sender, part);
  job->copy_receiver->handle_part(sender, std::move(part));
}

void SearchNode::handle_relayed_frame(std::string message) {
  const auto route = take_trailer<RelayTrailer>(message);

  if (route.destination != resources_.node_id) {
    environment_.network->send_message(route.destination, Channel::kSearchData,
                                       encode_relayed_frame(std::move(message), route));
    return;
  }
  take_trailer<SearchMessageType>(message);
  handle_frame(route.origin, std::move(message), true);
}

void SearchNode::handle_frame(NodeId sender, std::string message, bool is_relayed) {
  const auto trailer = take_trailer<FrameTrailer>(message);
  const bool is_failure = trailer.kind == FrameKind::kFailure;
  const auto member = members_.find(trailer.attempt_id);
  if (member != members_.end() &&
      (is_failure || trailer.receiver_boot_id == environment_.boot_id)) {
    member->second->receive_frame(sender, {trailer, std::move(message), is_relayed});
  } else if (has_sequence_number(trailer.kind)) {
    record_probe("engine.frame_of_unknown_attempt");
    send_failure_frame(*environment_.network, sender, trailer.attempt_id,
                       create_failure(wire::FAILURE_CAUSE_STOPPED, resources_.node_id,
                                      resources_.node_id, "the node does not know the attempt"));
  }
}

void SearchNode::handle_call(NodeId origin, const wire::SearchCall& call, const Reply& reply) {
  if (host_.is_job_deleted(call.job_id())) return;
  if (call.has_invite()) {
    answer_invite(origin, call, reply);
  } else if (call.has_leave()) {
    const std::chrono::microseconds stop_duration(call.leave().stop_microseconds());
    reply(handle_leave_(call.job_id(), origin, stop_duration).SerializeAsString());
  } else if (call.has_find_keys()) {
    find_keys(call, reply);
  } else if (call.has_discard()) {
    handle_discard(origin, call);
    reply({});
  } else if (call.has_totals()) {
    if (!host_.is_job_ended(call.job_id())) record_totals(call.job_id(), call.totals());
    reply({});
  } else if (call.has_query_activity()) {
    reply(answer_activity_query(call.query_activity()).SerializeAsString());
  } else if (const auto member = members_.find(call.join().attempt_id());
             member != members_.end()) {
    member->second->accept_join(call.join());
    reply({});
  }
}

wire::ActivityReply SearchNode::answer_activity_query(const wire::QueryActivity& query) {
  wire::ActivityReply answer;
  const auto found = members_.find(query.attempt_id());
  if (found == members_.end()) return answer;
  const std::shared_ptr<AttemptMember> member = found->second;
  if (query.is_driver_paused()) member->unpin_representations();
  if (query.stops_lookahead()) answer.set_lookahead_round(member->stop_lookahead());
  if (query.has_first_interrupted_round()) member->interrupt_steps(query.first_interrupted_round());
  answer.set_is_active(member->is_active());
  answer.set_is_progressing(member->is_progressing());
  answer.set_has_task(member->has_task());
  answer.set_waits_for_thread(member->get_thread_wait_time() > Duration::zero());
  if (auto progress = member->get_step_progress())
    *answer.mutable_step_progress() = std::move(*progress);
  answer.set_needs_draining_nodes(member->needs_draining_nodes(query));
  return answer;
}

void SearchNode::describe_storage(const wire::Invite& invite, MemberJob& job,
                                  wire::InviteReply& answer) {
  StorageFailures& storage = job.counters->storage_failures;
  if (invite.retries_storage() && std::exchange(storage.last, std::nullopt)) {
    ++storage.retry_count;
    storage.full_disk_count = 0;
  }
  // The job has waited, and this node may drive it next.
  if (invite.retries_storage() && !storage.first_decline_time)
    storage.first_decline_time = environment_.clock->get_time();
  const RunStore& run_store = *resources_.run_store;
  const DiskUsage disk = environment_.file_system->get_usage();
  answer.set_storage_bytes(compute_storage_bytes(run_store, disk, storage));
  // A replay divides the ranges evenly, and only the balancer of a running attempt by storage.
  if (!invite.lists_entries() && storage.last && storage.last->is_disk_full()) {
    job.log->remove_kept_snapshots();
    const std::uint64_t spare_bytes = measure_storage_load(run_store, disk, *job.log).spare_bytes();
    if (can_take_fewer_ranges(storage, std::min(answer.storage_bytes(), spare_bytes))) {
      record_probe("engine.return_with_fewer_ranges");
      storage.last.reset();
      storage.has_returned = true;
    }
  }
  if (storage.last) *answer.mutable_storage_failure() = *storage.last;
  if (disk_watchdog_.is_hung())
    *answer.mutable_storage_failure() = create_hung_disk_failure(resources_.node_id);
  answer.set_storage_failure_count(storage.count);
  answer.set_disk_capacity_bytes(disk.capacity_bytes);
  if (!invite.lists_entries()) storage.load.reset();
  // The others have already taken the runs of a node that has failed earlier.
  if (storage.load) {
    *answer.mutable_storage_load() = *storage.load;
  } else if (invite.lists_entries() && !storage.last) {
    *answer.mutable_storage_load() = measure_storage_load(run_store, disk, *job.log);
  }
}

void SearchNode::answer_invite(NodeId origin, const wire::SearchCall& call, const Reply& reply) {
  // The driver's own member exists already, unless its job has ended.
  if (origin != resources_.node_id && !accept_invite(call.job_id(), origin, call.invite())) return;
  MemberJob& job = *get_job(call.job_id());
  if (call.invite().discards_search() && call.invite().lists_entries())
    discard_search(job, call.invite().attempt_id());
  job.counters->is_disturbed = job.counters->is_disturbed.value_or(
      call.invite().lists_entries() && !call.invite().begins_search() && !environment_.is_worker());
  const auto answer = std::make_shared<wire::InviteReply>();
  describe_storage(call.invite(), job, *answer);
  answer->set_is_disk_unreadable(
      job.counters->read_errors.is_disk_unreadable(environment_.clock->get_time()));
  const bool is_disk_excluded =
      answer->is_disk_unreadable() && call.invite().excludes_unreadable_disks();
  job.counters->is_disk_excluded = is_disk_excluded;
  answer->set_capacity_bytes(resources_.memory_accountant.get_capacity_bytes());
  answer->set_steal_percent(environment_.steal_percent);
  answer->set_is_disturbed(*job.counters->is_disturbed);
  answer->set_is_stopping(is_stopping_);
  answer->set_is_leaving(is_stopping_ || answer->has_storage_failure() || is_disk_excluded ||
                         environment_.clock->get_time() < job.counters->retired_until);
  if (wire::JobTotals totals = call.invite().totals();
      call.invite().lists_entries() && merge_totals(totals, get_totals(call.job_id())))
    *answer->mutable_totals() = std::move(totals);
  answer->set_is_starved(answer->is_leaving() && origin != resources_.node_id &&
                         environment_.peer_health->is_starved());
  if (!call.invite().lists_entries() || disk_watchdog_.is_hung() || answer->is_starved())
    return check_links(call.invite(), answer, reply);

  if (is_disk_excluded) job.log->remove_written_entries();
  // A node that has failed can have taken copies with it.
  job.copy_sender->verify_copies();
  answer->set_next_epoch(job.counters->next_epoch);
  answer->set_has_aborted_tasks(job.counters->has_aborted_tasks);
  answer->set_has_planned_end(job.counters->has_planned_end);
  *answer->mutable_counters() = job.counters->totals;
  *answer->mutable_unreported_counters() = job.counters->unreported;
  const auto send = [=, this, log = job.log.get()] {
    answer->set_has_queued_outputs(log->has_queued_outputs());
    send_listing(call.invite(), log->list_entries(), answer, reply);
  };
  if (call.invite().omits_outputs()) return send();
  // Without its last output entry, this node would repeat its own work since its last snapshot.
  job.log->wait_for_outputs(resources_.tuning.gather_timeout / 3, send);
}

void SearchNode::send_listing(const wire::Invite& invite, EntryList entries,
                              const std::shared_ptr<wire::InviteReply>& answer,
                              const Reply& reply) {
  std::erase_if(entries, [&](const EntryPointer& entry) {
    return invite.omits_outputs() && entry->header.kind() == wire::ENTRY_KIND_OUTPUT;
  });
  if (const auto member = members_.find(invite.attempt_id()); member != members_.end())
    member->second->set_listed_entries(entries);
  auto encode_entries =
      [answer, entries = std::move(entries), job_digest = compute_job_digest(invite),
       known_ids = std::vector(invite.known_continuation_ids().begin(),
                               invite.known_continuation_ids().end()),
       is_source = std::ranges::count(invite.continuation_source_ids(), resources_.node_id) > 0] {
        encode_listing(entries, job_digest, *answer);
        if (is_source) encode_continuations(entries, known_ids, *answer);
      };
  // In a planned stop, a long task must not make this node look lost.
  if (invite.omits_outputs() || answer->has_planned_end()) {
    encode_entries();
    return check_links(invite, answer, reply);
  }
  environment_.compute_executor->submit_short_work(
      std::move(encode_entries),
      [this, answer, reply, invite] { check_links(invite, answer, reply); });
}

void SearchNode::check_links(const wire::Invite& invite,
                             const std::shared_ptr<wire::InviteReply>& answer, const Reply& reply) {
  const std::vector<NodeId> member_ids(invite.link_check_node_ids().begin(),
                                       invite.link_check_node_ids().end());
  std::set<NodeId> peer_ids =
      invite.checks_all_links()
          ? std::set(member_ids.begin(), member_ids.end())
          : list_exchange_peers(member_ids, resources_.node_id, environment_.roster->get_size(),
                                resources_.tuning);
  peer_ids.erase(resources_.node_id);
  environment_.peer_health->check_links(
      std::move(peer_ids),
      (resources_.tuning.gather_timeout + environment_.peer_health->get_extra_timeout()) / 2,
      [answer, reply](const std::set<NodeId>& unreachable_ids) {
        answer->mutable_unreachable_node_ids()->Add(unreachable_ids.begin(), unreachable_ids.end());
        reply(answer->SerializeAsString());
      });
}

void SearchNode::find_keys(const wire::SearchCall& call, const Reply& reply) {
  // The driver then finds the entries lost, and replays them.
  if (disk_watchdog_.is_hung()) return reply({});
  const wire::FindKeys& query = call.find_keys();
  const std::shared_ptr<MemberJob> job = get_job(call.job_id());
  job->prepared = resources_.puzzles->prepare_puzzle(query.canonical_puzzle(), query.owner(),
                                                     resources_.memory_accountant);
  const auto answer = std::make_shared<wire::FindKeysReply>();
  const auto member = members_.find(query.attempt_id());
  answer->set_is_behind(member != members_.end() &&
                        member->second->is_before_step_end(query.layer().step()));
  const auto unreadable_entries = std::make_shared<EntryList>();
  if (!job->lookup_stopper)
    job->lookup_stopper = std::make_shared<TaskStopper>(resources_.shutdown_token);
  // On the file thread, the lookup would wait behind every queued write of a slow disk.
  environment_.compute_executor->submit_short_work(
      [=, puzzle = job->prepared, stopper = job->lookup_stopper,
       entries = job->log->list_trace_entries(query.history_id(), query.layer().step())] {
        const FileWaitScope scope(stopper->get_token());
        capture_failure([&] {
          LayerQuery lookup{query.layer(), query.max_goal_count(), {}};
          if (std::string_view input = query.run(); !input.empty()) {
            const Run run = parse_run(input);
            decode_slice({run.chunks, run.payload}, puzzle->space->get_key_word_count(),
                         lookup.keys);
          }
          *unreadable_entries = find_trace_keys(entries, lookup, *puzzle, *answer);
        });
      },
      [answer, unreadable_entries, reply, log = job->log, counters = job->counters,
       run_store = resources_.run_store, &clock = *environment_.clock,
       attempt_id = query.attempt_id()] {
        for (const EntryPointer& entry : *unreadable_entries) log->remove_damaged_entries(*entry);
        if (answer->has_read_error()) {
          counters->read_errors.record_recurring_error(
              clock.get_time(), attempt_id, answer->read_error(),
              run_store->get_verified_read_count(), counters->storage_failures);
        }
        reply(answer->SerializeAsString());
      });
}

}  // namespace neroli
