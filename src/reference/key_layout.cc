#include "reference/key_layout.h"

#include <bit>

#include "reference/move_generator.h"

namespace neroli::reference {

KeyLayout::KeyLayout(const Puzzle& puzzle) {
  const MoveGenerator generator(puzzle);
  Field field;
  field.shift = 64;
  for (std::size_t class_index = 0; class_index < puzzle.classes.size(); ++class_index) {
    field.anchors = generator.list_reachable_anchors(class_index);
    field.values.assign(puzzle.terrain.size(), 0);
    for (std::size_t value = 0; value < field.anchors.size(); ++value) {
      field.values[field.anchors[value]] = static_cast<std::uint16_t>(value);
    }
    const auto bit_count = static_cast<int>(std::bit_width((field.anchors.size() - 1) | 1U));
    field.mask = (std::uint64_t{1} << bit_count) - 1;
    for (std::size_t index = 0; index < puzzle.classes[class_index].pieces.size(); ++index) {
      if (field.shift < bit_count) {
        ++field.word_index;
        field.shift = 64;
      }
      field.shift -= bit_count;
      fields_.push_back(field);
    }
  }
}

void KeyLayout::pack_position(const Position& position, std::span<std::uint64_t> words) const {
  for (std::size_t index = 0; index < position.size(); ++index) {
    const Field& field = fields_[index];
    words[field.word_index] |= std::uint64_t{field.values[position[index]]} << field.shift;
  }
}

void KeyLayout::unpack_position(std::span<const std::uint64_t> words, Position& position) const {
  position.resize(fields_.size());
  for (std::size_t index = 0; index < fields_.size(); ++index) {
    const Field& field = fields_[index];
    position[index] = field.anchors[(words[field.word_index] >> field.shift) & field.mask];
  }
}

}  // namespace neroli::reference
