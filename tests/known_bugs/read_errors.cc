// A library for LD_PRELOAD. Every read at an offset of a position file fails with EIO.

#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <filesystem>
#include <string>

extern "C" ssize_t pread(int fd, void* buf, size_t nbytes, off_t offset) {
  std::error_code error;
  const std::string path =
      std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(fd), error);
  if (path.find("/positions/") == std::string::npos)
    return syscall(SYS_pread64, fd, buf, nbytes, offset);
  errno = EIO;
  return -1;
}
