#include "cli/files.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include <fstream>
#include <iterator>
#include <system_error>

#include "base/errors.h"
#include "cli/process.h"

namespace neroli::cli {

std::string read_file(const std::filesystem::path& path) {
  try {
    std::ifstream file(path, std::ios::binary);
    check_system_call(file ? 0 : -1, "open");
    return {std::istreambuf_iterator<char>(file), {}};
  } catch (const std::system_error& error) {
    throw InputError(fmt::format("cannot read {}: {}", path.string(), error.code().message()));
  }
}

void replace_file(const std::filesystem::path& path, std::string_view contents) {
  if (std::filesystem::exists(path) && !std::filesystem::is_regular_file(path)) {
    throw InputError(fmt::format("cannot write {}: it is not a regular file", path.string()));
  }
  const std::filesystem::path final_path =
      std::filesystem::weakly_canonical(std::filesystem::absolute(path));
  const std::filesystem::path temporary_path =
      fmt::format("{}.{}.tmp", final_path.string(), getpid());
  try {
    std::ofstream file(temporary_path, std::ios::binary);
    check_system_call(file << contents << std::flush ? 0 : -1, "write");
    check_system_call(fsync(FileDescriptor(temporary_path, O_RDONLY).get()), "fsync");
    std::filesystem::rename(temporary_path, final_path);
    check_system_call(fsync(FileDescriptor(final_path.parent_path(), O_RDONLY).get()), "fsync");
  } catch (const std::system_error& error) {
    unlink(temporary_path.c_str());
    throw InputError(fmt::format("cannot write {}: {}", path.string(), error.code().message()));
  }
}

}  // namespace neroli::cli
