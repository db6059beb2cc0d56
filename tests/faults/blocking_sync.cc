// A library for LD_PRELOAD. Every sync blocks while the file $NEROLI_SYNC_BLOCKER_PATH exists.

#include <sys/syscall.h>
#include <unistd.h>

#include <cstdlib>

namespace {

int sync_when_unblocked(int system_call_number, int descriptor) {
  static const char* const kBlockerPath = std::getenv("NEROLI_SYNC_BLOCKER_PATH");
  while (kBlockerPath != nullptr && access(kBlockerPath, F_OK) == 0) usleep(5000);
  return static_cast<int>(syscall(system_call_number, descriptor));
}

}  // namespace

extern "C" int fsync(int fd) { return sync_when_unblocked(SYS_fsync, fd); }
extern "C" int fdatasync(int fildes) { return sync_when_unblocked(SYS_fdatasync, fildes); }
