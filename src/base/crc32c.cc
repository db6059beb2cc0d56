#include "base/crc32c.h"

#include <isa-l/crc.h>

namespace neroli {

std::uint32_t compute_crc32c(std::string_view bytes) {
  // ISA-L declares the buffer as mutable but only reads it.
  auto* data = reinterpret_cast<unsigned char*>(const_cast<char*>(bytes.data()));
  return ~crc32_iscsi(data, static_cast<int>(bytes.size()), ~0U);
}

}  // namespace neroli
