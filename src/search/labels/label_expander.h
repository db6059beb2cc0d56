#pragma once

#include <cstddef>
#include <memory>
#include <span>
#include <utility>
#include <variant>

#include "search/labels/column_automaton.h"
#include "search/labels/row_moves.h"

namespace neroli::labels {

inline constexpr std::size_t kExpansionGroupSize = 16;

// Generates the candidates of labels: one for each move of a row's car and each record that the
// move can lead to. After a label's last move, it omits (docs/lane-labels.md):
//  1. a move of a car of lower rank that commutes with it;
//  2. a move of the same car, unless it continues a `step`, or returns to a vacated cell that a
//     column's car has crossed since;
//  3. a commuting move in the label's sleep set: the cars and directions of which the parent label
//     has omitted every move by rule 2 or 3.
// Not thread-safe.
template <typename Label>
class LabelExpander {
 public:
  virtual ~LabelExpander() = default;

  // Appends the candidates, without their max_cost, to `local_candidates` if they are in their
  // parent's bucket, and otherwise to `remote_candidates`. Throws RepresentationError.
  // Precondition: `labels` has 1 to kExpansionGroupSize elements, all of one depth.
  virtual void expand_labels(std::span<const Label> labels, Buffer<Label>& local_candidates,
                             Buffer<Label>& remote_candidates) = 0;
};

using AnyLabelExpander = std::variant<std::unique_ptr<LabelExpander<NarrowLabel>>,
                                      std::unique_ptr<LabelExpander<MediumLabel>>,
                                      std::unique_ptr<LabelExpander<WideLabel>>>;

// Replaces the pointer that `expander` holds with a new expander of the same format.
void assign_label_expander(const RowMoves& row_moves, ColumnAutomaton& automaton,
                           AnyLabelExpander& expander);

// The arguments must outlive the result.
template <typename Label>
std::unique_ptr<LabelExpander<Label>> create_label_expander(const RowMoves& row_moves,
                                                            ColumnAutomaton& automaton) {
  using Pointer = std::unique_ptr<LabelExpander<Label>>;
  AnyLabelExpander expander = Pointer();
  assign_label_expander(row_moves, automaton, expander);
  return std::get<Pointer>(std::move(expander));
}

}  // namespace neroli::labels
