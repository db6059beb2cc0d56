#include "engine/log/search_log.h"

#include <fmt/core.h>

#include <algorithm>
#include <set>
#include <utility>

#include "base/probe.h"
#include "engine/protocol/search_history.h"
#include "jobs/job_record.h"

namespace neroli {
namespace {

constexpr std::size_t kMaxWriteBatchSize = std::size_t{1} << 20;
constexpr int kSyncsPerSnapshotInterval = 4;

std::uint64_t estimate_index_bytes(const LogEntry& entry) {
  return 2 * sizeof(LogEntry) + entry.content.blocks.size() * sizeof(LogBlock) +
         (entry.header.covered_size() + entry.header.kept_size() +
          entry.header.destination_checksums_size()) *
             sizeof(KeyWord);
}

bool is_output(const LogEntry& entry) { return entry.header.kind() == wire::ENTRY_KIND_OUTPUT; }
bool is_snapshot(const LogEntry& entry) { return entry.header.kind() == wire::ENTRY_KIND_SNAPSHOT; }

std::uint64_t count_free_bytes(const DiskUsage& disk) {
  return disk.capacity_bytes - std::min(disk.used_bytes, disk.capacity_bytes);
}

bool is_log_file(const std::string& name) {
  const std::string job_id = get_file_job_id(name);
  return job_id != name && parse_job_id(job_id);
}

}  // namespace

SearchLog::SearchLog(Environment& environment, const NodeResources& node, std::string job_id,
                     std::shared_ptr<JobCounters> counters)
    : environment_(environment),
      node_(node),
      job_id_(std::move(job_id)),
      counters_(std::move(counters)),
      index_memory_(node.memory_accountant.charge_bytes(0)),
      maintenance_time_(environment.clock->get_time() +
                        node.tuning.snapshot_interval / kSyncsPerSnapshotInterval) {}

void SearchLog::adopt_entry(LogEntry entry) {
  if (files_.empty() || files_.back() != entry.content.file) files_.push_back(entry.content.file);
  read_newer_state(entry.header);
  add_entry(std::move(entry));
}

void SearchLog::add_entry(LogEntry entry) {
  store_entry(std::make_shared<const LogEntry>(std::move(entry)));
}

void SearchLog::store_entry(EntryPointer entry) {
  EntryPointer& stored = entries_[get_entry_key(entry->header)];
  index_memory_.set_byte_count(index_memory_.get_byte_count() + estimate_index_bytes(*entry) -
                               (stored ? estimate_index_bytes(*stored) : 0));
  if (is_output(*entry))
    output_bytes_ +=
        count_content_bytes(entry->content) - (stored ? count_content_bytes(stored->content) : 0);
  stored = std::move(entry);
}

bool SearchLog::replace_entry(const EntryPointer& entry, const EntryPointer& replacement) {
  const auto stored = entries_.find(get_entry_key(replacement->header));
  if (stored == entries_.end() || stored->second != entry) return false;
  record_probe("engine.release_written_runs");
  store_entry(replacement);
  release_entries({entry});
  return true;
}

void SearchLog::keep_snapshot(LogEntry snapshot) {
  EntryList replaced;
  for (EntryPointer& kept : std::exchange(kept_snapshots_, {})) {
    const bool is_replaced =
        snapshot.header.has_state() || kept->header.step() < snapshot.header.step();
    (is_replaced ? replaced : kept_snapshots_).push_back(std::move(kept));
  }
  kept_snapshots_.push_back(std::make_shared<const LogEntry>(std::move(snapshot)));
  release_entries(std::move(replaced));
}

void SearchLog::replace_kept_snapshot(LogEntry snapshot) {
  const auto kept =
      std::ranges::find(kept_snapshots_, get_entry_key(snapshot.header),
                        [](const EntryPointer& entry) { return get_entry_key(entry->header); });
  if (kept == kept_snapshots_.end()) return;
  release_entries({std::exchange(*kept, std::make_shared<const LogEntry>(std::move(snapshot)))});
}

void SearchLog::remove_kept_snapshots() { release_entries(std::exchange(kept_snapshots_, {})); }

void SearchLog::evict_kept_snapshot(std::uint64_t attempt_id, std::uint64_t min_step) {
  const auto is_fallback = [&](const auto& element) {
    const wire::EntryHeader& header = element.second->header;
    return is_snapshot(*element.second) && !header.is_copy() && header.attempt_id() == attempt_id;
  };
  if (kept_snapshots_.empty() ||
      !node_.run_store->is_worth_freeing(kept_snapshots_.back()->content.runs) ||
      std::none_of(entries_.lower_bound({min_step, 0, 0, 0}), entries_.end(), is_fallback))
    return;
  record_probe("engine.evict_kept_snapshot");
  remove_kept_snapshots();
}

void SearchLog::remove_spilled_snapshots() {
  remove_entries([](const LogEntry& entry) {
    return is_snapshot(entry) && std::ranges::any_of(entry.content.runs, [](const RunList& runs) {
             return std::ranges::any_of(runs, &StoredRun::is_spilled);
           });
  });
}

void SearchLog::remove_deferred_entries() {
  std::set<const LogEntry*> deferred;
  for (const EntryPointer& entry : deferred_entries_) deferred.insert(entry.get());
  remove_entries([&](const LogEntry& entry) { return deferred.contains(&entry); });
  deferred_entries_.clear();
}

void SearchLog::release_entries(EntryList entries) {
  std::erase_if(entries, [this](const EntryPointer& entry) {
    return count_content_bytes(entry->content) < node_.tuning.large_entry_bytes;
  });
  if (!entries.empty()) release_in_background(environment_, std::move(entries));
}

void SearchLog::save_entry(LogEntry entry, bool may_defer) {
  if (entries_.contains(get_entry_key(entry.header))) return;
  if (is_snapshot(entry) && !entry.header.is_checkpoint() && !entry.header.is_copy()) {
    // The loss of a member is likelier than that of all power, so the output entries come first.
    if (entry.header.state().width() > 1 &&
        !has_space_for_snapshot(free_bytes_, count_content_bytes(entry.content),
                                entry.header.is_compressible()))
      return record_probe("engine.skip_large_snapshot");
    // A disk that is slower than the snapshots would otherwise keep ever more of them in memory.
    if (std::exchange(is_saving_snapshot_, true)) return;
  }
  if (entry.header.is_checkpoint() && !entry.header.is_copy()) released_checkpoint_step_ = 0;
  const wire::SearchState& state = entry.header.state();
  if (entry.header.is_checkpoint() && state.width() > 1 && state.checkpoint_step() > 0) {
    remove_entries([this](const LogEntry& other) {
      const bool is_spare =
          is_snapshot(other) && !other.header.is_checkpoint() &&
          count_content_bytes(other.content) > node_.tuning.max_spare_snapshot_bytes;
      if (is_spare) record_probe("engine.remove_spare_snapshot");
      return is_spare;
    });
  }
  may_defer &= !node_.run_store->is_over_limit() &&
               count_content_bytes(entry.content) < node_.tuning.large_entry_bytes;
  const EntryKey key = get_entry_key(entry.header);
  add_entry(std::move(entry));
  deferred_entries_.push_back(entries_.at(key));
  if (is_protected(entries_.at(key)->header)) handle_protected_entry_(entries_.at(key)->header);
  if (may_defer) return;
  for (const EntryPointer& deferred : std::exchange(deferred_entries_, {})) write_entry(deferred);
}

void SearchLog::save_kept_snapshot(std::function<void()> completion) {
  if (kept_snapshots_.empty()) return sync_files(std::move(completion));
  for (const EntryPointer& deferred : std::exchange(deferred_entries_, {})) write_entry(deferred);
  write_entry(kept_snapshots_.back(), completion);
}

void SearchLog::write_entry(const EntryPointer& entry, const std::function<void()>& completion) {
  const EntryKey key = get_entry_key(entry->header);
  const auto replace = std::bind_front(&SearchLog::replace_entry, shared_from_this());
  if (!is_snapshot(*entry)) {
    if (!trace_file_) trace_file_ = create_file();
    create_writer(trace_file_)
        ->finish_entry(entry, std::bind_front(&SearchLog::finish_save, shared_from_this(), key),
                       replace);
    return;
  }
  const auto finish_snapshot =
      [this, self = shared_from_this(), key, completion,
       is_routine = !entry->header.is_checkpoint() && !entry->header.is_copy(),
       start_time = environment_.clock->get_time()](const std::optional<LogEntry>& written) {
        if (is_routine) is_saving_snapshot_ = false;
        has_new_snapshot_ = true;
        add_sum(counters_->pending, kSaveMicrosecondCounter,
                (environment_.clock->get_time() - start_time) / std::chrono::microseconds(1));
        finish_save(key, written);
        completion();
      };
  if (entry->header.is_checkpoint() &&
      count_content_bytes(entry->content) >= node_.tuning.min_deferred_copy_bytes) {
    record_probe("engine.defer_copy");
    unencoded_keys_.insert(key);
  }
  // A snapshot replaces its predecessor only once it and all earlier entries are durable.
  create_writer(create_file())
      ->finish_entry(
          entry,
          [this, key, finish_snapshot](const std::optional<LogEntry>& written) {
            const EntryPointer deferred =
                unencoded_keys_.erase(key) > 0 ? find_protected_entry(key) : nullptr;
            if (deferred) handle_protected_entry_(deferred->header);
            sync_files([=] {
              const bool is_durable = written && !written->content.file->has_sync_failed();
              finish_snapshot(is_durable ? written : std::nullopt);
            });
          },
          replace);
}

void SearchLog::finish_save(const EntryKey& key, std::optional<LogEntry> written) {
  if (!written) {
    // The unwritten runs of trace entries and checkpoints stay in memory instead.
    trace_file_ = nullptr;
    remove_entries([&](const LogEntry& entry) {
      return is_snapshot(entry) && !entry.header.is_checkpoint() &&
             get_entry_key(entry.header) == key;
    });
  } else if (const auto unwritten = entries_.find(key); unwritten != entries_.end()) {
    EntryList replaced{unwritten->second};
    add_entry(std::move(*written));
    release_entries(std::move(replaced));
  }
}

std::shared_ptr<EntryWriter> SearchLog::begin_output() {
  if (release_progress_) return nullptr;
  // A seed needs the step before its own, which must not keep all earlier ones on the disk.
  if (!output_file_ ||
      output_file_bytes_ > std::max(output_bytes_ / 8, 4 * node_.tuning.large_entry_bytes)) {
    output_file_ = create_file();
    output_file_bytes_ = 0;
  }
  std::shared_ptr<EntryWriter> writer = create_writer(output_file_);
  output_writer_ = writer;
  return writer;
}

void SearchLog::finish_output(EntryWriter& writer, const wire::EntryHeader& header) {
  const bool is_large = header.total_load() >= node_.tuning.large_step_key_count;
  if (is_large) ++unwritten_output_count_;
  ++queued_output_count_;
  writer.finish_entry(std::make_shared<LogEntry>(LogEntry{header}),
                      [this, self = shared_from_this(), is_large](std::optional<LogEntry> written) {
                        if (written && !is_closed_ && !release_progress_) {
                          output_file_bytes_ += count_content_bytes(written->content);
                          add_entry(std::move(*written));
                        } else {
                          output_file_ = nullptr;
                          remove_unused_files();
                        }
                        --queued_output_count_;
                        if (is_large && --unwritten_output_count_ == 0) notify_output_waiters();
                      });
  if (environment_.clock->get_time() >= maintenance_time_) maintain_files();
}

void SearchLog::wait_for_outputs(Duration timeout, std::function<void()> completion) {
  if (unwritten_output_count_ == 0) return completion();
  record_probe("engine.wait_for_outputs");
  if (output_waiters_.empty())
    output_timer_ = environment_.clock->start_timer(timeout, [this] { notify_output_waiters(); });
  output_waiters_.push_back(std::move(completion));
}

void SearchLog::notify_output_waiters() {
  for (const auto& completion : std::exchange(output_waiters_, {})) completion();
}

bool SearchLog::needs_copy(const wire::EntryHeader& header) const {
  const bool is_replaced = header.is_checkpoint() && header.step() < state_.checkpoint_step() &&
                           header.epoch() <= state_.epoch() && is_in_history(header, state_);
  const EntryKey key = get_entry_key(header);
  return !is_replaced && !entries_.contains(key) && damaged_keys_.count(key) < 2;
}

std::shared_ptr<SegmentFile> SearchLog::begin_copy(const wire::EntryHeader& header) {
  if (header.kind() == wire::ENTRY_KIND_SNAPSHOT) return create_file();
  if (!trace_file_) trace_file_ = create_file();
  return trace_file_;
}

void SearchLog::finish_copy(LogEntry entry) {
  if (is_closed_ || entries_.contains(get_entry_key(entry.header))) return;
  const bool has_new_checkpoints = read_newer_state(entry.header);
  add_entry(std::move(entry));
  if (has_new_checkpoints) apply_checkpoints();
  if (environment_.clock->get_time() >= maintenance_time_) maintain_files();
}

void SearchLog::abandon_copy() {
  trace_file_ = nullptr;
  remove_unused_files();
}

std::shared_ptr<SegmentFile> SearchLog::create_file() {
  return files_.emplace_back(std::make_shared<SegmentFile>(
      *environment_.file_system,
      fmt::format("{}-{:016x}.log", job_id_, environment_.generate_random())));
}

std::shared_ptr<EntryWriter> SearchLog::create_writer(std::shared_ptr<SegmentFile> file) {
  return std::make_shared<EntryWriter>(
      environment_, std::move(file), node_.log_queue_budget,
      std::min(
          {kMaxWriteBatchSize, 2 * node_.tuning.max_frame_size, node_.memory.log_queue_bytes / 8}));
}

// On a slow disk, some sync is always queued, and must not keep the unused files.
void SearchLog::sync_files(std::function<void()> completion) {
  environment_.file_executor->submit_work(
      [files = std::vector<std::weak_ptr<SegmentFile>>(files_.begin(), files_.end())] {
        for (const auto& weak_file : files) {
          if (const auto file = weak_file.lock()) capture_failure([&] { file->sync_file(); });
        }
      },
      std::move(completion));
}

bool SearchLog::has_large_old_outputs() const {
  std::uint64_t byte_count = 0;
  const auto end = entries_.lower_bound({state_.checkpoint_step(), 0, 0, 0});
  for (auto entry = entries_.begin(); entry != end; ++entry)
    byte_count += is_output(*entry->second) ? count_content_bytes(entry->second->content) : 0;
  if (byte_count <= node_.tuning.max_old_output_bytes) return false;
  record_probe("engine.remove_old_outputs");
  return true;
}

// The output entries may take half of the space that is otherwise free. Spilled runs come first.
void SearchLog::maintain_files() {
  maintenance_time_ = TimePoint::max();
  sync_files([] {});
  const auto free_bytes = std::make_shared<std::uint64_t>(kMaxFreeBytes);
  environment_.file_executor->submit_work(
      [free_bytes, file_system = environment_.file_system] {
        capture_failure([&] { *free_bytes = file_system->get_free_bytes(); });
      },
      [this, self = shared_from_this(), free_bytes] {
        maintenance_time_ = environment_.clock->get_time() +
                            node_.tuning.snapshot_interval / kSyncsPerSnapshotInterval;
        free_bytes_ = std::min(*free_bytes, kMaxFreeBytes);
        is_full_ = output_bytes_ > free_bytes_;
        if (is_full_ || has_large_old_outputs()) {
          keeps_old_outputs_ = false;
          remove_obsolete_entries();
        }
        remove_entries([&](const LogEntry& entry) {
          return is_snapshot(entry) && entry.header.is_copy() &&
                 count_content_bytes(entry.content) > free_bytes_;
        });
        if (output_bytes_ / 2 <= free_bytes_) return;
        record_probe("engine.discard_full_log");
        gap_end_step_ = state_.step();
        output_file_ = nullptr;
        remove_entries(is_output);
      });
}

bool SearchLog::remove_garbage() {
  const std::size_t file_count = files_.size();
  // After a new start, only a later snapshot would replace these, and a short disk skips it.
  remove_entries([this](const LogEntry& entry) {
    return entry.header.epoch() < state_.epoch() && !is_in_history(entry.header, state_);
  });
  return files_.size() < file_count;
}

bool SearchLog::is_releasable(ReleaseScope scope, const LogEntry& entry) const {
  if (is_output(entry)) return true;
  if (scope == ReleaseScope::kOutputsAndCopies) return is_snapshot(entry) && entry.header.is_copy();
  return is_snapshot(entry) || solution_step_;
}

std::uint64_t SearchLog::count_releasable_bytes(ReleaseScope scope) const {
  std::uint64_t byte_count = 0;
  std::set<const SegmentFile*> files;
  for (const auto& [key, entry] : entries_) {
    if (!is_releasable(scope, *entry)) continue;
    if (!entry->content.is_written()) {
      byte_count += count_content_bytes(entry->content);
    } else if (files.insert(entry->content.file.get()).second) {
      byte_count += entry->content.file->get_size();
    }
  }
  return byte_count;
}

bool SearchLog::release_space_for_spills(ReleaseScope scope) {
  const bool includes_own_snapshots = scope == ReleaseScope::kAll;
  const std::uint64_t byte_count = count_releasable_bytes(scope);
  // Otherwise the spill has failed for another reason, or would soon fail again.
  const DiskUsage disk = environment_.file_system->get_usage();
  if ((release_progress_ && !includes_own_snapshots) ||
      disk.used_bytes >= disk.capacity_bytes + byte_count ||
      byte_count <= std::max(count_free_bytes(disk) / 8,
                             std::min<std::uint64_t>(8 * node_.tuning.max_frame_size,
                                                     disk.capacity_bytes / 16)))
    return false;
  record_probe(includes_own_snapshots ? "engine.release_own_snapshots"
                                      : "engine.release_space_for_spills");
  release_progress_ = max_progress_;
  if (includes_own_snapshots) released_checkpoint_step_ = state_.pending_checkpoint_step();
  output_file_ = nullptr;
  if (const std::shared_ptr<EntryWriter> writer = output_writer_.lock()) writer->abandon_entry();
  if (includes_own_snapshots) trace_file_ = nullptr;
  remove_entries(std::bind_front(&SearchLog::is_releasable, this, scope));
  // Queued writes still hold their file. The next attempt's spills must wait for its removal.
  ++unwritten_output_count_;
  environment_.file_executor->submit_work([] {},
                                          [this, self = shared_from_this()] {
                                            remove_unused_files();
                                            environment_.file_executor->submit_work(
                                                [] {},
                                                [this, self] {
                                                  if (--unwritten_output_count_ == 0)
                                                    notify_output_waiters();
                                                });
                                          });
  return true;
}

// Without progress in between, a failed spill and a release could alternate forever.
void SearchLog::resume_logging(std::uint64_t run_bytes) {
  constexpr std::uint64_t kMinFreeBytesPerRunByte = 4;
  constexpr std::uint64_t kMinFreeShareDivisor = 4;
  if (!release_progress_) return;
  const DiskUsage disk = environment_.file_system->get_usage();
  // Without output entries, no maintenance is due.
  free_bytes_ = std::min(count_free_bytes(disk), kMaxFreeBytes);
  if (max_progress_ <= *release_progress_ ||
      free_bytes_ <
          std::max(kMinFreeBytesPerRunByte * run_bytes, disk.capacity_bytes / kMinFreeShareDivisor))
    return;
  record_probe("engine.resume_logging");
  release_progress_.reset();
  gap_end_step_ = state_.step();
}

bool SearchLog::read_state(const wire::SearchState& state) {
  state_.set_epoch(state.epoch());
  state_.set_step(state.step());
  max_progress_ = std::max(max_progress_, state.progress());
  gap_end_step_ = std::min(gap_end_step_, state.step());
  state_.set_node_checkpoint_step(state.node_checkpoint_step());
  const bool has_new_copy_count = state_.keeps_third_copy() != state.keeps_third_copy();
  state_.set_keeps_third_copy(state.keeps_third_copy());
  const bool had_solution = solution_step_.has_value();
  solution_step_ =
      state.solution_keys().empty()
          ? std::nullopt
          : std::optional(std::min(state.step(), solution_step_.value_or(state.step())));
  if (!state_.step_spans().empty() &&
      get_history_id(state_, state.step()) == get_history_id(state, state.step()) &&
      state_.step_spans_size() == state.step_spans_size() &&
      state_.checkpoint_step() == state.checkpoint_step() &&
      state_.pending_checkpoint_step() == state.pending_checkpoint_step())
    return has_new_copy_count || had_solution != solution_step_.has_value();
  *state_.mutable_step_spans() = state.step_spans();
  state_.set_first_trace_step(state.first_trace_step());
  if (state.pending_checkpoint_step() > state_.pending_checkpoint_step())
    state_.set_copies_to_nodes(state.copies_to_nodes());
  state_.set_checkpoint_step(state.checkpoint_step());
  state_.set_pending_checkpoint_step(state.pending_checkpoint_step());
  return true;
}

// A node outside the search learns of the checkpoints only from their snapshots.
bool SearchLog::read_newer_state(const wire::EntryHeader& header) {
  return header.has_state() &&
         Age(header.epoch(), header.step()) > Age(state_.epoch(), state_.step()) &&
         read_state(header.state());
}

bool SearchLog::is_protected(const wire::EntryHeader& header) const {
  const auto needs_entry = [&](std::uint64_t checkpoint_step) {
    if (checkpoint_step == 0) return false;
    if (header.kind() == wire::ENTRY_KIND_TRACE)
      return header.step() >= state_.first_trace_step() &&
             (header.step() < checkpoint_step || !defers_trace_copies_) &&
             (!solution_step_ || checkpoint_step < *solution_step_);
    return header.is_checkpoint() && header.step() == checkpoint_step;
  };
  return (needs_entry(state_.checkpoint_step()) || needs_entry(state_.pending_checkpoint_step())) &&
         is_in_history(header, state_);
}

bool SearchLog::needs_copy_on_node(const wire::EntryHeader& header) const {
  return environment_.is_worker() &&
         (header.has_state() ? header.state() : state_).copies_to_nodes();
}

EntryList SearchLog::list_protected_entries() const {
  EntryList entries;
  for (const auto& [key, entry] : entries_) {
    if (is_protected(entry->header)) entries.push_back(entry);
  }
  return entries;
}

EntryPointer SearchLog::find_protected_entry(const EntryKey& key) const {
  const auto entry = entries_.find(key);
  return entry != entries_.end() && is_protected(entry->second->header) ? entry->second : nullptr;
}

void SearchLog::update_checkpoints(const wire::SearchState& state, bool is_member) {
  // The entries before a checkpoint can then be removed as whole files.
  if (state.pending_checkpoint_step() == state.step()) output_file_ = nullptr;
  const bool has_new_checkpoints = read_state(state);
  const bool defers_copies = is_member && state.width() > node_.tuning.significant_share_divisor;
  const bool ends_deferral = std::exchange(defers_trace_copies_, defers_copies) && !defers_copies;
  if (ends_deferral) record_probe("engine.end_trace_copy_deferral");
  if (std::exchange(has_new_snapshot_, false) || has_new_checkpoints || ends_deferral)
    apply_checkpoints();
}

void SearchLog::apply_checkpoints() {
  remove_obsolete_entries();
  for (const EntryPointer& entry : list_protected_entries()) handle_protected_entry_(entry->header);
}

void SearchLog::remove_obsolete_entries() {
  const auto get_age = [](const LogEntry& entry) {
    return Age(entry.header.epoch(), entry.header.step());
  };
  Age durable_age;  // Of this node's newest own snapshot of this history on the disk.
  std::uint64_t seed_step_count = 0;
  for (const auto& [key, entry] : entries_) {
    if (entry->header.is_seed()) seed_step_count = 1;
    if (is_snapshot(*entry) && entry->content.is_written() && !entry->header.is_copy() &&
        is_in_history(entry->header, state_)) {
      durable_age = std::max(durable_age, get_age(*entry));
    }
  }
  remove_entries([&](const LogEntry& entry) {
    const std::uint64_t step = entry.header.step();
    if (is_output(entry))
      return !keeps_old_outputs_ &&
             step + seed_step_count < std::min(state_.checkpoint_step(), durable_age.second);
    if (!is_snapshot(entry))
      return step < state_.first_trace_step() && is_in_history(entry.header, state_);
    // A node keeps this checkpoint beside later ones, whose copies would vanish with the workers.
    const bool is_node_checkpoint = entry.header.is_checkpoint() &&
                                    step == state_.node_checkpoint_step() &&
                                    !environment_.is_worker();
    if (is_node_checkpoint || is_protected(entry.header)) return false;
    const bool is_replaced =
        entry.header.is_checkpoint() &&
        step < std::max(state_.checkpoint_step(), state_.pending_checkpoint_step());
    return get_age(entry) < durable_age ||
           (is_replaced && (entry.header.is_copy() || get_age(entry) != durable_age));
  });
}

void SearchLog::remove_damaged_entries(const LogEntry& damaged) {
  record_probe("engine.damaged_log_entry");
  damaged_keys_.insert(get_entry_key(damaged.header));
  const auto is_damaged = [&](const LogEntry& entry) {
    return &entry == &damaged ||
           (entry.content.file && entry.content.file == damaged.content.file &&
            entry.header.step() >= damaged.header.step());
  };
  std::erase_if(kept_snapshots_, [&](const EntryPointer& entry) { return is_damaged(*entry); });
  output_file_ = nullptr;
  trace_file_ = nullptr;
  remove_entries(is_damaged);
}

void SearchLog::record_read_error() {
  counters_->read_errors.record_error(environment_.clock->get_time());
}

void SearchLog::remove_written_entries() {
  remove_entries([](const LogEntry& entry) { return entry.content.file != nullptr; });
}

void SearchLog::remove_all_entries() {
  release_progress_.reset();
  max_progress_ = gap_end_step_ = 0;
  output_file_ = nullptr;
  trace_file_ = nullptr;
  deferred_entries_.clear();
  remove_kept_snapshots();
  remove_entries([](const LogEntry& /*entry*/) { return true; });
}

void SearchLog::close_log() {
  is_closed_ = true;
  output_waiters_.clear();
  remove_all_entries();
}

void SearchLog::remove_entries(const std::function<bool(const LogEntry&)>& predicate) {
  std::erase_if(entries_, [&](const auto& element) {
    const LogEntry& entry = *element.second;
    if (!predicate(entry)) return false;
    index_memory_.set_byte_count(index_memory_.get_byte_count() - estimate_index_bytes(entry));
    if (is_output(entry)) output_bytes_ -= count_content_bytes(entry.content);
    return true;
  });
  remove_unused_files();
}

void SearchLog::remove_unused_files() {
  for (std::shared_ptr<SegmentFile>& file : std::exchange(files_, {})) {
    if (file.use_count() > 1 && !is_closed_) {
      files_.push_back(std::move(file));
      continue;
    }
    // The file thread drops the reference, because closing a large removed file is slow.
    environment_.file_executor->submit_work(
        [file = std::move(file)]() mutable {
          capture_failure([&] { std::exchange(file, nullptr)->remove_file(); });
        },
        [] {});
  }
}

EntryList SearchLog::list_entries() const {
  EntryList entries = kept_snapshots_;
  for (const auto& [key, entry] : entries_) entries.push_back(entry);
  std::ranges::stable_sort(entries, std::greater<>(),
                           [](const EntryPointer& entry) { return entry->header.step(); });
  return entries;
}

EntryList SearchLog::list_trace_entries(std::uint64_t history_id, std::uint64_t step) const {
  EntryList entries;
  const auto last = entries_.lower_bound({step, wire::ENTRY_KIND_TRACE + 1, 0, 0});
  for (auto entry = entries_.lower_bound({step, wire::ENTRY_KIND_TRACE, 0, 0}); entry != last;
       ++entry) {
    if (entry->second->header.history_id() == history_id) entries.push_back(entry->second);
  }
  return entries;
}

std::string get_file_job_id(const std::string& file_name) {
  return file_name.substr(0, file_name.find('-'));
}

std::vector<std::string> list_log_files(FileSystem& file_system) {
  std::vector<std::string> names;
  capture_failure([&] { names = file_system.list_files(); });
  std::erase_if(names, std::not_fn(is_log_file));
  return names;
}

std::set<std::string> list_file_job_ids(FileSystem& file_system) {
  std::vector<std::string> names = file_system.list_files();
  std::ranges::move(file_system.list_removed_files(), std::back_inserter(names));
  std::set<std::string> job_ids;
  for (const std::string& name : names) {
    if (is_log_file(name)) job_ids.insert(get_file_job_id(name));
  }
  return job_ids;
}

std::vector<LogEntry> read_log_files(FileSystem& file_system) {
  std::vector<LogEntry> entries;
  for (const std::string& name : list_log_files(file_system)) {
    const auto file = std::make_shared<SegmentFile>(file_system, name);
    capture_failure([&] {
      for (auto& [header, blocks] : file->read_footers()) {
        entries.push_back({std::move(header), {.file = file, .blocks = std::move(blocks)}});
      }
    });
    if (file.use_count() > 1) continue;
    record_probe("engine.unreadable_log_file");
    capture_failure([&] { file->remove_file(); });
  }
  return entries;
}

}  // namespace neroli
