#include "puzzle/scalar_generator.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "puzzle/definition.h"

namespace neroli {
namespace {

constexpr std::uint8_t kNoOccupant = UINT8_MAX;
static_assert(kMaxPieceCount <= kNoOccupant);

}  // namespace

ScalarGenerator::ScalarGenerator(RuleTable rules)
    : rules_(std::move(rules)),
      occupants_(rules_.get_cell_count()),
      is_visited_(rules_.get_cell_count()) {}

void ScalarGenerator::place_pieces(const PieceAnchors& anchors) {
  std::ranges::fill(occupants_, kNoOccupant);
  for (std::size_t index = 0; index < anchors.size(); ++index) {
    for (const int offset : rules_.get_cell_offsets(rules_.get_piece_classes()[index]))
      occupants_[anchors[index] + offset] = static_cast<std::uint8_t>(index);
  }
}

std::optional<CellIndex> ScalarGenerator::take_step(std::size_t piece_index, CellIndex anchor,
                                                    Direction direction) const {
  const std::size_t class_index = rules_.get_piece_classes()[piece_index];
  const std::optional<CellIndex> next = rules_.take_step(class_index, anchor, direction);
  if (!next) return std::nullopt;
  for (const int offset : rules_.get_cell_offsets(class_index)) {
    const std::uint8_t occupant = occupants_[*next + offset];
    if (occupant != kNoOccupant && occupant != piece_index) return std::nullopt;
  }
  return next;
}

void ScalarGenerator::search_paths(std::size_t piece_index, CellIndex origin) {
  nodes_.assign(1, {.anchor = origin});
  is_visited_[origin] = true;
  for (std::size_t index = 0; index < nodes_.size(); ++index) {
    const PathNode node = nodes_[index];
    for (const Direction direction : kStepDirections) {
      if (((node.next_directions >> direction) & 1) == 0) continue;
      const std::optional<CellIndex> next = take_step(piece_index, node.anchor, direction);
      if (!next || is_visited_[*next]) continue;
      is_visited_[*next] = true;
      nodes_.push_back({*next, static_cast<std::uint16_t>(index), direction,
                        get_next_directions(rules_.get_metric(), direction)});
    }
  }
  for (const PathNode& node : nodes_) is_visited_[node.anchor] = false;
}

std::vector<PieceStep> ScalarGenerator::list_steps(const PieceAnchors& anchors) {
  place_pieces(anchors);
  std::vector<PieceStep> steps;
  for (std::size_t index = 0; index < anchors.size(); ++index) {
    for (const Direction direction : {kUp, kDown, kLeft, kRight}) {
      if (const std::optional<CellIndex> next = take_step(index, anchors[index], direction))
        steps.push_back({index, direction, *next});
    }
  }
  return steps;
}

std::vector<Position> ScalarGenerator::list_successors(const Position& position) {
  place_pieces(position);
  const std::vector<std::size_t>& classes = rules_.get_piece_classes();
  std::vector<Position> successors;
  for (std::size_t index = 0; index < position.size(); ++index) {
    search_paths(index, position[index]);
    const auto [first, last] = std::ranges::equal_range(classes, classes[index]);
    for (const PathNode& node : nodes_ | std::views::drop(1)) {
      if (!rules_.is_stop(classes[index], node.anchor)) continue;
      Position& successor = successors.emplace_back(position);
      successor[index] = node.anchor;
      std::sort(successor.begin() + (first - classes.begin()),
                successor.begin() + (last - classes.begin()));
    }
  }
  return successors;
}

std::optional<std::string> ScalarGenerator::find_path(const PieceAnchors& anchors,
                                                      std::size_t piece_index,
                                                      CellIndex destination) {
  place_pieces(anchors);
  search_paths(piece_index, anchors[piece_index]);
  auto node = std::ranges::find(nodes_.begin() + 1, nodes_.end(), destination, &PathNode::anchor);
  if (node == nodes_.end() || !rules_.is_stop(rules_.get_piece_classes()[piece_index], destination))
    return std::nullopt;
  std::string path;
  for (; node != nodes_.begin(); node = nodes_.begin() + node->parent_index)
    path += kDirectionLetters[node->last_direction];
  std::ranges::reverse(path);
  return path;
}

}  // namespace neroli
