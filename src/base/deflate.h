#pragma once

#include <cstddef>
#include <string>
#include <string_view>

namespace neroli {

// Returns `bytes` as a raw DEFLATE stream. Precondition: bytes.size() < 2^31.
std::string deflate_bytes(std::string_view bytes);

// Throws CorruptDataError unless `stream` decodes to exactly `size` bytes.
std::string inflate_bytes(std::string_view stream, std::size_t size);

}  // namespace neroli
