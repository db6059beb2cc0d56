#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <mutex>
#include <optional>
#include <span>
#include <vector>

#include "search/moves/group/group_graph.h"
#include "search/moves/group/group_tables.h"

namespace neroli {

// The tables of a generator that keeps one mask of keys per
// placement. A placement is a stop of a class or of a kind. A kind consists of the classes that
// have the same shape, steps and stops. Immutable.
struct GroupPlan {
  static constexpr std::size_t kMaxPushedPieceCount = 64;

  struct Kind {
    std::vector<std::size_t> class_indices;
    std::size_t first_placement = 0;  // That of rank 0.
    // Under `push`, by anchor and Direction: the zones that a step enters.
    std::vector<std::array<std::vector<std::uint16_t>, 4>> entered_zones;
  };

  struct Placement {
    std::uint16_t kind_index = 0;
    CellIndex anchor = 0;
  };

  // The carriers of one kind, each with the same kinds of pieces at the same offsets, or with none.
  struct Group {
    std::vector<GroupPiece> members;  // The carrier is first.
    std::vector<std::size_t> member_kinds;
    GroupGraph graph;
    std::vector<std::uint16_t> member_placements;  // Of kinds, by stop of `graph` and by member.

    [[nodiscard]] std::span<const std::uint16_t> get_placements(std::size_t stop) const {
      return std::span(member_placements).subspan(stop * members.size(), members.size());
    }
  };

  struct Goal {
    std::vector<std::vector<std::uint16_t>> placements;  // Of classes. One of each list must hold.
    std::vector<std::uint16_t> empty_zones;
  };

  std::vector<std::size_t> first_class_placements;  // By class, and their total count.
  std::vector<Kind> kinds;
  std::vector<std::vector<std::uint16_t>> zones_by_placement;  // Of kinds.
  std::vector<Placement> placements;                           // Of kinds.
  std::vector<Group> groups;  // Under `carry`: every group that can move.
  // Under `push`, by Direction: the placements of kinds, those that are farthest in it first.
  std::array<std::vector<std::uint16_t>, 4> push_orders;
  std::vector<Goal> goals;
};

// Builds the plan at its first use, which small searches never reach. Thread-safe.
class LazyGroupPlan {
 public:
  LazyGroupPlan(const BoardLayout& layout, const GroupTables& tables)
      : layout_(layout), tables_(tables) {}

  // Returns null if the puzzle has too many key words, placements, groups or pushed pieces.
  [[nodiscard]] const GroupPlan* get_plan() const;

 private:
  const BoardLayout& layout_;
  const GroupTables& tables_;
  mutable std::once_flag once_flag_;
  mutable std::optional<GroupPlan> plan_;
};

}  // namespace neroli
