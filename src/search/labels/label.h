#pragma once

#include <array>
#include <boost/container/vector.hpp>
#include <cstddef>
#include <cstdint>
#include <span>

namespace neroli::labels {

// Identifies a record. From the top: each row's placement, then each column's component index.
__extension__ using RecordKey = unsigned __int128;

// Identifies a column state within one ColumnAutomaton. State 0 has one placement, of cost 0.
using StateId = std::uint16_t;
inline constexpr std::size_t kStateIdCount = 65536;

// A label of any format, with its depth relative to that of a step.
struct LabelView {
  const StateId* states;
  int depth;
};
// The labels of one record.
using RecordLabels = std::span<const LabelView>;

// States that position x of the record `key` is reachable in
// depth + (the sum over the columns c of the cost of x's placement in states[c]) moves.
template <typename KeyType, std::size_t kColumnCount>
struct BasicLabel {
  using Key = KeyType;
  static constexpr std::size_t kMaxColumnCount = kColumnCount;

  std::array<StateId, kColumnCount> states;  // 0 beyond the last column.
  std::uint16_t depth;                       // Modulo 65,536.
  std::uint16_t max_cost;                    // The sum of the states' greatest costs.
  std::uint16_t last_move;                   // Indexes RowMoves::moves.
  std::uint32_t sleep_set;                   // Bits of get_sleep_bit.
  Key key;

  // Precondition: the label's depth is within 32,767 of `step_depth`.
  [[nodiscard]] int get_relative_depth(std::uint64_t step_depth) const {
    return static_cast<std::int16_t>(depth - step_depth);
  }
  [[nodiscard]] LabelView get_view(std::uint64_t step_depth) const {
    return {states.data(), get_relative_depth(step_depth)};
  }
};

using NarrowLabel = BasicLabel<std::uint64_t, 11>;
using MediumLabel = BasicLabel<RecordKey, 19>;
using WideLabel = BasicLabel<RecordKey, 35>;
// No format has padding, because payloads contain the bytes of labels.
static_assert(sizeof(NarrowLabel) == 40 && sizeof(MediumLabel) == 64 && sizeof(WideLabel) == 96);

// A vector that can grow without initializing its elements.
template <typename Element>
using Buffer = boost::container::vector<Element>;

template <typename Element>
void resize_buffer(Buffer<Element>& buffer, std::size_t size) {
  buffer.resize(size, boost::container::default_init);
}

template <typename Element>
std::span<const Element> get_span(const Buffer<Element>& buffer) {
  return {buffer.data(), buffer.size()};
}

// Only the high bits of the result are well mixed.
inline std::uint64_t hash_key(std::uint64_t key) { return key * 0x9E3779B97F4A7C15; }
inline std::uint64_t hash_key(RecordKey key) {
  return hash_key(static_cast<std::uint64_t>(key)) +
         (static_cast<std::uint64_t>(key >> 64) * 0xB7E151628AED2A6B);
}

}  // namespace neroli::labels
