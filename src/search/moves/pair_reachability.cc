#include "search/moves/pair_reachability.h"

#include <algorithm>
#include <bit>
#include <deque>
#include <functional>
#include <iterator>
#include <span>
#include <utility>

#include "puzzle/position.h"
#include "search/moves/bitboard.h"

namespace neroli {
namespace {

using FactSet = Bitboard;
constexpr std::size_t kMaxFactCount = 64 * FactSet::kMaxWordCount;
constexpr std::size_t kUnreached = SIZE_MAX;

// A fact's code is its cell, plus the cell count times 1 more than its class. Its index numbers
// only the facts that can hold.
class PairAnalysis {
 public:
  PairAnalysis(const Puzzle& puzzle, const RuleTable& rules)
      : puzzle_(puzzle),
        rules_(rules),
        index_by_code_(get_code(puzzle.classes.size(), 0), kUnreached) {}

  // Returns false if more than kMaxFactCount facts can hold.
  bool find_fixed_point() {
    if (!add_start()) return false;
    // The steps of a fact are tested again after it has gained a partner.
    while (changed_facts_ != FactSet{}) {
      const FactSet changed_facts = std::exchange(changed_facts_, {});
      for (std::size_t index = 0; index < steps_.size(); ++index) {
        if (is_applicable(steps_[index], changed_facts) && !apply_step(steps_[index])) return false;
      }
    }
    return true;
  }

  [[nodiscard]] BoardMask list_anchors(const PieceView& piece) const {
    BoardMask anchors;
    for (std::vector<CellIndex> stack{piece.piece->start_anchor}; !stack.empty();) {
      const CellIndex anchor = stack.back();
      stack.pop_back();
      if (anchors[anchor]) continue;
      anchors.set(anchor);
      const Fact& fact = facts_[index_by_code_[get_code(piece.class_index, anchor)]];
      stack.insert(stack.end(), fact.destinations.begin(), fact.destinations.end());
    }
    return anchors;
  }

 private:
  struct Fact {
    FactSet partners;                     // The facts that can hold with it, itself included.
    std::vector<CellIndex> destinations;  // Of its applied steps.
  };

  // Both lists are codes: the piece, then empty cells.
  struct Step {
    std::vector<std::size_t> removed_facts;
    std::vector<std::size_t> added_facts;
    bool was_applied = false;
  };

  [[nodiscard]] std::size_t get_code(std::size_t class_index, CellIndex anchor) const {
    return ((class_index + 1) * puzzle_.terrain.size()) + anchor;
  }

  bool add_start() {
    std::vector<std::size_t> codes;
    BoardMask covered_cells;
    for (const PieceView& piece : list_pieces(puzzle_)) {
      codes.push_back(get_code(piece.class_index, piece.piece->start_anchor));
      covered_cells |= create_shape_mask(puzzle_, *piece.piece_class) << piece.piece->start_anchor;
    }
    for (std::size_t cell = 0; cell < puzzle_.terrain.size(); ++cell) {
      if (!covered_cells[cell] && puzzle_.terrain[cell] != Terrain::kWall) codes.push_back(cell);
    }
    return add_facts(codes, {});
  }

  void add_steps(std::size_t class_index, CellIndex anchor) {
    const PieceClass& piece_class = puzzle_.classes[class_index];
    const std::vector<CellIndex> cells = get_covered_cells(puzzle_, piece_class, anchor);
    for (const Direction direction : kStepDirections) {
      const std::optional<CellIndex> next = rules_.take_step(class_index, anchor, direction);
      if (!next) continue;
      const std::vector<CellIndex> next_cells = get_covered_cells(puzzle_, piece_class, *next);
      Step step{{get_code(class_index, anchor)}, {get_code(class_index, *next)}};
      std::ranges::set_difference(next_cells, cells, std::back_inserter(step.removed_facts));
      std::ranges::set_difference(cells, next_cells, std::back_inserter(step.added_facts));
      steps_.push_back(std::move(step));
    }
  }

  // Records that the facts `codes` can hold together, and with each of `partners`.
  bool add_facts(std::span<const std::size_t> codes, FactSet partners) {
    const std::size_t cell_count = puzzle_.terrain.size();
    for (const std::size_t code : codes) {
      if (index_by_code_[code] == kUnreached) {
        if (facts_.size() == kMaxFactCount) return false;
        index_by_code_[code] = facts_.size();
        facts_.emplace_back();
        if (code >= cell_count) add_steps((code / cell_count) - 1, code % cell_count);
      }
      partners.set_bit(index_by_code_[code]);
    }
    for (const std::size_t code : codes) add_partners(index_by_code_[code], partners);
    return true;
  }

  void add_partners(std::size_t index, const FactSet& partners) {
    for (std::size_t word = 0; word < FactSet::kMaxWordCount; ++word) {
      std::uint64_t new_bits = partners.words[word] & ~facts_[index].partners.words[word];
      if (new_bits == 0) continue;
      facts_[index].partners.words[word] |= new_bits;
      changed_facts_.words[word] |= new_bits;
      changed_facts_.set_bit(index);
      for (; new_bits != 0; new_bits &= new_bits - 1) {
        facts_[(64 * word) + std::countr_zero(new_bits)].partners.set_bit(index);
      }
    }
  }

  // Returns false also if the step needs none of `changed_facts`.
  [[nodiscard]] bool is_applicable(const Step& step, const FactSet& changed_facts) const {
    bool has_changed = false;
    for (const std::size_t code : step.removed_facts) {
      if (index_by_code_[code] == kUnreached) return false;
      has_changed |= changed_facts.has_bit(index_by_code_[code]);
    }
    return has_changed && std::ranges::all_of(step.removed_facts, [&](std::size_t first) {
             const FactSet& partners = facts_[index_by_code_[first]].partners;
             return std::ranges::all_of(step.removed_facts, [&](std::size_t second) {
               return partners.has_bit(index_by_code_[second]);
             });
           });
  }

  bool apply_step(Step& step) {
    FactSet kept_facts;
    kept_facts.words.fill(~std::uint64_t{0});
    for (const std::size_t code : step.removed_facts) {
      std::ranges::transform(kept_facts.words, facts_[index_by_code_[code]].partners.words,
                             kept_facts.words.begin(), std::bit_and());
      kept_facts.clear_bit(index_by_code_[code]);
    }
    if (!std::exchange(step.was_applied, true)) {
      facts_[index_by_code_[step.removed_facts.front()]].destinations.push_back(
          step.added_facts.front() % puzzle_.terrain.size());
    }
    return add_facts(step.added_facts, kept_facts);
  }

  const Puzzle& puzzle_;
  const RuleTable& rules_;
  std::vector<std::size_t> index_by_code_;
  std::vector<Fact> facts_;
  std::deque<Step> steps_;  // Grows while one of them is applied.
  FactSet changed_facts_;
};

}  // namespace

std::optional<std::vector<BoardMask>> find_anchors_by_fact_pairs(const Puzzle& puzzle,
                                                                 const RuleTable& rules) {
  if (!rules.is_supported_by(kFactPairRules)) return std::nullopt;
  PairAnalysis analysis(puzzle, rules);
  if (!analysis.find_fixed_point()) return std::nullopt;
  std::vector<BoardMask> anchors;
  for (const PieceView& piece : list_pieces(puzzle))
    anchors.push_back(analysis.list_anchors(piece));
  return anchors;
}

}  // namespace neroli
