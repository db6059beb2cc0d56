#include "cli/files.h"

#include <fmt/core.h>

#include <fstream>
#include <iterator>
#include <system_error>

#include "base/errors.h"
#include "cli/process.h"
#include "storage/file_descriptor.h"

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
  replace_file(
      path, [contents](const ByteSink& write_bytes) { write_bytes(contents); }, /*max_mode=*/0666);
}

void replace_file(const std::filesystem::path& path,
                  const std::function<void(const ByteSink&)>& write_contents, mode_t max_mode) {
  const std::filesystem::file_status status = std::filesystem::status(path);
  if (exists(status) && !is_regular_file(status)) {
    throw InputError(fmt::format("cannot write {}: it is not a regular file", path.string()));
  }
  try {
    write_file_durably(
        std::filesystem::weakly_canonical(std::filesystem::absolute(path)), write_contents,
        exists(status) ? static_cast<mode_t>(status.permissions()) & max_mode : max_mode);
  } catch (const StorageError& error) {
    throw InputError(fmt::format("cannot write {}: {}", path.string(), error.what()));
  }
}

void create_output_directory(const std::filesystem::path& path) {
  std::error_code error;
  std::filesystem::create_directories(path, error);
  if (error) throw InputError(fmt::format("cannot create {}: {}", path.string(), error.message()));
}

}  // namespace neroli::cli
