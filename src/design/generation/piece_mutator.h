#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <random>
#include <string>
#include <vector>

#include "puzzle/definition.h"

namespace neroli {

// Returns the label with this index: letters that no file format reserves, then "P48" and so on.
std::string get_generated_label(std::size_t index);

// Returns a class of parking vehicles without pieces.
PieceClass create_vehicle_class(const Puzzle& puzzle, int length, bool is_horizontal);

// What a generated parking lot may contain. The vehicle counts include the target.
struct LotRules {
  int board_size = 6;
  std::size_t min_wall_count = 0;
  std::size_t max_wall_count = 0;
  std::size_t max_car_count = kMaxPieceCount;    // Vehicles of 2 cells.
  std::size_t max_truck_count = kMaxPieceCount;  // Vehicles of 3 cells.
};

std::vector<CellIndex> list_walls(const Puzzle& puzzle);

// Makes `cell` a wall or floor. Precondition: no class has a mask or stops.
void set_terrain(Puzzle& lot, CellIndex cell, Terrain terrain);

// Adds and removes random pieces. It never changes a class that a goal places. The changes depend
// only on the engine's output, not on the standard library's distributions.
class PieceMutator {
 public:
  // New pieces are like those of `design`, or in a parking lot also any vehicle of 2 or 3 cells.
  explicit PieceMutator(const Puzzle& design);
  // Also adds and removes walls, outside the exit row. Precondition: `lot` has only its target.
  PieceMutator(const Puzzle& lot, const LotRules& rules);
  // Adds only the absent pieces of `design`, with their labels and classes. A mutation that
  // would leave fewer than `min_piece_count` pieces changes nothing.
  static PieceMutator create_for_subsets(const Puzzle& design, std::size_t min_piece_count);

  // Both return false if nothing fits on the empty cells.
  bool add_piece(Puzzle& puzzle, std::mt19937_64& random) const;
  bool add_wall(Puzzle& puzzle, std::mt19937_64& random) const;
  // Removes and adds a few pieces or walls.
  void mutate_pieces(Puzzle& puzzle, std::mt19937_64& random) const;

 private:
  PieceMutator() = default;

  [[nodiscard]] bool is_available(const Puzzle& puzzle, const PieceClass& rules) const;
  void insert_piece(Puzzle& puzzle, const PieceClass& rules, const Piece& piece) const;
  void remove_obstacle(Puzzle& puzzle, std::mt19937_64& random) const;

  std::vector<PieceClass> templates_;  // Without pieces, unless only those may be added.
  std::optional<LotRules> lot_rules_;
  std::size_t min_piece_count_ = 0;
};

}  // namespace neroli
