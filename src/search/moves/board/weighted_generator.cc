#include "search/moves/board/weighted_generator.h"

#include <algorithm>

#include "search/keys/key_array.h"
#include "search/keys/key_buffer.h"
#include "search/moves/forwarding_generator.h"

namespace neroli {
namespace {

void toggle_hashes(const BoardLayout& layout, std::span<KeyWord> keys) {
  const std::size_t word_count = layout.key_word_count;
  for (std::size_t offset = 0; word_count > 1 && offset < keys.size(); offset += word_count) {
    layout.prefix_hash.toggle_hash(keys.subspan(offset, word_count));
  }
}

class WeightedGenerator final : public ForwardingGenerator {
 public:
  WeightedGenerator(const BoardLayout& layout, const WeightTable& table)
      : ForwardingGenerator(create_generator(layout)), layout_(layout), table_(table) {}

  Expansion expand_keys(std::span<const KeyWord> keys) override {
    goal_keys_.clear();
    implicit_counts_.clear();
    fields_.assign(keys.begin(), keys.end());
    toggle_hashes(layout_, fields_);
    for (const WeightTable::Entrance& entrance : table_.entrances) {
      const std::span<const KeyWord> selected = select_fields(entrance.value);
      if (selected.empty()) continue;
      implicit_counts_.resize(std::max(implicit_counts_.size(), entrance.anchor_counts.size()));
      for (std::size_t delay = 0; delay < entrance.anchor_counts.size(); ++delay) {
        implicit_counts_[delay] +=
            entrance.anchor_counts[delay] * (selected.size() / layout_.key_word_count);
      }
      for (const KeyWord value : entrance.goal_values) add_goals(selected, value ^ entrance.value);
    }
    const Expansion expansion = ForwardingGenerator::expand_keys(keys);
    goal_keys_.append_words(expansion.goal_keys);
    return {expansion.successors, goal_keys_.get_words(), implicit_counts_};
  }

 private:
  // Returns those of fields_ in which the piece's field has `value`.
  std::span<const KeyWord> select_fields(KeyWord value) {
    const KeyField field = table_.field;
    const std::span<const KeyWord> keys = fields_;
    KeyWord* const output = selected_fields_.reserve_words(keys.size());
    return specialize_word_count(layout_.key_word_count, [=](auto word_count) {
      std::size_t size = 0;
      for (std::size_t offset = 0; offset < keys.size(); offset += word_count) {
        std::copy_n(&keys[offset], std::size_t{word_count}, output + size);
        size +=
            static_cast<std::size_t>(field.read_value(keys.subspan(offset)) == value) * word_count;
      }
      return std::span<const KeyWord>(output, size);
    });
  }

  // Adds the goals among `selected` after toggling `change` in the piece's field.
  void add_goals(std::span<const KeyWord> selected, KeyWord change) {
    implicit_keys_.assign(selected.begin(), selected.end());
    const KeyWord word_change = change << table_.field.shift;
    for (std::size_t offset = table_.field.word_index, stride = layout_.key_word_count;
         offset < selected.size(); offset += stride) {
      implicit_keys_[offset] ^= word_change;
    }
    toggle_hashes(layout_, implicit_keys_);
    goal_keys_.append_words(find_goal_keys(implicit_keys_));
  }

  const BoardLayout& layout_;
  const WeightTable& table_;
  std::vector<KeyWord> fields_;  // The batch's keys without their prefix hashes.
  KeyBuffer selected_fields_;
  std::vector<KeyWord> implicit_keys_;
  KeyBuffer goal_keys_;
  std::vector<std::uint64_t> implicit_counts_;
};

}  // namespace

WeightTable apply_reduction(const Reduction& reduction, BoardLayout& layout) {
  const auto [class_index, field_index] = layout.find_piece(reduction.piece_index);
  BoardClass& board_class = layout.classes[class_index];
  WeightTable table{board_class.rank_fields[field_index], {}, {}};
  table.entrance_changes.resize(board_class.anchor_bits.size());
  for (const ImplicitAnchor& implicit : reduction.anchors) {
    const KeyWord value = board_class.encode_anchor(layout.bit_by_cell[implicit.entrance]);
    auto entrance = std::ranges::find(table.entrances, value, &WeightTable::Entrance::value);
    if (entrance == table.entrances.end())
      entrance = table.entrances.insert(entrance, {.value = value});
    std::vector<std::uint64_t>& counts = entrance->anchor_counts;
    counts.resize(std::max<std::size_t>(counts.size(), implicit.delay + 1));
    ++counts[implicit.delay];

    const int bit = layout.bit_by_cell[implicit.anchor];
    const KeyWord implicit_value = board_class.encode_anchor(bit);
    if (implicit.can_be_goal) entrance->goal_values.push_back(implicit_value);
    if (implicit.delay == 0) table.entrance_changes[implicit_value] = implicit_value ^ value;
    board_class.reachable_anchors.clear_bit(bit);
    for (StepAxis* axis : {&board_class.horizontal, &board_class.vertical}) {
      axis->edges.clear_bit(bit);
      if (bit >= axis->distance) axis->edges.clear_bit(bit - axis->distance);
    }
  }
  return table;
}

void replace_implicit_keys(const BoardLayout& layout, const WeightTable& table,
                           std::span<KeyWord> keys) {
  const KeyField field = table.field;
  toggle_hashes(layout, keys);
  for (std::span<KeyWord> key = keys; !key.empty(); key = key.subspan(layout.key_word_count)) {
    key[field.word_index] ^= table.entrance_changes[field.read_value(key)] << field.shift;
  }
  toggle_hashes(layout, keys);
}

std::unique_ptr<MoveGenerator> create_weighted_generator(const BoardLayout& layout,
                                                         const WeightTable& table) {
  return std::make_unique<WeightedGenerator>(layout, table);
}

}  // namespace neroli
