// A library for LD_PRELOAD. Every sync blocks while the file $NEROLI_DISK_BLOCKER_PATH exists.
// While that file is not empty, so does every read or write at an offset.

#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdlib>

namespace {

template <typename... Arguments>
ssize_t call_when_unblocked(int system_call_number, Arguments... arguments) {
  static const char* const kBlockerPath = std::getenv("NEROLI_DISK_BLOCKER_PATH");
  const bool is_sync = system_call_number == SYS_fsync || system_call_number == SYS_fdatasync;
  struct stat status{};
  while (kBlockerPath != nullptr && stat(kBlockerPath, &status) == 0 &&
         (is_sync || status.st_size > 0)) {
    usleep(5000);
  }
  return syscall(system_call_number, arguments...);
}

}  // namespace

extern "C" {

int fsync(int fd) { return static_cast<int>(call_when_unblocked(SYS_fsync, fd)); }
int fdatasync(int fildes) { return static_cast<int>(call_when_unblocked(SYS_fdatasync, fildes)); }

ssize_t pread(int fd, void* buf, size_t nbytes, off_t offset) {
  return call_when_unblocked(SYS_pread64, fd, buf, nbytes, offset);
}

ssize_t pwrite(int fd, const void* buf, size_t n, off_t offset) {
  return call_when_unblocked(SYS_pwrite64, fd, buf, n, offset);
}

ssize_t pread64(int fd, void* buf, size_t nbytes, off_t offset) {
  return call_when_unblocked(SYS_pread64, fd, buf, nbytes, offset);
}

ssize_t pwrite64(int fd, const void* buf, size_t n, off_t offset) {
  return call_when_unblocked(SYS_pwrite64, fd, buf, n, offset);
}

}  // extern "C"
