#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "engine/log/entry_writer.h"
#include "engine/resources/attempt_context.h"
#include "engine/resources/job_counters.h"

namespace neroli {

enum class ReleaseScope : std::uint8_t {
  kOutputsAndCopies,  // The output entries, and the copies of snapshots.
  kAll,               // All saved entries, except the trace entries before the solution is known.
};

// The log entries that one node holds for one job, over all attempts. An entry can be read as soon
// as it is added. Losing one costs time, never a result, so no error leaves this class. Must be
// owned by a std::shared_ptr.
class SearchLog : public std::enable_shared_from_this<SearchLog> {
 public:
  SearchLog(Environment& environment, const NodeResources& node, std::string job_id,
            std::shared_ptr<JobCounters> counters);

  // Adds an entry of read_log_files.
  void adopt_entry(LogEntry entry);

  // Keeps `snapshot` in memory. It replaces those of earlier steps, and if it has a state, all.
  void keep_snapshot(LogEntry snapshot);

  // Has no effect unless the log keeps a snapshot with the same key.
  void replace_kept_snapshot(LogEntry snapshot);

  // Removes the kept snapshot if that frees much memory, and `attempt_id` has saved a snapshot of
  // `min_step` or later, from which a recovery can start instead.
  void evict_kept_snapshot(std::uint64_t attempt_id, std::uint64_t min_step);

  // Adds a snapshot or a trace entry, and moves its runs to the disk. With `may_defer`, a small
  // entry stays in memory until the next write, so that small jobs create no file.
  void save_entry(LogEntry entry, bool may_defer = false);

  // Writes the last kept snapshot for a later process. Runs `completion` once it is durable or
  // lost.
  void save_kept_snapshot(std::function<void()> completion);

  // Returns the writer for the routed runs of one round. The entry exists once finish_output has
  // written it. Returns nullptr during a release; see release_space_for_spills.
  std::shared_ptr<EntryWriter> begin_output();
  void finish_output(EntryWriter& writer, const wire::EntryHeader& header);
  // Runs `completion` once the finished output entries of large steps exist, and released ones have
  // left the disk, or after `timeout`. Never runs it after close_log.
  void wait_for_outputs(Duration timeout, std::function<void()> completion);
  // Returns true while a finished output entry of any size waits for the disk.
  [[nodiscard]] bool has_queued_outputs() const { return queued_output_count_ > 0; }

  // Returns false if the log has the entry, if a later checkpoint has replaced it, or if its
  // copies keep being unreadable.
  [[nodiscard]] bool needs_copy(const wire::EntryHeader& header) const;
  // Returns the file for another node's entry. One of the next two methods ends the copy.
  std::shared_ptr<SegmentFile> begin_copy(const wire::EntryHeader& header);
  void finish_copy(LogEntry entry);
  void abandon_copy();

  // Takes the history and the checkpoints from `state`, and removes the entries that they and newer
  // snapshots replace. `is_member` is false if the node has no part in the round of `state`.
  void update_checkpoints(const wire::SearchState& state, bool is_member = true);

  // An entry is protected while it must exist on two nodes: a snapshot of the confirmed or the
  // pending checkpoint, or a trace entry that a search from either would need. A member of a wide
  // search omits the later trace entries, which a replay restores and the next checkpoint rarely
  // needs. `handler` receives each entry that becomes protected, possibly more than once.
  void set_protection_handler(std::function<void(const wire::EntryHeader&)> handler) {
    handle_protected_entry_ = std::move(handler);
  }
  [[nodiscard]] EntryList list_protected_entries() const;
  // Returns nullptr unless the entry exists and is protected.
  [[nodiscard]] EntryPointer find_protected_entry(const EntryKey& key) const;

  // Returns on how many other machines a protected entry must exist.
  [[nodiscard]] std::size_t get_copy_count() const { return state_.keeps_third_copy() ? 2 : 1; }
  // Returns true while a large checkpoint is being written. A copy of its blocks needs no second
  // compression, and keeps no runs in memory. The protection handler then runs again.
  [[nodiscard]] bool is_copy_deferred(const EntryKey& key) const {
    return unencoded_keys_.contains(key);
  }
  // Returns true if a copy on a worker does not protect the entry, because this is a worker too.
  [[nodiscard]] bool needs_copy_on_node(const wire::EntryHeader& header) const;

  // Removes an unreadable entry, and those that follow it in its file.
  void remove_damaged_entries(const LogEntry& damaged);
  void record_read_error();
  void remove_written_entries();
  void remove_kept_snapshots();
  // Removes the saved snapshots that hold a spilled run because their write is pending or failed.
  void remove_spilled_snapshots();
  void remove_deferred_entries();
  // Also ends a release.
  void remove_all_entries();
  // Removes all entries and files, including those of unfinished writes.
  void close_log();

  // Returns the entries by descending step.
  [[nodiscard]] EntryList list_entries() const;
  [[nodiscard]] EntryList list_trace_entries(std::uint64_t history_id, std::uint64_t step) const;

  // Returns true if a checkpoint should replace the output entries.
  [[nodiscard]] bool is_full() const { return is_full_; }
  // Returns the disk's free space at the last maintenance, at most kMaxFreeBytes.
  [[nodiscard]] std::uint64_t get_free_bytes() const { return free_bytes_; }

  // Removes the entries of abandoned histories, and the files of failed writes. Returns true if
  // that frees a file.
  bool remove_garbage();
  // For a failed or imminent spill. If the entries of `scope` take much of the disk, removes them
  // and returns true. The log then stores no output entry and no copy until resume_logging does.
  bool release_space_for_spills(ReleaseScope scope);
  [[nodiscard]] std::uint64_t count_releasable_bytes(ReleaseScope scope) const;
  // Ends such a release if the search has advanced since, and the disk has room for several steps
  // whose runs on this node take `run_bytes`. Call it after update_checkpoints.
  void resume_logging(std::uint64_t run_bytes);
  [[nodiscard]] bool accepts_copies() const { return !release_progress_; }
  // Returns true if a release has removed this node's own part of the checkpoint of `step`.
  [[nodiscard]] bool has_released_checkpoint(std::uint64_t step) const {
    return step == released_checkpoint_step_;
  }
  // Returns true if no confirmed checkpoint follows the steps whose output entries were removed for
  // lack of space, and the log stores such entries again.
  [[nodiscard]] bool has_gap() const {
    return !release_progress_ && gap_end_step_ > state_.checkpoint_step();
  }

 private:
  // The sum over all members must not overflow.
  static constexpr std::uint64_t kMaxFreeBytes = std::uint64_t{1} << 48;

  using Age = std::pair<std::uint64_t, std::uint64_t>;  // The epoch and the step.

  // Returns true if the set of protected entries can have changed.
  bool read_state(const wire::SearchState& state);
  bool read_newer_state(const wire::EntryHeader& header);
  [[nodiscard]] bool is_protected(const wire::EntryHeader& header) const;
  [[nodiscard]] bool is_releasable(ReleaseScope scope, const LogEntry& entry) const;
  void apply_checkpoints();
  void remove_obsolete_entries();
  void add_entry(LogEntry entry);
  void store_entry(EntryPointer entry);
  // Returns false if the log does not have `entry`.
  bool replace_entry(const EntryPointer& entry, const EntryPointer& replacement);
  std::shared_ptr<SegmentFile> create_file();
  std::shared_ptr<EntryWriter> create_writer(std::shared_ptr<SegmentFile> file);
  void write_entry(const EntryPointer& entry, const std::function<void()>& completion = [] {});
  void finish_save(const EntryKey& key, std::optional<LogEntry> written);
  void sync_files(std::function<void()> completion);
  void notify_output_waiters();
  [[nodiscard]] bool has_large_old_outputs() const;
  void maintain_files();
  void remove_entries(const std::function<bool(const LogEntry&)>& predicate);
  void remove_unused_files();
  void release_entries(EntryList entries);

  Environment& environment_;
  const NodeResources& node_;
  std::string job_id_;
  std::shared_ptr<JobCounters> counters_;
  MemoryReservation index_memory_;

  std::map<EntryKey, EntryPointer> entries_;
  std::multiset<EntryKey> damaged_keys_;  // One element per removal.
  std::set<EntryKey> unencoded_keys_;
  EntryList kept_snapshots_;
  EntryList deferred_entries_;
  std::vector<std::shared_ptr<SegmentFile>> files_;
  std::shared_ptr<SegmentFile> output_file_;
  std::shared_ptr<SegmentFile> trace_file_;
  std::weak_ptr<EntryWriter> output_writer_;  // Of the last begin_output.

  std::size_t unwritten_output_count_ = 0;  // Of large steps, plus 1 during a release.
  std::size_t queued_output_count_ = 0;
  std::vector<std::function<void()>> output_waiters_;
  std::unique_ptr<Timer> output_timer_;
  std::uint64_t output_bytes_ = 0;
  std::uint64_t output_file_bytes_ = 0;  // The part of them in output_file_.
  std::uint64_t free_bytes_ = kMaxFreeBytes;
  // The epoch, step, history and checkpoints of the newest state that this node knows.
  wire::SearchState state_;
  std::uint64_t max_progress_ = 0;
  std::optional<std::uint64_t> release_progress_;  // During a release: max_progress_ at its start.
  std::uint64_t gap_end_step_ = 0;                 // See has_gap.
  std::uint64_t released_checkpoint_step_ = 0;
  std::optional<std::uint64_t> solution_step_;  // The first known state with a solution.
  std::function<void(const wire::EntryHeader&)> handle_protected_entry_;
  TimePoint maintenance_time_;  // When it is next due.
  bool defers_trace_copies_ = false;
  bool is_saving_snapshot_ = false;
  bool has_new_snapshot_ = false;
  bool is_full_ = false;
  bool keeps_old_outputs_ = true;  // Those before the checkpoint.
  bool is_closed_ = false;
};

// Returns the job that a file of a SearchLog belongs to.
std::string get_file_job_id(const std::string& file_name);

// Returns the files whose names start with a job ID and a hyphen, as those of every release do. Any
// other file is the user's, and must not be removed. Blocks.
std::vector<std::string> list_log_files(FileSystem& file_system);

// Returns the jobs of those files, and of the removed ones that are still on the disk. Blocks, and
// throws StorageError.
std::set<std::string> list_file_job_ids(FileSystem& file_system);

// Returns the entries of an earlier process, and removes the log files that have none. Blocks.
std::vector<LogEntry> read_log_files(FileSystem& file_system);

}  // namespace neroli
