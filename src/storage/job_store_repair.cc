#include "storage/job_store_repair.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <string>
#include <utility>
#include <vector>

#include "base/errors.h"
#include "jobs/job_record.h"
#include "storage/file_descriptor.h"
#include "storage/job_store_file.h"
#include "storage/job_table.h"
#include "storage/record_salvage.h"
#include "storage/sqlite_log.h"
#include "storage/store_file_monitor.h"
#include "storage/store_metadata.h"
#include "storage/store_writers.h"

namespace neroli {
namespace {

constexpr std::string_view kCorruptSuffix = ".corrupt";

std::filesystem::path get_salvaged_path(const std::filesystem::path& path) {
  return path.string() + ".salvaged";
}

std::filesystem::path get_partial_copy_path(const std::filesystem::path& path) {
  return path.string() + ".salvaging";
}

void remove_partial_copy(const std::filesystem::path& path) {
  remove_existing_file(sqlite::get_log_path(get_partial_copy_path(path)));
  remove_existing_file(get_partial_copy_path(path));
}

// Returns the number of jobs.
std::size_t copy_intact_records(const std::filesystem::path& path, StoreFiles& unlinked_files,
                                const std::vector<std::filesystem::path>& previous_paths,
                                const std::filesystem::path& destination_path) {
  const sqlite::Database database = open_job_store_file(destination_path);
  JobTable table(database.get());
  // A rollback journal does not write the new pages twice.
  sqlite::execute_sql(database.get(), "PRAGMA journal_mode = MEMORY; BEGIN");
  table.write_replica_state("");
  std::size_t job_count = 0;
  const auto copy_record = [&](const StoredRecord& record) {
    const RecordVersion version = table.read_version(record.id);
    if (version.state == RecordState::kAbsent && !is_claim_record(record)) ++job_count;
    if (record.version > version) table.write_record(record);
  };
  // Each attempt opens these files anew, so it skips none of their read errors.
  StoreFiles named_files = open_store_files(path);
  find_intact_records(named_files, copy_record);
  for (const std::filesystem::path& previous_path : previous_paths) {
    StoreFiles previous_files =
        open_store_files(has_file(previous_path) ? previous_path : path, previous_path);
    find_intact_records(previous_files, copy_record);
  }
  find_intact_records(unlinked_files, copy_record);
  sqlite::execute_sql(database.get(), "COMMIT");
  return job_count;
}

std::filesystem::path choose_corrupt_path(const std::filesystem::path& path, bool has_log) {
  for (int number = 1;; ++number) {
    const std::filesystem::path candidate = fmt::format(
        "{}{}{}", path.string(), number == 1 ? "" : fmt::format(".{}", number), kCorruptSuffix);
    if (!has_file(candidate) && !(has_log && has_file(sqlite::get_log_path(candidate)))) {
      return candidate;
    }
  }
}

// Starts at the end, so an interrupted move leaves a file without its header.
void move_file_contents(const FileDescriptor& source, const std::filesystem::path& path) {
  constexpr std::uint64_t kChunkSize = std::uint64_t{64} << 10;
  const FileDescriptor destination(path, O_WRONLY | O_CREAT | O_EXCL, 0644);
  for (std::uint64_t size = source.get_size(); size > 0;) {
    const std::uint64_t offset = (size - 1) / kChunkSize * kChunkSize;
    destination.write_bytes(offset, source.read_bytes(offset, size - offset));
    if (::truncate(source.get_descriptor_path().c_str(), static_cast<off_t>(offset)) != 0) {
      throw_storage_error("truncate the deleted", path, errno);
    }
    size = offset;
  }
  destination.sync_file();
}

}  // namespace

bool relink_deleted_files(const std::filesystem::path& path, const StoreFiles& unlinked_files) {
  if (!unlinked_files.database) return false;
  std::vector<std::pair<const FileDescriptor*, std::filesystem::path>> deleted_files;
  // A database without its log would be valid, so the log comes first.
  for (const auto& [file, file_path] :
       {std::pair(unlinked_files.log.get(), std::filesystem::path(sqlite::get_log_path(path))),
        std::pair(unlinked_files.database.get(), path)}) {
    std::error_code error;
    if (std::filesystem::equivalent(file->get_descriptor_path(), file_path, error)) continue;
    if (has_file(file_path) || hard_link_count(file->get_descriptor_path(), error) != 0)
      return false;
    deleted_files.emplace_back(file, file_path);
  }
  for (const auto& [file, file_path] : deleted_files) {
    const std::uint64_t size = file->get_size();
    try {
      move_file_contents(*file, file_path);
    } catch (const DiskFullError&) {
      if (file->get_size() == size) remove_existing_file(file_path);
      return false;
    }
  }
  return !deleted_files.empty();
}

bool SetAsideFiles::has_changed() const {
  const auto differs = [](const std::filesystem::path& file_path,
                          const StoreFileMonitor::FileStamp& salvaged_stamp) {
    const StoreFileMonitor::FileStamp stamp = StoreFileMonitor::read_stamp(file_path);
    return stamp.size > 0 && stamp != salvaged_stamp;
  };
  return differs(path, database_stamp) || differs(sqlite::get_log_path(path), log_stamp);
}

SetAsideFiles salvage_job_store(const std::filesystem::path& path, StoreFiles& unlinked_files,
                                const std::vector<std::filesystem::path>& previous_paths) {
  const std::filesystem::path temporary_path = get_partial_copy_path(path);
  const auto read_stamps = [&] {
    std::vector stamps{StoreFileMonitor::read_stamp(path),
                       StoreFileMonitor::read_stamp(sqlite::get_log_path(path))};
    for (const std::filesystem::path& previous_path : previous_paths)
      stamps.push_back(StoreFileMonitor::read_stamp(sqlite::get_log_path(previous_path)));
    return stamps;
  };
  std::vector<StoreFileMonitor::FileStamp> stamps;
  try {
    remove_partial_copy(path);
    stamps = read_stamps();
    const std::size_t job_count =
        copy_intact_records(path, unlinked_files, previous_paths, temporary_path);
    // No later process reads a file that is set aside.
    verify_no_store_writer(path, /*min_idle_time=*/{});
    for (const std::filesystem::path& previous_path : previous_paths)
      verify_no_store_writer(previous_path, /*min_idle_time=*/{});
    if (read_stamps() != stamps) throw StorageError("another program is modifying its files");
    spdlog::warn("salvaged {} job records of {}", job_count, path.string());
  } catch (const std::runtime_error& error) {
    remove_partial_copy(path);
    const std::string message =
        fmt::format("cannot salvage job store {}: {}", path.string(), error.what());
    if (dynamic_cast<const DiskFullError*>(&error) != nullptr) throw DiskFullError(message);
    throw StorageError(message);
  }
  rename_file_durably(temporary_path, get_salvaged_path(path));
  return {finish_job_store_salvage(path), stamps[0], stamps[1]};
}

void rename_corrupt_link_log(const std::filesystem::path& link_path) {
  rename_file_durably(sqlite::get_log_path(link_path),
                      sqlite::get_log_path(choose_corrupt_path(link_path, /*has_log=*/true)));
}

std::filesystem::path finish_job_store_salvage(const std::filesystem::path& path) {
  // It would keep the jobs that are deleted later, and no further salvage need follow.
  remove_partial_copy(path);
  if (!has_file(get_salvaged_path(path))) return {};
  const std::filesystem::path log_path = sqlite::get_log_path(path);
  if (has_file(log_path) && FileDescriptor(log_path, O_RDONLY).get_size() == 0) {
    remove_existing_file(log_path);
  }
  const bool has_log = has_file(log_path);
  std::filesystem::path corrupt_path = choose_corrupt_path(path, has_log);
  if (has_log) rename_file_durably(log_path, sqlite::get_log_path(corrupt_path));
  if (has_file(path)) {
    rename_file_durably(path, corrupt_path);
  } else {
    // The empty file records that a store was lost.
    write_file_durably(corrupt_path, "", 0644);
  }
  spdlog::warn("the damaged job store is kept as {}", corrupt_path.string());
  remove_store_metadata(path);
  if (has_file(path)) throw StorageError("another program has created " + path.string());
  rename_file_durably(get_salvaged_path(path), path);
  return corrupt_path;
}

bool has_corrupt_job_store(const std::filesystem::path& path) {
  const std::filesystem::path directory = std::filesystem::absolute(path).parent_path();
  return std::ranges::any_of(list_directory_names(directory), [&](const std::string& name) {
    return name.starts_with(path.filename().string()) &&
           name.find(kCorruptSuffix) != std::string::npos;
  });
}

}  // namespace neroli
