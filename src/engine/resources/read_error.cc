#include "engine/resources/read_error.h"

#include "base/errors.h"

namespace neroli {
namespace {

constexpr int kMaxReadAttemptCount = 3;

}  // namespace

std::string read_position_file(const File& file, std::uint64_t offset, std::size_t size,
                               bool is_adopted) {
  for (int attempt_count = 1;; ++attempt_count) {
    try {
      return file.read_bytes(offset, size);
    } catch (const StorageError& error) {
      if (attempt_count == kMaxReadAttemptCount)
        throw StorageError(std::string(kReadErrorPrefix) + error.what());
    } catch (const CorruptDataError& error) {
      if (is_adopted) throw;
      throw CorruptDataError(std::string(kReadErrorPrefix) + error.what());
    }
  }
}

bool is_read_error(std::string_view detail) { return detail.starts_with(kReadErrorPrefix); }

}  // namespace neroli
