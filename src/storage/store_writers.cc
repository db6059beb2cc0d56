#include "storage/store_writers.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/vfs.h>

#include <cerrno>
#include <csignal>
#include <system_error>

#include "base/errors.h"
#include "base/unique_descriptor.h"
#include "storage/sqlite_log.h"
#include "storage/store_metadata.h"

namespace neroli {
namespace {

// NFS and SMB also refuse a lease with EAGAIN if their server has not delegated the file.
bool has_local_leases(const UniqueDescriptor& file) {
  struct statfs status{};
  return ::fstatfs(file.get(), &status) == 0 && status.f_type != NFS_SUPER_MAGIC &&
         status.f_type != CIFS_SUPER_MAGIC && status.f_type != SMB2_SUPER_MAGIC;
}

bool has_file_writer(const std::filesystem::path& path, std::chrono::seconds min_idle_time) {
  const UniqueDescriptor file(::open(path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  if (file.get() < 0) return false;  // Opening the store reports any error but ENOENT.
  // A writer that opens the file during the lease raises a signal. SIGURG is ignored by default,
  // whereas SIGIO would terminate the process. Closing `file` releases the lease.
  if (has_local_leases(file) && ::fcntl(file.get(), F_SETSIG, SIGURG) == 0) {
    if (::fcntl(file.get(), F_SETLEASE, F_RDLCK) == 0) return false;
    if (errno == EAGAIN) return true;
  }
  std::error_code error;
  const auto write_time = std::filesystem::last_write_time(path, error);
  const auto current_time = std::chrono::file_clock::now();
  return !error && write_time > current_time - min_idle_time &&
         write_time < current_time + min_idle_time;
}

// True if no other program has changed the database since its node wrote it.
bool is_database_unchanged(const std::filesystem::path& path) {
  const std::optional<StoreMetadata> metadata = read_store_metadata(path);
  return metadata && metadata->database_stamp == read_change_stamp(path);
}

}  // namespace

void verify_no_store_writer(const std::filesystem::path& path, std::chrono::seconds min_idle_time) {
  for (const std::filesystem::path& file_path : {path, sqlite::get_log_path(path)}) {
    if (has_file_writer(file_path, min_idle_time) &&
        (file_path != path || !is_database_unchanged(path))) {
      throw StorageError("another program has locked or is writing " + file_path.string());
    }
  }
}

}  // namespace neroli
