#include <fmt/core.h>

#include <algorithm>
#include <atomic>
#include <deque>
#include <filesystem>
#include <future>
#include <list>
#include <mutex>
#include <thread>
#include <utility>

#include "base/errors.h"
#include "cli/backup_file.h"
#include "cli/commands/commands.h"
#include "cli/commands/job_support.h"
#include "cli/files.h"
#include "cli/terminal.h"
#include "jobs/tombstone.h"

namespace neroli::cli {
namespace {

using client::Json;

constexpr std::size_t kMaxBatchRecordCount = 1000;
// A node waits 30 s for a body, also on a slow link.
constexpr std::size_t kMaxBatchRecordBytes = std::size_t{512} << 10;
constexpr std::size_t kLargeRecordBytes = std::size_t{2} << 20;
constexpr std::size_t kImportConnectionCount = 4;
constexpr unsigned kMaxValidationThreadCount = 16;

// Calls `process_batch` with consecutive records, on up to `thread_count` threads, and rethrows its
// first exception.
void process_record_batches(BackupReader& backup, std::size_t thread_count,
                            const char* progress_verb,
                            const std::function<void(std::vector<Json>)>& process_batch,
                            std::size_t max_batch_bytes = kMaxBatchRecordBytes) {
  std::deque<std::future<void>> tasks;
  std::vector<Json> batch;
  std::size_t batch_bytes = 0;
  std::size_t record_count = 0;
  const auto start_task = [&](std::size_t max_running_count) {
    tasks.push_back(std::async(std::launch::async, process_batch, std::exchange(batch, {})));
    batch_bytes = 0;
    for (; tasks.size() > max_running_count; tasks.pop_front()) tasks.front().get();
    show_progress(fmt::format("{} {} jobs", progress_verb, record_count));
  };
  backup.visit_records([&](std::string record) {
    ++record_count;
    batch_bytes += record.size();
    batch.emplace_back(std::move(record));
    if (batch.size() == kMaxBatchRecordCount || batch_bytes >= max_batch_bytes)
      start_task(thread_count - 1);
  });
  start_task(0);
  clear_progress();
}

// Throws InputError unless an empty backup can replace `path` without the loss of a job.
void require_no_backup_records(const std::string& path) {
  std::error_code size_error;
  if (std::filesystem::file_size(path, size_error) == 0 || size_error) return;
  try {
    BackupReader(path).visit_records([&](const std::string& line) {
      if (!is_revocation_record(*parse_exported_record(line)))
        throw InputError(fmt::format("the backup {} has some", path));
    });
  } catch (const InputError& error) {
    throw InputError(fmt::format("the cluster has no job, but {}; remove that file to replace it",
                                 error.what()));
  }
}

Record parse_line(const Json& line) {
  return parse_exported_record(line.get_ref<const std::string&>());
}

// Counts the jobs of a backup, and names those that are not imported. Thread-safe.
class ImportTally {
 public:
  // Throws InputError if `line` does not match its checksum.
  void count_record(const Json& line) {
    const Record record = parse_line(line);
    if (!record->summary.is_solution_record) ++job_count_;
    if (is_revocation_record(*record)) ++revocation_count_;
  }

  void report_refusal(const Json& line, const std::string& cause) {
    const Record record = parse_line(line);
    const bool is_job = !record->summary.is_solution_record;
    print_error(fmt::format("{} {} is not imported: {}", is_job ? "job" : "solution record",
                            format_job_id(record->id), cause));
    if (is_job) --job_count_;
    ++refusal_count_;
  }

  void import_records(const Options& options, std::span<const Json> lines) {
    std::list<client::JobClient> taken;
    {
      const std::lock_guard lock(mutex_);
      if (idle_clients_.empty()) idle_clients_.push_back(connect_to_cluster(options));
      taken.splice(taken.end(), idle_clients_, idle_clients_.begin());
    }
    deleted_count_ +=
        taken.front().import_records(lines, std::bind_front(&ImportTally::report_refusal, this));
    const std::lock_guard lock(mutex_);
    idle_clients_.splice(idle_clients_.end(), taken);
  }

  [[nodiscard]] ExitStatus print_summary() const {
    fmt::print(stderr, "Imported {} jobs.\n", job_count_ - deleted_count_);
    if (deleted_count_ > revocation_count_)
      fmt::print(stderr, "{} deleted jobs stay deleted.\n", deleted_count_ - revocation_count_);
    if (refusal_count_ == 0) return ExitStatus::kSuccess;
    print_error(fmt::format("{} records are not imported", refusal_count_.load()));
    return ExitStatus::kFailure;
  }

 private:
  std::mutex mutex_;
  // At most one per thread. Each keeps the node that has answered, where a new client could wait
  // for a silent one again.
  std::list<client::JobClient> idle_clients_;
  std::atomic<std::size_t> job_count_ = 0;
  std::atomic<std::size_t> deleted_count_ = 0;
  std::atomic<std::size_t> revocation_count_ = 0;  // Both counts above include them.
  std::atomic<std::size_t> refusal_count_ = 0;
};

// A node can lack the memory for a large record, which must not keep back the other records.
void import_large_record(const Options& options, const Json& line, ImportTally& tally) {
  if (line.get_ref<const std::string&>().size() > 2 * kMaxImportedRecordBytes) {
    return tally.report_refusal(line,
                                fmt::format("it exceeds {} MiB", kMaxImportedRecordBytes >> 20));
  }
  try {
    tally.import_records(options, {&line, 1});
  } catch (const client::UnavailableError& error) {
    tally.report_refusal(line, error.what());
  }
}

void import_backup_records(const Options& options, BackupReader& backup, ImportTally& tally) {
  const auto is_large = [](const Json& line) {
    return line.get_ref<const std::string&>().size() > kLargeRecordBytes;
  };
  const auto is_unfinished = [&](const Json& line) {
    return !is_large(line) && !is_ended_state(parse_line(line)->version.state);
  };
  std::atomic<bool> has_large_record = false;
  std::atomic<bool> has_unfinished_job = false;
  process_record_batches(backup, kImportConnectionCount, "imported",
                         [&](std::vector<Json> records) {
                           if (std::erase_if(records, is_large) > 0) has_large_record = true;
                           if (std::erase_if(records, is_unfinished) > 0) has_unfinished_job = true;
                           tally.import_records(options, records);
                         });
  if (has_large_record) {
    backup.visit_records([&](std::string record) {
      if (const Json line = std::move(record); is_large(line))
        import_large_record(options, line, tally);
    });
  }
  // These come last, because a full queue must not keep back any result. One small request at a
  // time leaves the nodes more memory for the queue and its searches.
  if (!has_unfinished_job) return;
  process_record_batches(
      backup, /*thread_count=*/1, "queued",
      [&](std::vector<Json> records) {
        std::erase_if(records, std::not_fn(is_unfinished));
        tally.import_records(options, records);
      },
      kMaxBatchRecordBytes / 4);
}

}  // namespace

ExitStatus run_export(const Options& options) {
  client::JobClient client = connect_to_cluster(options);
  check_output_is_no_input(options, options.path);
  std::size_t job_count = 0;
  std::size_t deleted_count = 0;
  const auto write_backup = [&](const ByteSink& write_bytes) {
    BackupWriter backup(write_bytes);
    client.export_records([&](const Json& record) {
      const auto& line = record.get_ref<const std::string&>();
      backup.add_record(line);
      const Record parsed = parse_exported_record(line);
      if (!parsed->summary.is_solution_record && !is_revocation_record(*parsed))
        ++(is_tombstone(parsed) ? deleted_count : job_count);
      return true;
    });
    // Even a deleted job has a record, so this is another cluster, or it has lost its data.
    if (job_count + deleted_count == 0) require_no_backup_records(options.path);
    backup.finish_backup();
  };
  if (options.path.empty()) {
    write_backup([](std::string_view bytes) { fmt::print("{}", bytes); });
  } else {
    replace_file(options.path, write_backup, kSecretFileMode);
  }
  fmt::print(stderr, "Exported {} jobs.\n", job_count);
  return ExitStatus::kSuccess;
}

ExitStatus run_import(const Options& options) {
  require_config_file(options);
  BackupReader backup(options.path);
  ImportTally tally;
  // No part of a truncated or damaged file is imported.
  process_record_batches(
      backup, std::clamp(std::thread::hardware_concurrency(), 1U, kMaxValidationThreadCount),
      "checked", [&](const std::vector<Json>& records) {
        for (const Json& line : records) tally.count_record(line);
      });
  import_backup_records(options, backup, tally);
  return tally.print_summary();
}

}  // namespace neroli::cli
