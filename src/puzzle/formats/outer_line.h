#pragma once

// Compares the first or the last line of a bare grid with its other lines.

#include <span>

#include "puzzle/text.h"

namespace neroli {

struct OuterLine {
  bool can_be_row = false;          // It has as many valid cells as the rows.
  bool begins_with_row = false;     // A row, even a mistyped one, precedes any word: it is no text.
  bool has_row_alphabet = false;    // Most of its symbols and classes of labels are the rows'.
  bool has_only_labels = false;     // Like text, it has only letters, digits and a final ".".
  bool continues_neighbor = false;  // More of its cells equal the next row's than a word's would.
  int continued_label_count = 0;    // Its cells that have the label of the next row's.
  bool has_unrelated_label = false;  // A word or a number outside the sequence of the rows' labels.
  bool has_word = false;             // It has letters like a word's, or is a name such as "Lv-1".
  bool can_be_text = false;          // Besides, it neither begins with a row nor continues one.
  bool has_foreign_word = false;     // Besides, it has letters or separators that no row has.
  bool is_text = false;              // It is neither a row nor a mistyped one.
};

// Precondition: `line` is the first or the last element of `lines`.
OuterLine analyze_outer_line(const TextLine& line, std::span<const TextLine> lines);

}  // namespace neroli
