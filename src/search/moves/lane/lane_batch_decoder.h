#pragma once

#include <memory>

#include "search/moves/batch_decoder.h"
#include "search/moves/lane/lane_layout.h"

namespace neroli {

// Returns null if `request` needs empty cells. `layout` must outlive the result.
std::unique_ptr<BatchDecoder> create_decoder(const LaneLayout& layout,
                                             const DecoderRequest& request);

}  // namespace neroli
