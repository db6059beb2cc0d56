#pragma once

#include <cstdint>

namespace neroli {

// A parcel is one serialized run on its way to another slot, followed by this trailer.
struct ParcelTrailer {
  std::uint32_t size = 0;
  std::uint16_t destination = 0;
  std::uint16_t role = 0;
};

}  // namespace neroli
