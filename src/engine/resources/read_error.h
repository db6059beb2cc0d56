#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>

#include "runtime/file_system.h"

namespace neroli {

// Starts the message of a failed read, and of wrong or missing bytes in a file that this process
// has written. Other nodes match this text.
inline constexpr std::string_view kReadErrorPrefix = "a position file is unreadable: ";

// Like File::read_bytes, but retries a failed read, and adds kReadErrorPrefix to a StorageError.
// The CorruptDataError of a truncated or deleted file gets it too, unless `is_adopted`, which means
// that an earlier process has written the file.
std::string read_position_file(const File& file, std::uint64_t offset, std::size_t size,
                               bool is_adopted);

// `detail` is a Failure.detail or an InviteReply.storage_failure.
bool is_read_error(std::string_view detail);

}  // namespace neroli
