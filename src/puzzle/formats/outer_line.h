#pragma once

// Compares the first or the last line of a bare grid with its other lines.

#include <span>

#include "puzzle/text.h"

namespace neroli {

struct OuterLine {
  bool can_be_row = false;           // It has as many valid cells as the rows.
  bool has_only_labels = false;      // Like text, it has only letters, digits and a final ".".
  bool continues_neighbor = false;   // At least two of its cells equal those of the next row.
  bool has_unrelated_label = false;  // A word or a number outside the sequence of the rows' labels.
  bool has_word = false;             // It has letters like a word's, or is a name such as "Lv-1".
  bool can_be_text = false;          // Besides, most of its cells are unlike those of a row.
  bool has_foreign_word = false;     // Besides, it has letters or separators that no row has.
  bool is_text = false;              // It is neither a row nor a mistyped one.
};

// Precondition: `line` is the first or the last element of `lines`.
OuterLine analyze_outer_line(const TextLine& line, std::span<const TextLine> lines);

}  // namespace neroli
