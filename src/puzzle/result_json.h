#pragma once

#include <nlohmann/json_fwd.hpp>

#include "puzzle/puzzle.h"
#include "puzzle/result.h"

namespace neroli {

// Returns the object with the six result fields. Absent counts are null.
nlohmann::ordered_json encode_result(const PuzzleResult& result);

// The inverse of encode_result; it ignores other fields. Throws InputError, naming the field, if
// one of the six is absent or has the wrong type.
PuzzleResult decode_result(const nlohmann::ordered_json& object);

// Returns {"optimal_moves", "distance_histogram", "position", "start"}; "start" is the position as
// a grid of the native format.
nlohmann::ordered_json encode_hardest_start(const Puzzle& puzzle, const HardestStart& hardest);

// The inverse of encode_hardest_start. Throws InputError.
HardestStart decode_hardest_start(const nlohmann::ordered_json& object);

// Returns {"component_id": 16 hexadecimal digits, "removable_pieces": null without a goal}.
nlohmann::ordered_json encode_analysis(const Puzzle& puzzle, const PuzzleAnalysis& analysis);

// Returns null, or an integer if `count` fits in 63 bits, or else a floating-point number.
nlohmann::ordered_json encode_estimated_count(std::optional<double> count);

// Returns one element of "solution".
nlohmann::ordered_json encode_move(const Move& move);

}  // namespace neroli
