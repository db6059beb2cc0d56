#pragma once

#include <cstdint>
#include <string_view>

namespace neroli {

// Returns the CRC32C of `bytes`. Precondition: bytes.size() < 2^31.
std::uint32_t compute_crc32c(std::string_view bytes);

}  // namespace neroli
