#include "engine/resources/read_error.h"

namespace neroli {
namespace {

constexpr int kMaxReadAttemptCount = 3;
constexpr const char* kReadErrorPrefix = "a position file is unreadable: ";

}  // namespace

FailedReadError::FailedReadError(const std::string& detail)
    : StorageError(kReadErrorPrefix + detail) {}

DamagedFileError::DamagedFileError(const std::string& detail)
    : CorruptDataError(kReadErrorPrefix + detail) {}

std::string read_position_file(const File& file, std::uint64_t offset, std::size_t size,
                               bool is_adopted) {
  for (int attempt_count = 1;; ++attempt_count) {
    try {
      return file.read_bytes(offset, size);
    } catch (const StorageError& error) {
      if (attempt_count == kMaxReadAttemptCount) throw FailedReadError(error.what());
    } catch (const CorruptDataError& error) {
      if (is_adopted) throw;
      throw DamagedFileError(error.what());
    }
  }
}

}  // namespace neroli
