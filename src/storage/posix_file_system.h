#pragma once

#include <filesystem>
#include <memory>

#include "runtime/file_system.h"

namespace neroli {

// Returns the FileSystem of `directory`, which is created if it is absent. A file name that is not
// a single path component gives StorageError.
std::unique_ptr<FileSystem> create_posix_file_system(const std::filesystem::path& directory);

}  // namespace neroli
