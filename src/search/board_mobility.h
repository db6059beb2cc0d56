#pragma once

#include "search/board_layout.h"

namespace neroli {

// Sets the mobility of each class to its steps per piece in a random walk from `start`. The result
// is a pure function of the arguments. Precondition: no class has distinct pieces.
void sample_mobility(const Position& start, BoardLayout& layout);

}  // namespace neroli
