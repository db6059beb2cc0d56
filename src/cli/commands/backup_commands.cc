#include <fmt/core.h>

#include <algorithm>
#include <atomic>
#include <deque>
#include <future>
#include <thread>
#include <utility>

#include "base/errors.h"
#include "cli/backup_file.h"
#include "cli/commands/commands.h"
#include "cli/commands/job_support.h"
#include "cli/files.h"
#include "cli/terminal.h"
#include "jobs/record_validation.h"

namespace neroli::cli {
namespace {

using client::Json;

constexpr std::size_t kMaxBatchRecordCount = 1000;
constexpr std::size_t kMaxBatchRecordBytes = std::size_t{2} << 20;
constexpr std::size_t kImportConnectionCount = 4;
constexpr unsigned kMaxValidationThreadCount = 16;

// Calls `process_batch` with consecutive records, on up to `thread_count` threads, and rethrows its
// first exception.
void process_record_batches(BackupReader& backup, std::size_t thread_count,
                            const char* progress_verb,
                            const std::function<void(const std::vector<Json>&)>& process_batch) {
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
    if (batch.size() == kMaxBatchRecordCount || batch_bytes >= kMaxBatchRecordBytes)
      start_task(thread_count - 1);
  });
  start_task(0);
  clear_progress();
}

bool has_backup_records(const std::string& path) {
  bool has_record = false;
  try {
    BackupReader(path).visit_records([&](const std::string&) { has_record = true; });
  } catch (const InputError&) {
    return has_record;
  }
  return has_record;
}

}  // namespace

ExitStatus run_export(const Options& options) {
  client::JobClient client = connect_to_cluster(options);
  std::size_t record_count = 0;
  const auto write_backup = [&](const ByteSink& write_bytes) {
    BackupWriter backup(write_bytes);
    client.export_records([&](const Json& record) {
      const auto& line = record.get_ref<const std::string&>();
      backup.add_record(line);
      if (!parse_exported_record(line)->summary.is_solution_record) ++record_count;
      return true;
    });
    // A cluster deletes no job, so it is another one, or it has lost its data.
    if (record_count == 0 && has_backup_records(options.path)) {
      throw InputError(fmt::format(
          "the cluster has no job, but the backup {} has some; remove that file to replace it",
          options.path));
    }
    backup.finish_backup();
  };
  if (options.path.empty()) {
    write_backup([](std::string_view bytes) { fmt::print("{}", bytes); });
  } else {
    replace_file(options.path, write_backup, kSecretFileMode);
  }
  fmt::print(stderr, "Exported {} jobs.\n", record_count);
  return ExitStatus::kSuccess;
}

ExitStatus run_import(const Options& options) {
  require_config_file(options);
  BackupReader backup(options.path);
  std::atomic<std::size_t> job_count = 0;
  // No part of a truncated or invalid backup is imported.
  process_record_batches(
      backup, std::clamp(std::thread::hardware_concurrency(), 1U, kMaxValidationThreadCount),
      "checked", [&job_count](const std::vector<Json>& records) {
        for (const Json& line : records) {
          const Record record = parse_valid_record(line.get_ref<const std::string&>());
          if (!record->summary.is_solution_record) ++job_count;
        }
      });
  process_record_batches(backup, kImportConnectionCount, "imported",
                         [&](const std::vector<Json>& records) {
                           connect_to_cluster(options).import_records(records);
                         });
  fmt::print(stderr, "Imported {} jobs.\n", job_count.load());
  return ExitStatus::kSuccess;
}

}  // namespace neroli::cli
