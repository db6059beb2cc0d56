#pragma once

#include <cstddef>
#include <cstdint>
#include <random>
#include <string>
#include <vector>

#include "puzzle/puzzle.h"

namespace neroli {

// Returns the label with this index: letters that no file format reserves, then "P48" and so on.
std::string get_generated_label(std::size_t index);

// Returns a class of parking vehicles without pieces.
PieceClass create_vehicle_class(const Puzzle& puzzle, int length, bool is_horizontal);

// Adds and removes random pieces. It never changes a class that a goal places. The changes depend
// only on the engine's output, not on the standard library's distributions.
class PieceMutator {
 public:
  // New pieces are like those of `design`, or in a parking lot also any vehicle of 2 or 3 cells.
  explicit PieceMutator(const Puzzle& design);

  // Returns false if no piece fits on the empty cells.
  bool add_piece(Puzzle& puzzle, std::mt19937_64& random) const;
  // Removes up to two pieces, and adds up to two.
  void mutate_pieces(Puzzle& puzzle, std::mt19937_64& random) const;

 private:
  std::vector<PieceClass> templates_;  // Without pieces.
};

}  // namespace neroli
