#include "puzzle/canonical_form.h"

// Version 1 is a sequence of tokens; each list is preceded by its length.
//
//   neroli-puzzle 1
//   KIND METRIC ROW_COUNT COLUMN_COUNT TERRAIN
//   list of classes, one per line: HORIZONTAL VERTICAL MASK, list of ROW COLUMN,
//                                  list of LABEL ANCHOR
//   list of goals, one per line: list of (CLASS_INDEX, list of ANCHOR), list of EMPTY_CELL
//
// A puzzle has version 2 if and only if it has thin walls, stops, `carry` or the push metric, so a
// release that lacks them refuses it. CARRY and THIN_WALLS then follow TERRAIN, and STOPS follows
// each MASK. THIN_WALLS and STOPS have a symbol per cell, or are "-".
//
// The compact form starts with "neroli-compact-puzzle VERSION". There, an ascending list of over an
// eighth of the cells is one token instead: "x" and a hexadecimal digit per four cells, the first
// in bit 0. If the goals have over 10,000 placements in all, a nonempty list of placements with one
// anchor each is one token too: "p" and CLASS_INDEX * 1024 + ANCHOR for each, in three digits of
// base 64 from '0' on, the lowest first.

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <functional>
#include <iterator>
#include <set>
#include <span>
#include <utility>

#include "puzzle/cell_grid.h"
#include "puzzle/definition.h"
#include "puzzle/position.h"
#include "puzzle/rule_keys.h"
#include "puzzle/text.h"

namespace neroli {
namespace {

constexpr std::string_view kHeader = "neroli-puzzle ";
constexpr std::string_view kCompactHeader = "neroli-compact-puzzle ";
constexpr std::string_view kMaskDigits = "0123456789abcdef";
constexpr std::size_t kMaxUnpackedPlacementCount = 10'000;
constexpr std::size_t kPackedCellCount = 1024;
constexpr std::size_t kPackedDigitCount = 3;
constexpr std::size_t kPackedBase = 64;
static_assert(kMaxBoardSide * kMaxBoardSide <= kPackedCellCount &&
              kMaxPieceCount * kPackedCellCount <= kPackedBase * kPackedBase * kPackedBase);

void require_valid(bool is_valid, std::string_view cause) {
  if (!is_valid) throw InputError(fmt::format("invalid canonical puzzle: {}", cause));
}

class TokenReader {
 public:
  explicit TokenReader(std::string_view text) : remaining_text_(text) {}

  std::string_view read_token() {
    std::size_t size = 0;
    while (size < remaining_text_.size() && remaining_text_[size] != ' ' &&
           remaining_text_[size] != '\n')
      ++size;
    require_valid(size < remaining_text_.size(), "the text is truncated");
    const std::string_view token = remaining_text_.substr(0, size);
    remaining_text_.remove_prefix(size + 1);
    return token;
  }

  int read_integer(std::int64_t minimum, std::int64_t maximum) {
    const std::int64_t value = parse_integer(read_token()).value_or(minimum - 1);
    require_valid(value >= minimum && value <= maximum, "an integer is malformed or out of range");
    return static_cast<int>(value);
  }

  // Reads a value in [0, size).
  int read_index(std::size_t size) { return read_integer(0, static_cast<std::int64_t>(size) - 1); }

  int read_length(int minimum) { return read_integer(minimum, std::ssize(remaining_text_)); }

  // Returns one character per cell, or none for "-".
  std::string_view read_optional_grid(const Puzzle& puzzle) {
    const std::string_view symbols = read_token();
    if (symbols == "-") return {};
    require_valid(symbols.size() == puzzle.terrain.size(), "a grid differs in size from the board");
    return symbols;
  }

  std::vector<CellIndex> read_cells(const Puzzle& puzzle, int min_count) {
    if (remaining_text_.starts_with('x')) return read_cell_mask(puzzle.terrain.size());
    std::vector<CellIndex> cells;
    for (int count = read_length(min_count); count > 0; --count) {
      cells.push_back(static_cast<CellIndex>(read_index(puzzle.terrain.size())));
    }
    return cells;
  }

  std::vector<GoalPlacement> read_placements(const Puzzle& puzzle) {
    if (remaining_text_.starts_with('p')) return read_packed_placements(puzzle);
    std::vector<GoalPlacement> placements(read_integer(0, kMaxPieceCount));
    for (GoalPlacement& placement : placements) {
      placement.class_index = read_index(puzzle.classes.size());
      placement.anchors = AnchorList(read_cells(puzzle, 1));
    }
    return placements;
  }

 private:
  // Leaves the check of the digits to the comparison with the canonical form.
  std::vector<GoalPlacement> read_packed_placements(const Puzzle& puzzle) {
    std::string_view digits = read_token().substr(1);
    require_valid(digits.size() <= kPackedDigitCount * kMaxPieceCount,
                  "a goal has too many placements");
    std::vector<GoalPlacement> placements(digits.size() / kPackedDigitCount);
    for (GoalPlacement& placement : placements) {
      std::size_t value = 0;
      for (std::size_t index = kPackedDigitCount; index > 0; --index)
        value = (value * kPackedBase) + static_cast<unsigned char>(digits[index - 1] - '0');
      digits.remove_prefix(kPackedDigitCount);
      placement = {value / kPackedCellCount, {static_cast<CellIndex>(value % kPackedCellCount)}};
      require_valid(placement.class_index < puzzle.classes.size() &&
                        placement.anchors[0] < puzzle.terrain.size(),
                    "a packed placement is out of range");
    }
    return placements;
  }

  std::vector<CellIndex> read_cell_mask(std::size_t cell_count) {
    const std::string_view digits = read_token().substr(1);
    require_valid(digits.size() == (cell_count + 3) / 4,
                  "a cell mask differs in size from the board");
    std::vector<CellIndex> cells;
    for (std::size_t cell = 0; cell < cell_count; ++cell) {
      if (((kMaskDigits.find(digits[cell / 4]) >> (cell % 4)) & 1) != 0)
        cells.push_back(static_cast<CellIndex>(cell));
    }
    require_valid(!cells.empty(), "a cell mask is empty");
    return cells;
  }

  std::string_view remaining_text_;  // A list of all tokens would take several times its size.
};

PieceClass read_class(TokenReader& reader, const Puzzle& puzzle, bool has_stops) {
  PieceClass piece_class;
  piece_class.moves_horizontally = reader.read_integer(0, 1) == 1;
  piece_class.moves_vertically = reader.read_integer(0, 1) == 1;
  const std::string_view mask = reader.read_token();
  require_valid(mask.size() == puzzle.terrain.size(), "a mask differs in size from the board");
  for (std::size_t cell = 0; cell < mask.size(); ++cell) {
    piece_class.is_cell_allowed.push_back(mask[cell] == '+' &&
                                          puzzle.terrain[cell] != Terrain::kWall);
  }
  if (has_stops) piece_class.is_stop = parse_stops(puzzle, reader.read_optional_grid(puzzle));
  require_valid(piece_class.is_stop.empty() || puzzle.metric != Metric::kStep,
                "stops are combined with the step metric");
  for (int count = reader.read_length(1); count > 0; --count) {
    const CellOffset offset{.row = reader.read_integer(0, kMaxBoardSide),
                            .column = reader.read_integer(-kMaxBoardSide, kMaxBoardSide)};
    require_valid(
        piece_class.shape.empty() ? offset == CellOffset{} : piece_class.shape.back() < offset,
        "a shape is not ascending from its anchor");
    piece_class.shape.push_back(offset);
  }
  for (int count = reader.read_length(1); count > 0; --count) {
    piece_class.pieces.push_back(
        {.label = std::string(reader.read_token()),
         .start_anchor = static_cast<CellIndex>(reader.read_index(mask.size()))});
  }
  return piece_class;
}

Goal read_goal(TokenReader& reader, const Puzzle& puzzle) {
  Goal goal;
  goal.placements = reader.read_placements(puzzle);
  std::vector<std::size_t> placed_counts(puzzle.classes.size());
  for (const GoalPlacement& placement : goal.placements) {
    const PieceClass& piece_class = puzzle.classes[placement.class_index];
    require_valid(++placed_counts[placement.class_index] <= piece_class.pieces.size(),
                  "a goal has more placements than the class has pieces");
    for (const CellIndex anchor : placement.anchors) {
      require_valid(find_covered_cells(puzzle, piece_class, anchor).has_value(),
                    "a goal placement is off the board");
      require_valid(can_rest_on(puzzle, piece_class, anchor),
                    "a goal placement spans a thin wall or is off its stops");
    }
  }
  goal.empty_cells = reader.read_cells(puzzle, 0);
  return goal;
}

void validate_start(const Puzzle& puzzle) {
  std::set<std::string_view> labels;
  std::vector<bool> is_covered(puzzle.terrain.size());
  for (const PieceClass& piece_class : puzzle.classes) {
    require_valid(std::ranges::is_sorted(piece_class.pieces, {}, &Piece::start_anchor),
                  "the pieces of a class are not ascending");
    for (const Piece& piece : piece_class.pieces) {
      require_valid(is_piece_label(piece.label) && labels.insert(piece.label).second,
                    "a label is malformed or duplicated");
      const std::vector<CellIndex> cells =
          find_covered_cells(puzzle, piece_class, piece.start_anchor)
              .value_or(std::vector<CellIndex>{});
      require_valid(!cells.empty(), "a piece is off the board");
      require_valid(can_rest_on(puzzle, piece_class, piece.start_anchor),
                    "a piece spans a thin wall or is off its stops");
      for (const CellIndex cell : cells) {
        require_valid(piece_class.is_cell_allowed[cell] && !is_covered[cell],
                      "a piece is on a forbidden or occupied cell");
        is_covered[cell] = true;
      }
    }
  }
  require_valid(labels.size() <= kMaxPieceCount, "there are too many pieces");
  const auto get_first_anchor = [](const PieceClass& piece_class) {
    return piece_class.pieces[0].start_anchor;
  };
  require_valid(std::ranges::is_sorted(puzzle.classes, {}, get_first_anchor),
                "the classes are not ascending");
}

std::string format_cell_mask(std::span<const CellIndex> cells, std::size_t cell_count) {
  std::string digits((cell_count + 3) / 4, '\0');
  for (const CellIndex cell : cells) digits[cell / 4] += static_cast<char>(1 << (cell % 4));
  for (char& digit : digits) digit = kMaskDigits[digit];
  return digits;
}

bool can_pack_placements(const Goal& goal) {
  return !goal.placements.empty() &&
         std::ranges::all_of(goal.placements, [](const GoalPlacement& placement) {
           return placement.anchors.size() == 1;
         });
}

std::string format_packed_placements(const Goal& goal) {
  std::string digits;
  for (const GoalPlacement& placement : goal.placements) {
    std::size_t value = (placement.class_index * kPackedCellCount) + placement.anchors[0];
    for (std::size_t index = 0; index < kPackedDigitCount; ++index, value /= kPackedBase)
      digits += static_cast<char>('0' + (value % kPackedBase));
  }
  return digits;
}

std::string format_puzzle_text(const Puzzle& puzzle, bool is_compact) {
  std::string text(is_compact ? kCompactHeader : kHeader);
  const auto output = std::back_inserter(text);
  const auto append_cells = [&](std::span<const CellIndex> cells) {
    if (is_compact && 8 * cells.size() > puzzle.terrain.size() &&
        std::ranges::adjacent_find(cells, std::greater_equal()) == cells.end()) {
      text += " x" + format_cell_mask(cells, puzzle.terrain.size());
      return;
    }
    fmt::format_to(output, " {}", cells.size());
    for (const CellIndex cell : cells) fmt::format_to(output, " {}", cell);
  };
  const auto append_optional_grid = [&](const auto& cells, std::string_view symbols) {
    text += cells.empty() ? " -" : " ";
    for (const std::size_t value : cells) text += symbols[value];
  };
  const bool is_version_2 = has_rule_keys(puzzle);
  text += is_version_2 ? "2\n" : "1\n";
  fmt::format_to(output, "{} {} {} {} ", get_kind_name(puzzle.kind), get_metric_name(puzzle.metric),
                 puzzle.row_count, puzzle.column_count);
  std::ranges::transform(puzzle.terrain, output, get_terrain_symbol);
  if (is_version_2) {
    fmt::format_to(output, " {:d}", puzzle.can_carry);
    append_optional_grid(puzzle.thin_walls, kThinWallSymbols);
  }
  fmt::format_to(output, "\n{}", puzzle.classes.size());
  for (const PieceClass& piece_class : puzzle.classes) {
    fmt::format_to(output, "\n{:d} {:d} ", piece_class.moves_horizontally,
                   piece_class.moves_vertically);
    for (const bool is_allowed : piece_class.is_cell_allowed) text += is_allowed ? '+' : '.';
    if (is_version_2) append_optional_grid(piece_class.is_stop, ".+");
    fmt::format_to(output, " {}", piece_class.shape.size());
    for (const CellOffset offset : piece_class.shape) {
      fmt::format_to(output, " {} {}", offset.row, offset.column);
    }
    fmt::format_to(output, " {}", piece_class.pieces.size());
    for (const Piece& piece : piece_class.pieces) {
      fmt::format_to(output, " {} {}", piece.label, piece.start_anchor);
    }
  }
  fmt::format_to(output, "\n{}", puzzle.goals.size());
  std::size_t placement_count = 0;
  for (const Goal& goal : puzzle.goals) placement_count += goal.placements.size();
  for (const Goal& goal : puzzle.goals) {
    if (is_compact && placement_count > kMaxUnpackedPlacementCount && can_pack_placements(goal)) {
      text += "\np" + format_packed_placements(goal);
    } else {
      fmt::format_to(output, "\n{}", goal.placements.size());
      for (const GoalPlacement& placement : goal.placements) {
        fmt::format_to(output, " {}", placement.class_index);
        append_cells(placement.anchors);
      }
    }
    append_cells(goal.empty_cells);
  }
  text += '\n';
  return text;
}

}  // namespace

std::string serialize_puzzle(const Puzzle& puzzle) {
  return format_puzzle_text(puzzle, /*is_compact=*/false);
}

std::string serialize_compact_puzzle(const Puzzle& puzzle) {
  return format_puzzle_text(puzzle, /*is_compact=*/true);
}

std::size_t count_packed_digits(std::string_view text) {
  if (!text.starts_with(kCompactHeader)) return 0;
  std::size_t count = 0;
  for (std::size_t index = text.find("\np"); index < text.size();
       index = text.find("\np", index + 1))
    count += std::min(text.find_first_of(" \n", index + 1), text.size()) - index;
  return count;
}

// Adds four characters for each cell of a mask, and two for each packed digit. A label that
// resembles a mask counts as one.
std::size_t estimate_canonical_size(std::string_view text) {
  std::size_t size = text.size();
  if (!text.starts_with(kCompactHeader)) return size;
  for (std::size_t index = text.find(" x"); index < text.size(); index = text.find(" x", index)) {
    for (index += 2; index < text.size(); ++index) {
      const std::size_t digit = kMaskDigits.find(text[index]);
      if (digit == std::string_view::npos) break;
      size += std::size_t{4} * std::popcount(digit);
    }
  }
  return size + (2 * count_packed_digits(text));
}

Puzzle deserialize_puzzle(std::string_view canonical_puzzle) {
  const bool is_compact = canonical_puzzle.starts_with(kCompactHeader);
  require_valid(is_compact || canonical_puzzle.starts_with(kHeader), "the header is unknown");
  TokenReader reader(canonical_puzzle.substr((is_compact ? kCompactHeader : kHeader).size()));
  const std::string_view version = reader.read_token();
  require_valid(version == "1" || version == "2", "the format version is neither 1 nor 2");
  Puzzle puzzle;
  puzzle.kind = parse_kind(reader.read_token());
  puzzle.metric = parse_metric(reader.read_token());
  puzzle.row_count = reader.read_integer(1, kMaxBoardSide);
  puzzle.column_count = reader.read_integer(1, kMaxBoardSide);
  for (const char symbol : reader.read_token()) {
    puzzle.terrain.push_back(parse_terrain_symbol(symbol));
  }
  require_valid(std::cmp_equal(puzzle.terrain.size(), puzzle.row_count * puzzle.column_count),
                "the terrain differs in size from the board");
  if (version == "2") {
    puzzle.can_carry = reader.read_integer(0, 1) == 1;
    puzzle.thin_walls = parse_thin_walls(puzzle, reader.read_optional_grid(puzzle));
  }
  for (int count = reader.read_length(1); count > 0; --count) {
    puzzle.classes.push_back(read_class(reader, puzzle, /*has_stops=*/version == "2"));
  }
  validate_start(puzzle);
  check_carry(puzzle);
  for (int count = reader.read_length(0); count > 0; --count) {
    puzzle.goals.push_back(read_goal(reader, puzzle));
  }
  // Each puzzle has one spelling, so equal hashes mean equal puzzles and conversely.
  require_valid(format_puzzle_text(puzzle, is_compact) == canonical_puzzle,
                "the text is not in canonical form");
  return puzzle;
}

}  // namespace neroli
