#include "tests/simulation/parcel_loss.h"

#include <string_view>

#include "engine/exchange/attempt_frame.h"
#include "engine/protocol/message_codec.h"
#include "engine/round/round_task.h"

namespace neroli::simulation {

bool remove_parcel(std::string& message) {
  std::string_view parcels = message;
  if (take_trailer<SearchMessageType>(parcels) != SearchMessageType::kAttemptFrame) return false;
  const auto trailer = take_trailer<FrameTrailer>(parcels);
  if (trailer.kind != FrameKind::kParcels && trailer.kind != FrameKind::kEndMarker) return false;
  take_suffix(parcels, trailer.summary_size);
  if (parcels.empty()) return false;
  const std::size_t parcel_end = parcels.size();
  const auto parcel = take_trailer<ParcelTrailer>(parcels);
  take_suffix(parcels, parcel.size);
  message.erase(parcels.size(), parcel_end - parcels.size());
  return true;
}

}  // namespace neroli::simulation
