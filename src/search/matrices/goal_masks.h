#pragma once

#include <array>
#include <span>

#include "search/matrices/band_tables.h"
#include "search/matrices/line_set.h"

namespace neroli {

class TableLimit;

// Sets tables.goal_masks for the band whose rows and columns are `lines`. A visit then costs the
// same for any number of goals. Precondition: tables.words is not empty.
void write_goal_masks(std::span<const Word> goals, const std::array<LineSet, 2>& lines,
                      TableLimit& limit, BandTables& tables);

}  // namespace neroli
