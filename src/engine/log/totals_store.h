#pragma once

#include <functional>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "engine/log/log_entry.h"
#include "runtime/environment.h"

namespace neroli {

// The greatest JobTotals of one job that have reached this machine. The saved ones are the only
// entry of a segment file. Must be owned by a std::shared_ptr.
class TotalsStore : public std::enable_shared_from_this<TotalsStore> {
 public:
  TotalsStore(Environment& environment, std::string job_id)
      : environment_(environment), job_id_(std::move(job_id)) {}

  [[nodiscard]] const wire::JobTotals& get_totals() const { return totals_; }
  // Merges the totals of a driver. They replace those of another job_digest. Saves those of a
  // later search, and with `saves_progress` also those that are seconds ahead of the saved ones.
  void add_totals(const wire::JobTotals& totals, bool saves_progress);
  // Merges the totals that an earlier process has saved.
  void adopt_entry(const LogEntry& entry);
  // Removes the files. No method may be called afterwards.
  void close_store();

 private:
  using FilePointer = std::shared_ptr<SegmentFile>;

  void save_totals();
  void remove_files(const std::function<bool(const FilePointer&)>& predicate);

  Environment& environment_;
  std::string job_id_;
  wire::JobTotals totals_;
  // The last durable file, or those of an earlier process, and the one that is being written.
  std::vector<FilePointer> files_;
  Duration saved_search_time_{};
  bool is_saving_ = false;  // At most one write is queued.
  bool has_unsaved_totals_ = false;
};

}  // namespace neroli
