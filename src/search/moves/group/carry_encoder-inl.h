// Turns the masks of a group's starts and destinations into successor keys.
// Highway includes this file once per target.

#if defined(NEROLI_SEARCH_CARRY_ENCODER_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef NEROLI_SEARCH_CARRY_ENCODER_INL_H
#undef NEROLI_SEARCH_CARRY_ENCODER_INL_H
#else
#define NEROLI_SEARCH_CARRY_ENCODER_INL_H
#endif

#include <hwy/highway.h>

#include <algorithm>
#include <vector>

#include "search/moves/group/group_decoder-inl.h"

HWY_BEFORE_NAMESPACE();
namespace neroli::HWY_NAMESPACE {

class CarryEncoder {
 public:
  CarryEncoder(const BoardLayout& layout, const GroupTables& tables, const GroupPlan& plan,
               const GroupDecoder& decoder)
      : layout_(layout),
        tables_(tables),
        plan_(plan),
        decoder_(decoder),
        has_plain_keys_(
            layout.key_word_count == 1 &&
            std::ranges::none_of(tables.classes, &GroupTables::Class::has_sorted_list)) {
    // An empty result must be followed by padding too.
    successors_.reserve_words(0);
  }

  // `sink` must outlive the batch.
  void start_batch(std::size_t word_limit, const MoveGenerator::SuccessorSink& sink) {
    successors_.clear();
    word_limit_ = word_limit;
    sink_ = &sink;
  }

  [[nodiscard]] std::span<KeyWord> get_successors() const { return successors_.get_words(); }

  // Both arrays are by stop of the group's graph. A key is in at most one of `starts`. It gets a
  // successor for each other stop of `reached` that has it.
  HWY_NOINLINE void add_moves(const GroupPlan::Group& group, std::size_t class_index,
                              const StoredMask* starts, const StoredMask* reached) {
    const GroupGraph& graph = group.graph;
    const auto get_moves = [&](std::size_t stop) NEROLI_INLINE_LAMBDA {
      return load_mask(reached[stop]).remove_keys(load_mask(starts[stop]));
    };
    KeyMask moved = create_empty_mask();
    for (std::size_t stop = 0; stop < graph.stop_count; ++stop) moved = moved | get_moves(stop);
    if (moved.is_empty()) return;
    member_classes_.resize(std::max(member_classes_.size(), group.members.size()));
    for (std::size_t stop = 0; stop < graph.stop_count; ++stop) {
      const std::span indices = list_mask_keys(load_mask(starts[stop]) & moved, indices_);
      if (!indices.empty()) remove_group(group, class_index, graph.anchors[stop], indices);
    }
    for (std::size_t stop = 0; stop < graph.stop_count; ++stop) {
      const std::span indices = list_mask_keys(get_moves(stop), indices_);
      if (!indices.empty()) append_successors(group, class_index, graph.anchors[stop], indices);
    }
  }

 private:
  [[nodiscard]] const GroupTables::Anchor& get_anchor(std::size_t class_index, int anchor) const {
    return tables_.classes[class_index].anchors[anchor];
  }

  // Records the members of the group in the keys `indices`, whose carrier is on `anchor`.
  HWY_INLINE void remove_group(const GroupPlan::Group& group, std::size_t carrier_class,
                               CellIndex anchor, std::span<const KeyWord> indices) {
    const KeyWord* const keys = decoder_.get_batch().get_key_column(0);
    const KeyWord carrier_bits = get_anchor(carrier_class, anchor).key_bits;
    for (const std::size_t index : indices) {
      base_keys_[index] = keys[index] ^ carrier_bits;
      start_anchors_[index] = anchor;
    }
    for (std::size_t member = 1; member < group.members.size(); ++member) {
      const auto [first_class, offset] = group.members[member];
      const std::size_t rank = get_anchor(first_class, anchor + offset).rank;
      const std::span other_classes =
          std::span(plan_.kinds[group.member_kinds[member]].class_indices).subspan(1);
      for (const std::size_t index : indices) {
        std::size_t class_index = first_class;
        for (const std::size_t other_class : other_classes) {
          const bool is_there = decoder_.get_class_mask(other_class, rank).has_key(index);
          class_index += (other_class - first_class) * static_cast<std::size_t>(is_there);
        }
        member_classes_[member][index] = static_cast<std::uint16_t>(class_index);
        base_keys_[index] ^= get_anchor(class_index, anchor + offset).key_bits;
      }
    }
  }

  HWY_INLINE void append_successors(const GroupPlan::Group& group, std::size_t carrier_class,
                                    CellIndex anchor, std::span<const KeyWord> indices) {
    if (successors_.get_size() >= word_limit_) [[unlikely]] {
      (*sink_)(successors_.get_words());
      successors_.clear();
    }
    const std::size_t word_count = layout_.key_word_count;
    KeyWord* const keys = successors_.reserve_words(indices.size() * word_count);
    successors_.commit_words(indices.size() * word_count);
    if (!has_plain_keys_) {
      for (std::size_t row = 0; row < indices.size(); ++row)
        write_key(group, carrier_class, anchor, indices[row],
                  {keys + (row * word_count), word_count});
      return;
    }
    const KeyWord carrier_bits = get_anchor(carrier_class, anchor).key_bits;
    for (std::size_t row = 0; row < indices.size(); ++row)
      keys[row] = base_keys_[indices[row]] ^ carrier_bits;
    for (std::size_t member = 1; member < group.members.size(); ++member) {
      const int member_anchor = anchor + group.members[member].offset;
      for (std::size_t row = 0; row < indices.size(); ++row)
        keys[row] ^= get_anchor(member_classes_[member][indices[row]], member_anchor).key_bits;
    }
  }

  HWY_INLINE void write_key(const GroupPlan::Group& group, std::size_t carrier_class,
                            CellIndex anchor, std::size_t index, std::span<KeyWord> key) const {
    for (std::size_t word = 0; word < key.size(); ++word)
      key[word] = decoder_.get_batch().get_key_column(word)[index];
    for (std::size_t member = 0; member < group.members.size(); ++member) {
      const std::size_t class_index = member == 0 ? carrier_class : member_classes_[member][index];
      const int offset = group.members[member].offset;
      const GroupTables::Anchor& start = get_anchor(class_index, start_anchors_[index] + offset);
      const GroupTables::Anchor& end = get_anchor(class_index, anchor + offset);
      key[start.word_index] ^= start.key_bits;
      key[end.word_index] ^= end.key_bits;
      if (tables_.classes[class_index].has_sorted_list)
        replace_rank(layout_.classes[class_index].rank_fields, start.rank, end.rank, key);
    }
    if (key.size() > 1) layout_.prefix_hash.toggle_hash(key);
  }

  // Replaces one `old_rank` of the ascending list in `fields`. Ranks may repeat.
  static void replace_rank(std::span<const KeyField> fields, KeyWord old_rank, KeyWord new_rank,
                           std::span<KeyWord> key) {
    KeyWord lower_rank = 0;  // Of the list without old_rank: the element before `rank`.
    for (std::size_t index = 0; index < fields.size(); ++index) {
      const KeyField& field = fields[index];
      const KeyWord value = field.read_value(key);
      const KeyWord next_value =
          index + 1 < fields.size() ? fields[index + 1].read_value(key) : ~KeyWord{0};
      const KeyWord rank = value < old_rank ? value : next_value;
      key[field.word_index] ^= (value ^ std::max(lower_rank, std::min(new_rank, rank)))
                               << field.shift;
      lower_rank = rank;
    }
  }

  const BoardLayout& layout_;
  const GroupTables& tables_;
  const GroupPlan& plan_;
  const GroupDecoder& decoder_;
  bool has_plain_keys_;  // One word, without a sorted list.

  // By key of the batch, for the current group.
  std::array<KeyWord, kMaskKeyCount> base_keys_{};  // Without the group. Only for plain keys.
  std::array<CellIndex, kMaskKeyCount> start_anchors_{};
  std::vector<std::array<std::uint16_t, kMaskKeyCount>> member_classes_;  // By carried member.

  KeyIndexArray indices_{};
  KeyBuffer successors_;
  std::size_t word_limit_ = SIZE_MAX;
  const MoveGenerator::SuccessorSink* sink_ = nullptr;
};

}  // namespace neroli::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
