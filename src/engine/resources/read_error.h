#pragma once

#include <cstddef>
#include <cstdint>
#include <string>

#include "base/errors.h"
#include "runtime/file_system.h"

namespace neroli {

// A read of a position file has failed repeatedly.
class FailedReadError : public StorageError {
 public:
  explicit FailedReadError(const std::string& detail);
};

// A position file that this process has written has wrong or missing bytes.
class DamagedFileError : public CorruptDataError {
 public:
  explicit DamagedFileError(const std::string& detail);
};

// Like File::read_bytes, but retries a failed read, and throws the errors above. With `is_adopted`,
// an earlier process has written the file, and missing bytes are a plain CorruptDataError.
std::string read_position_file(const File& file, std::uint64_t offset, std::size_t size,
                               bool is_adopted);

}  // namespace neroli
