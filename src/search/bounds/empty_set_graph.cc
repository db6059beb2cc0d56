#include "search/bounds/empty_set_graph.h"

#include <algorithm>
#include <array>
#include <span>
#include <utility>

namespace neroli {
namespace {

// A step with which a mover can begin.
struct FirstStep {
  std::uint16_t mover_index = 0;
  std::vector<CellIndex> entered_cells;  // Only the tracked ones.
};

// The parts of the graph that do not depend on a row.
class MoverIndex {
 public:
  MoverIndex(const AbstractBoard& board, const AnonymousPlan& plan)
      : slot_by_cell(board.rules.get_cell_count(), kNoSlot),
        steps_by_slot(plan.tracked_cells.size() + 1),
        row_ranker(std::array{Section{plan.tracked_cells.size(), plan.empty_cell_count}}) {
    for (std::size_t slot = 0; slot < plan.tracked_cells.size(); ++slot)
      slot_by_cell[plan.tracked_cells[slot]] = static_cast<Slot>(slot);
    for (const std::size_t kind_index : plan.anonymous_kinds) {
      for (std::size_t slot = 0; slot < board.kinds[kind_index].anchors.size(); ++slot)
        add_mover(board, {kind_index, static_cast<Slot>(slot)});
    }
    for (std::size_t section = 0; section < plan.kept_classes.size(); ++section) {
      for (std::size_t slot = 0; slot < plan.is_slot_inside[section].size(); ++slot) {
        if (!plan.is_slot_inside[section][slot]) continue;
        add_mover(board, {plan.kept_pattern.sections[section].kind_index, static_cast<Slot>(slot),
                          section});
      }
    }
  }

  std::vector<Slot> slot_by_cell;  // The index of a tracked cell.
  // By the first tracked cell that they enter. The last list has those that enter none.
  std::vector<std::vector<FirstStep>> steps_by_slot;
  PlacementRanker row_ranker;
  std::vector<EmptySetGraph::Mover> movers;

 private:
  void add_mover(const AbstractBoard& board, EmptySetGraph::Mover mover) {
    const PieceKind& kind = board.kinds[mover.kind_index];
    const CellIndex origin = kind.anchors[mover.slot];
    const std::vector<int>& offsets = board.get_cell_offsets(mover.kind_index);
    for (const Direction direction : kStepDirections) {
      const auto anchor = board.rules.take_step(kind.class_index, origin, direction);
      if (!anchor) continue;
      FirstStep step{static_cast<std::uint16_t>(movers.size()), {}};
      for (const int offset : offsets) {
        const auto cell = static_cast<CellIndex>(*anchor + offset);
        if (slot_by_cell[cell] != kNoSlot && std::ranges::count(offsets, cell - origin) == 0)
          step.entered_cells.push_back(cell);
      }
      (step.entered_cells.empty() ? steps_by_slot.back()
                                  : steps_by_slot[slot_by_cell[step.entered_cells[0]]])
          .push_back(std::move(step));
    }
    movers.push_back(mover);
  }
};

// Not thread-safe.
class EdgeFinder {
 public:
  EdgeFinder(const AbstractBoard& board, const AnonymousPlan& plan, const MoverIndex& index)
      : board_(board),
        plan_(plan),
        index_(index),
        finder_(board),
        empty_slots_(plan.empty_cell_count),
        is_blocked_(board.rules.get_cell_count()) {
    for (const CellIndex cell : plan.tracked_cells) is_blocked_[cell] = 1;
  }

  void append_edges(std::uint32_t row, std::vector<EmptySetGraph::Edge>& edges) {
    index_.row_ranker.unrank_placement(row, empty_slots_);
    for (const Slot slot : empty_slots_) is_blocked_[plan_.tracked_cells[slot]] = 0;
    mover_indices_.clear();
    for (const Slot slot : empty_slots_) add_movers(index_.steps_by_slot[slot]);
    add_movers(index_.steps_by_slot.back());
    for (const std::uint16_t mover_index : mover_indices_) append_moves(mover_index, edges);
    for (const Slot slot : empty_slots_) is_blocked_[plan_.tracked_cells[slot]] = 1;
  }

 private:
  void add_movers(std::span<const FirstStep> steps) {
    for (const FirstStep& step : steps) {
      if (std::ranges::none_of(step.entered_cells,
                               [&](CellIndex cell) { return is_blocked_[cell]; }) &&
          std::ranges::count(mover_indices_, step.mover_index) == 0)
        mover_indices_.push_back(step.mover_index);
    }
  }

  // Appends the moves of a mover, unless one of its cells is empty.
  void append_moves(std::uint16_t mover_index, std::vector<EmptySetGraph::Edge>& edges) {
    const EmptySetGraph::Mover& mover = index_.movers[mover_index];
    const CellIndex origin = board_.kinds[mover.kind_index].anchors[mover.slot];
    lifted_slots_.clear();
    for (const int offset : board_.get_cell_offsets(mover.kind_index)) {
      if (index_.slot_by_cell[origin + offset] == kNoSlot) continue;
      if (is_blocked_[origin + offset] == 0) return;
      lifted_slots_.push_back(index_.slot_by_cell[origin + offset]);
    }
    free_slots_.resize(empty_slots_.size() + lifted_slots_.size());
    std::ranges::merge(empty_slots_, lifted_slots_, free_slots_.begin());
    board_.fill_cells(mover.kind_index, origin, 0, is_blocked_);
    for (const Slot slot : finder_.find_destinations(mover.kind_index, origin, is_blocked_))
      edges.push_back({find_row(mover, slot), mover_index, slot});
    for (const Slot slot : lifted_slots_) is_blocked_[plan_.tracked_cells[slot]] = 1;
  }

  // Returns the row after the lifted mover has been put on `destination`.
  std::uint32_t find_row(const EmptySetGraph::Mover& mover, Slot destination) {
    if (mover.section_index != EmptySetGraph::kAnonymous &&
        !plan_.is_slot_inside[mover.section_index][destination])
      return index_.row_ranker.get_placement_count();
    const CellIndex anchor = board_.kinds[mover.kind_index].anchors[destination];
    board_.fill_cells(mover.kind_index, anchor, 1, is_blocked_);
    std::array<Slot, kMaxSectionSize + 1> slots{};
    std::size_t count = 0;
    for (const Slot slot : free_slots_) {
      slots[count] = slot;
      count += 1 - is_blocked_[plan_.tracked_cells[slot]];
    }
    board_.fill_cells(mover.kind_index, anchor, 0, is_blocked_);
    return index_.row_ranker.rank_placement(std::span(slots).first(count));
  }

  const AbstractBoard& board_;
  const AnonymousPlan& plan_;
  const MoverIndex& index_;
  DestinationFinder finder_;
  // These three are ascending indices of tracked cells. The last is the union of the others.
  std::vector<Slot> empty_slots_;
  std::vector<Slot> lifted_slots_;
  std::vector<Slot> free_slots_;
  std::vector<std::uint8_t> is_blocked_;  // By cell.
  std::vector<std::uint16_t> mover_indices_;
};

}  // namespace

std::uint64_t estimate_edge_count(const AbstractBoard& board, const AnonymousPlan& plan) {
  const MoverIndex index(board, plan);
  EdgeFinder finder(board, plan, index);
  const RankSample sample(index.row_ranker.get_placement_count());
  std::vector<EmptySetGraph::Edge> edges;
  for (const std::uint32_t row : sample.get_ranks()) finder.append_edges(row, edges);
  return sample.extrapolate_count(edges.size());
}

EmptySetGraph build_empty_set_graph(const AbstractBoard& board, const AnonymousPlan& plan,
                                    const ParallelContext& context) {
  const MoverIndex index(board, plan);
  const std::uint32_t row_count = index.row_ranker.get_placement_count();
  const std::uint32_t part_size = std::clamp(row_count / 64, 16U, 512U);
  std::vector<EmptySetGraph::Part> parts((row_count + part_size - 1) / part_size);
  context.run_parts(parts.size(), [&](std::size_t part_index) {
    EmptySetGraph::Part& part = parts[part_index];
    part.first_row = static_cast<std::uint32_t>(part_index * part_size);
    EdgeFinder finder(board, plan, index);
    for (auto row = part.first_row; row < std::min(part.first_row + part_size, row_count); ++row) {
      finder.append_edges(row, part.edges);
      part.edge_ends.push_back(static_cast<std::uint32_t>(part.edges.size()));
    }
    part.edges.shrink_to_fit();
  });
  return {index.row_ranker, index.movers, std::move(parts)};
}

}  // namespace neroli
