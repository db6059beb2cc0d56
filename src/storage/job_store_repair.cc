#include "storage/job_store_repair.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <string>

#include "base/errors.h"
#include "storage/file_descriptor.h"
#include "storage/job_store_file.h"
#include "storage/job_table.h"
#include "storage/record_salvage.h"
#include "storage/sqlite_log.h"
#include "storage/store_metadata.h"

namespace neroli {
namespace {

constexpr std::string_view kSetAsideSuffix = ".corrupt";

std::filesystem::path get_salvaged_path(const std::filesystem::path& path) {
  return path.string() + ".salvaged";
}

// Returns the number of jobs.
std::size_t copy_intact_records(const std::filesystem::path& path, const StoreFiles& unlinked_files,
                                const std::filesystem::path& destination_path) {
  remove_existing_file(sqlite::get_log_path(destination_path));
  remove_existing_file(destination_path);
  const sqlite::Database database = open_job_store_file(destination_path);
  JobTable table(database.get());
  // A rollback journal does not write the new pages twice.
  sqlite::execute_sql(database.get(), "PRAGMA journal_mode = MEMORY; BEGIN");
  table.write_replica_state("");
  std::size_t job_count = 0;
  const auto copy_record = [&](const StoredRecord& record) {
    const RecordVersion version = table.read_version(record.id);
    if (version.state == RecordState::kAbsent) ++job_count;
    if (record.version > version) table.write_record(record);
  };
  find_intact_records(open_store_files(path), copy_record);
  find_intact_records(unlinked_files, copy_record);
  sqlite::execute_sql(database.get(), "COMMIT");
  return job_count;
}

std::filesystem::path choose_set_aside_path(const std::filesystem::path& path, bool has_log) {
  for (int number = 1;; ++number) {
    const std::filesystem::path candidate = fmt::format(
        "{}{}{}", path.string(), number == 1 ? "" : fmt::format(".{}", number), kSetAsideSuffix);
    if (!has_file(candidate) && !(has_log && has_file(sqlite::get_log_path(candidate)))) {
      return candidate;
    }
  }
}

}  // namespace

void salvage_job_store(const std::filesystem::path& path, const StoreFiles& unlinked_files) {
  const std::filesystem::path temporary_path = path.string() + ".salvaging";
  try {
    const std::size_t job_count = copy_intact_records(path, unlinked_files, temporary_path);
    spdlog::warn("salvaged {} job records of {}", job_count, path.string());
  } catch (const std::runtime_error& error) {
    remove_existing_file(temporary_path);
    const std::string message =
        fmt::format("cannot salvage job store {}: {}", path.string(), error.what());
    if (dynamic_cast<const DiskFullError*>(&error) != nullptr) throw DiskFullError(message);
    throw StorageError(message);
  }
  rename_file_durably(temporary_path, get_salvaged_path(path));
  finish_job_store_salvage(path);
}

void finish_job_store_salvage(const std::filesystem::path& path) {
  if (!has_file(get_salvaged_path(path))) return;
  const std::filesystem::path log_path = sqlite::get_log_path(path);
  if (has_file(log_path) && FileDescriptor(log_path, O_RDONLY).get_size() == 0) {
    remove_existing_file(log_path);
  }
  const bool has_log = has_file(log_path);
  const std::filesystem::path set_aside_path = choose_set_aside_path(path, has_log);
  if (has_log) rename_file_durably(log_path, sqlite::get_log_path(set_aside_path));
  if (has_file(path)) {
    rename_file_durably(path, set_aside_path);
  } else {
    // The empty file records that a store was lost.
    write_file_durably(set_aside_path, "", 0644);
  }
  spdlog::warn("the damaged job store is kept as {}", set_aside_path.string());
  remove_store_metadata(path);
  rename_file_durably(get_salvaged_path(path), path);
}

bool has_set_aside_job_store(const std::filesystem::path& path) {
  const std::filesystem::path directory = std::filesystem::absolute(path).parent_path();
  return std::ranges::any_of(list_directory_names(directory), [&](const std::string& name) {
    return name.starts_with(path.filename().string()) && name.ends_with(kSetAsideSuffix);
  });
}

}  // namespace neroli
