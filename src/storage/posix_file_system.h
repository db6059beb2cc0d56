#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <optional>

#include "base/memory_accountant.h"
#include "runtime/file_system.h"

namespace neroli {

struct PosixFileSystemOptions {
  // Grants the bytes of the files if the directory is memory-backed.
  MemoryAccountant memory_accountant = MemoryAccountant();
  // An append that would leave less free space gives DiskFullError, so that the job store can still
  // grow. The default is 1/16 of the volume, and at most 256 MiB.
  std::optional<std::uint64_t> min_free_bytes = std::nullopt;
  // An append after which all files would exceed this gives DiskFullError. A removed file counts
  // until it is unlinked.
  std::optional<std::uint64_t> max_bytes = std::nullopt;
};

// Returns the FileSystem of `directory`, which is created if it is absent. It keeps at most 64 idle
// descriptors for any number of files. A file name that is not a single path component gives
// StorageError.
std::unique_ptr<FileSystem> create_posix_file_system(const std::filesystem::path& directory,
                                                     const PosixFileSystemOptions& options = {});

// Returns true if `path` exists on tmpfs or ramfs.
bool is_memory_backed(const std::filesystem::path& path);

}  // namespace neroli
