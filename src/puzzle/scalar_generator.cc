#include "puzzle/scalar_generator.h"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>
#include <ranges>
#include <tuple>
#include <utility>

#include "puzzle/definition.h"

namespace neroli {
namespace {

bool has_member(std::span<const PieceIndex> members, std::size_t piece_index) {
  return std::ranges::find(members, piece_index) != members.end();
}

// Returns the elements of `position` that belong to the class of element `piece_index`.
template <typename Anchor>
std::span<Anchor> get_class_anchors(const RuleTable& rules, std::span<Anchor> position,
                                    std::size_t piece_index) {
  const std::vector<std::size_t>& classes = rules.get_piece_classes();
  const auto range = std::ranges::equal_range(classes, classes[piece_index]);
  return position.subspan(range.begin() - classes.begin(), range.size());
}

bool is_single_move(Metric metric, std::string_view path) {
  if (path.empty()) return false;
  if (metric == Metric::kStep) return path.size() == 1;
  return metric == Metric::kPiece || path.find_first_not_of(path[0]) == std::string_view::npos;
}

}  // namespace

ScalarGenerator::ScalarGenerator(RuleTable rules)
    : rules_(std::move(rules)),
      occupants_(rules_.get_cell_count()),
      is_visited_(rules_.get_cell_count()) {}

void ScalarGenerator::place_pieces(std::span<const CellIndex> anchors) {
  anchors_ = anchors;
  std::ranges::fill(occupants_, kNoOccupant);
  for (std::size_t index = 0; index < anchors.size(); ++index) {
    for (const int offset : rules_.get_cell_offsets(rules_.get_piece_classes()[index]))
      occupants_[anchors[index] + offset] = static_cast<PieceIndex>(index);
  }
}

bool ScalarGenerator::can_step(std::span<const PieceIndex> members, int distance,
                               Direction direction) const {
  for (const PieceIndex member : members) {
    const std::size_t class_index = rules_.get_piece_classes()[member];
    const auto next = rules_.take_step(class_index, anchors_[member] + distance, direction);
    if (!next) return false;
    for (const int offset : rules_.get_cell_offsets(class_index)) {
      const PieceIndex occupant = occupants_[*next + offset];
      if (occupant != kNoOccupant && occupant != member && !has_member(members, occupant))
        return false;
    }
  }
  return true;
}

bool ScalarGenerator::can_stop(std::span<const PieceIndex> members, int distance) const {
  return std::ranges::all_of(members, [&](PieceIndex member) {
    return rules_.is_stop(rules_.get_piece_classes()[member], anchors_[member] + distance);
  });
}

void ScalarGenerator::search_paths(const MoveGroup& group) {
  const CellIndex origin = anchors_[group.members.front()];
  nodes_.assign(1, {.next_directions = group.first_directions});
  is_visited_[origin] = 1;
  for (std::size_t index = 0; index < nodes_.size(); ++index) {
    const PathNode node = nodes_[index];
    for (const Direction direction : kStepDirections) {
      if (((node.next_directions >> direction) & 1) == 0 ||
          !can_step(group.members, node.distance, direction))
        continue;
      const int distance = node.distance + rules_.get_step_distance(direction);
      if (std::exchange(is_visited_[origin + distance], 1) != 0) continue;
      nodes_.push_back({static_cast<std::int16_t>(distance), static_cast<std::uint16_t>(index),
                        direction, get_next_directions(rules_.get_metric(), direction)});
    }
  }
  for (const PathNode& node : nodes_) is_visited_[origin + node.distance] = 0;
}

std::vector<PieceStep> ScalarGenerator::list_steps(const PieceAnchors& anchors) {
  place_pieces(anchors);
  std::vector<PieceStep> steps;
  for (std::size_t index = 0; index < anchors.size(); ++index) {
    const auto piece = static_cast<PieceIndex>(index);
    for (const Direction direction : {kUp, kDown, kLeft, kRight}) {
      if (!can_step({&piece, 1}, 0, direction)) continue;
      steps.push_back(
          {index, direction,
           static_cast<CellIndex>(anchors[index] + rules_.get_step_distance(direction))});
    }
  }
  return steps;
}

std::span<const GroupMove> ScalarGenerator::find_moves(std::span<const CellIndex> anchors) {
  place_pieces(anchors);
  moves_.clear();
  for (const MoveGroup& group : group_finder_.find_groups(rules_, anchors, occupants_)) {
    if (group.is_duplicate) continue;
    search_paths(group);
    for (const PathNode& node : nodes_ | std::views::drop(1)) {
      if (can_stop(group.members, node.distance)) moves_.push_back({group.members, node.distance});
    }
  }
  return moves_;
}

bool ScalarGenerator::has_move(std::span<const CellIndex> anchors) {
  place_pieces(anchors);
  const auto can_move = [&](const MoveGroup& group) {
    search_paths(group);
    return std::ranges::any_of(nodes_ | std::views::drop(1), [&](const PathNode& node) {
      return can_stop(group.members, node.distance);
    });
  };
  return std::ranges::any_of(group_finder_.find_groups(rules_, anchors, occupants_), can_move);
}

void ScalarGenerator::apply_move(const GroupMove& move, std::span<CellIndex> position) const {
  for (const PieceIndex member : move.members) position[member] += move.distance;
  for (const PieceIndex member : move.members)
    std::ranges::sort(get_class_anchors(rules_, position, member));
}

std::vector<Position> ScalarGenerator::list_successors(const Position& position) {
  std::vector<Position> successors;
  for (const GroupMove& move : find_moves(position))
    apply_move(move, successors.emplace_back(position));
  return successors;
}

std::optional<std::string> ScalarGenerator::find_path(const MoveGroup& group, int distance) {
  search_paths(group);
  auto node = std::ranges::find(nodes_.begin() + 1, nodes_.end(), distance, &PathNode::distance);
  if (node == nodes_.end() || !can_stop(group.members, distance)) return std::nullopt;
  std::string path;
  for (; node != nodes_.begin(); node = nodes_.begin() + node->parent_index)
    path += kDirectionLetters[node->last_direction];
  std::ranges::reverse(path);
  return path;
}

std::optional<ScalarGenerator::TracedMove> ScalarGenerator::find_move_to(
    const PieceAnchors& anchors, const Position& destination) {
  const auto is_occupied = [&](std::size_t piece_index, int distance) {
    return std::ranges::binary_search(
        get_class_anchors(rules_, std::span(destination), piece_index),
        anchors[piece_index] + distance);
  };
  // A move changes the sum of all anchors by its distance times its member count.
  const int total_distance = std::accumulate(destination.begin(), destination.end(), 0) -
                             std::accumulate(anchors.begin(), anchors.end(), 0);
  const auto get_rank = [&](const TracedMove& traced) {
    return std::tuple(traced.move.members.size(), traced.path.size(), std::string_view(traced.path),
                      anchors[traced.move.members.front()]);
  };
  std::vector<std::size_t> departed_pieces;
  for (std::size_t index = 0; index < anchors.size(); ++index) {
    if (!is_occupied(index, 0)) departed_pieces.push_back(index);
  }
  place_pieces(anchors);
  std::optional<TracedMove> best;
  for (const MoveGroup& group : group_finder_.find_groups(rules_, anchors, occupants_)) {
    const int distance = total_distance / static_cast<int>(group.members.size());
    const auto is_member = [&](std::size_t index) { return has_member(group.members, index); };
    const auto has_arrived = [&](std::size_t index) { return is_occupied(index, distance); };
    if (!std::ranges::all_of(departed_pieces, is_member) ||
        !std::ranges::all_of(group.members, has_arrived))
      continue;
    std::optional<std::string> path = find_path(group, distance);
    if (!path) continue;
    TracedMove traced{{group.members, distance}, std::move(*path)};
    if (!best || get_rank(traced) < get_rank(*best)) best = std::move(traced);
  }
  return best;
}

std::optional<std::string> ScalarGenerator::follow_path(PieceAnchors& anchors,
                                                        std::span<const PieceIndex> members,
                                                        std::string_view path) {
  if (!is_single_move(rules_.get_metric(), path)) {
    return fmt::format("the path is not one move in the {} metric",
                       get_metric_name(rules_.get_metric()));
  }
  place_pieces(anchors);
  const auto is_same_group = [&](const MoveGroup& group) {
    const std::size_t direction = kDirectionLetters.find(path.front());
    return direction != std::string_view::npos &&
           ((group.first_directions >> direction) & 1) != 0 &&
           group.members.front() == members.front() &&
           std::ranges::is_permutation(group.members, members);
  };
  if (members.size() > 1 &&
      std::ranges::none_of(group_finder_.find_groups(rules_, anchors, occupants_), is_same_group))
    return "the piece neither carries nor pushes the pieces of \"with\" along this path";
  int distance = 0;
  for (std::size_t index = 0; index < path.size(); ++index) {
    const std::size_t direction = kDirectionLetters.find(path[index]);
    if (direction == std::string_view::npos ||
        !can_step(members, distance, kStepDirections[direction]))
      return fmt::format("step {} is illegal", index + 1);
    distance += rules_.get_step_distance(kStepDirections[direction]);
  }
  if (!can_stop(members, distance)) return "a piece may not stop at the end of the path";
  for (const PieceIndex member : members) anchors[member] += distance;
  return std::nullopt;
}

}  // namespace neroli
