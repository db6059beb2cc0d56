#pragma once

#include <memory>

#include "search/moves/batch_decoder.h"
#include "search/moves/board/board_layout.h"

namespace neroli {

// Returns null if a tracked cell is outside the cropped board. `layout` must outlive the result.
std::unique_ptr<BatchDecoder> create_decoder(const BoardLayout& layout,
                                             const DecoderRequest& request);

}  // namespace neroli
