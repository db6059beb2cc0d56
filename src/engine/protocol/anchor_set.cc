#include "engine/protocol/anchor_set.h"

#include <fmt/core.h>

#include "base/errors.h"

namespace neroli {

AnchorSet::AnchorSet(const Puzzle& puzzle) {
  for (const PieceClass& piece_class : puzzle.classes) {
    first_ids_.insert(first_ids_.end(), piece_class.pieces.size(), has_id_.size());
    has_id_.resize(has_id_.size() + puzzle.terrain.size());
  }
}

void AnchorSet::add_position(const Position& position) {
  for (std::size_t index = 0; index < position.size(); ++index)
    has_id_[first_ids_[index] + position[index]] = true;
}

void AnchorSet::add_ids(std::span<const KeyWord> ids) {
  for (const KeyWord id : ids) {
    if (id >= has_id_.size())
      throw CorruptDataError(fmt::format("anchor id={} is not below {}", id, has_id_.size()));
    has_id_[id] = true;
  }
}

std::vector<KeyWord> AnchorSet::list_ids() const {
  std::vector<KeyWord> ids;
  for (std::size_t id = 0; id < has_id_.size(); ++id) {
    if (has_id_[id]) ids.push_back(id);
  }
  return ids;
}

std::uint64_t AnchorSet::count_displaced_pieces(const Position& position) const {
  std::uint64_t count = 0;
  for (std::size_t index = 0; index < position.size(); ++index)
    count += has_id_[first_ids_[index] + position[index]] ? 0 : 1;
  return count;
}

}  // namespace neroli
