#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "engine/log/log_entry.h"
#include "engine/protocol/exchange_grid.h"
#include "runtime/environment.h"

namespace neroli {

// Writes one log entry on the file thread, in tasks of bounded size. Nothing waits for it: an entry
// that cannot be written, or not fast enough, is lost. Must be owned by a std::shared_ptr.
class EntryWriter : public std::enable_shared_from_this<EntryWriter> {
 public:
  // Receives the entry with its content in the file, or std::nullopt.
  using Completion = std::function<void(std::optional<LogEntry>)>;

  // Receives the entry that is being written, and its equivalent whose written runs are blocks.
  // Returns true if the second has replaced the first.
  using ProgressHandler = std::function<bool(const EntryPointer&, const EntryPointer&)>;

  // The bytes that may still wait for the disk. Several writers share it.
  using QueueBudget = std::shared_ptr<std::int64_t>;

  EntryWriter(Environment& environment, std::shared_ptr<SegmentFile> file, QueueBudget budget,
              std::size_t batch_size);

  // Collects the routed runs of one destination in few blocks, which a replay can read alone.
  void add_routed_runs(Slot destination, std::string routed_runs);

  // Writes the added routed runs, the runs of `entry` and its header. Gives up if `entry` is
  // destroyed before its runs are written, unless `handle_progress` has replaced it. Call it at
  // most once.
  void finish_entry(const EntryPointer& entry, Completion completion,
                    ProgressHandler handle_progress = nullptr);

  // Frees the file once the queued writes have ended, and makes finish_entry give up. Has no effect
  // after finish_entry.
  void abandon_entry();

 private:
  using RoutedRunBatch = std::multimap<Slot, std::string>;

  // Writes batch_ and runs `write` on the file thread, unless a write has failed.
  void submit_batch(std::function<void()> write, std::function<void()> completion);
  void write_next_part();
  void release_written_runs();
  void write_routed_runs(RoutedRunBatch batch, std::size_t byte_count);
  void append_blocks(std::string buffer, std::vector<LogBlock> blocks);

  Environment& environment_;
  QueueBudget budget_;
  std::size_t batch_size_;
  RoutedRunBatch batch_;
  std::int64_t batch_bytes_ = 0;
  bool is_abandoned_ = false;
  bool is_finishing_ = false;
  std::weak_ptr<const LogEntry> source_;
  std::deque<EntryContent> unwritten_parts_;
  std::size_t parts_per_release_ = 0;
  Completion completion_;
  ProgressHandler handle_progress_;

  // The file thread owns these until the completion.
  LogEntry entry_;
  bool has_failed_ = false;
};

}  // namespace neroli
