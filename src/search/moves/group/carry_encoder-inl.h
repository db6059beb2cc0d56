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

#include "search/moves/group/successor_rows-inl.h"

HWY_BEFORE_NAMESPACE();
namespace neroli::HWY_NAMESPACE {

class CarryEncoder {
 public:
  CarryEncoder(const BoardLayout& layout, const GroupTables& tables, const GroupPlan& plan,
               GroupDecoder& decoder)
      : layout_(layout),
        tables_(tables),
        plan_(plan),
        decoder_(decoder),
        buffer_(layout.key_word_count, decoder.get_batch()),
        base_keys_(layout.key_word_count, kMaskKeyCount) {}

  SuccessorRowBuffer& get_buffer() { return buffer_; }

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
    member_columns_.resize(std::max(member_columns_.size(), group.members.size()));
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
  // By key of the batch.
  struct MemberColumns {
    std::array<std::uint16_t, kMaskKeyCount> class_indices{};  // Not for the carrier.
    std::array<std::uint16_t, kMaskKeyCount> start_ranks{};
  };

  [[nodiscard]] const GroupTables::Anchor& get_anchor(std::size_t class_index, int anchor) const {
    return tables_.classes[class_index].anchors[anchor];
  }

  // Returns the classes that the member can have.
  [[nodiscard]] std::span<const std::size_t> get_classes(const GroupPlan::Group& group,
                                                         std::size_t member,
                                                         const std::size_t& carrier_class) const {
    if (member == 0) return {&carrier_class, 1};
    return plan_.kinds[group.member_kinds[member]].class_indices;
  }

  // Records the members of the group in the keys `indices`, whose carrier is on `anchor`.
  HWY_INLINE void remove_group(const GroupPlan::Group& group, std::size_t carrier_class,
                               CellIndex anchor, std::span<const KeyWord> indices) {
    const ColumnView base_keys = base_keys_.get_view();
    for (std::size_t word = 0; word < layout_.key_word_count; ++word) {
      const KeyWord* const keys = decoder_.get_batch().get_key_column(word);
      for (const std::size_t index : indices) base_keys.get_column(word)[index] = keys[index];
    }
    for (std::size_t member = 0; member < group.members.size(); ++member) {
      const std::span classes = get_classes(group, member, carrier_class);
      const int member_anchor = anchor + group.members[member].offset;
      const GroupTables::Anchor first_start = get_anchor(classes.front(), member_anchor);
      MemberColumns& columns = member_columns_[member];
      if (classes.size() == 1) {
        const bool has_sorted_list = tables_.classes[classes.front()].has_sorted_list;
        KeyWord* const words = base_keys.get_column(first_start.word_index);
        for (const std::size_t index : indices) {
          if (has_sorted_list) {
            columns.start_ranks[index] = first_start.rank;
          } else {
            words[index] ^= first_start.key_bits;
          }
        }
        continue;
      }
      for (const std::size_t index : indices) {
        std::size_t class_index = 0;
        for (const std::size_t candidate : classes) {
          const bool is_there = decoder_.get_class_mask(candidate, first_start.rank).has_key(index);
          class_index += candidate * static_cast<std::size_t>(is_there);
        }
        columns.class_indices[index] = static_cast<std::uint16_t>(class_index);
        columns.start_ranks[index] = first_start.rank;
        const GroupTables::Anchor& start = get_anchor(class_index, member_anchor);
        base_keys.get_column(start.word_index)[index] ^= start.key_bits;
      }
    }
  }

  HWY_INLINE void append_successors(const GroupPlan::Group& group, std::size_t carrier_class,
                                    CellIndex anchor, std::span<const KeyWord> indices) {
    const SuccessorRows rows = buffer_.copy_keys(base_keys_.get_view(), indices);
    for (std::size_t member = 0; member < group.members.size(); ++member) {
      const std::span classes = get_classes(group, member, carrier_class);
      const int member_anchor = anchor + group.members[member].offset;
      const MemberColumns& columns = member_columns_[member];
      if (classes.size() == 1) {
        const GroupTables::Anchor end = get_anchor(classes.front(), member_anchor);
        KeyWord* const words = rows.columns.get_column(end.word_index);
        visit_vectors<1>(rows.count, [&](std::size_t row) NEROLI_INLINE_LAMBDA {
          store_words(load_words(words + row) ^ broadcast_word(end.key_bits), words + row);
        });
      } else {
        for (std::size_t row = 0; row < rows.count; ++row) {
          const GroupTables::Anchor& end =
              get_anchor(columns.class_indices[indices[row]], member_anchor);
          rows.columns.get_column(end.word_index)[row] ^= end.key_bits;
        }
      }
      for (const std::size_t class_index : classes) {
        if (!tables_.classes[class_index].has_sorted_list) continue;
        for (std::size_t row = 0; row < rows.count; ++row) {
          const bool is_member =
              classes.size() == 1 || columns.class_indices[indices[row]] == class_index;
          old_ranks_[row] = is_member ? columns.start_ranks[indices[row]] : SuccessorRows::kNoRank;
        }
        rows.replace_ranks(
            layout_.classes[class_index].rank_fields,
            [&](std::size_t row) NEROLI_INLINE_LAMBDA { return load_words(&old_ranks_[row]); },
            get_anchor(class_index, member_anchor).rank);
      }
    }
  }

  const BoardLayout& layout_;
  const GroupTables& tables_;
  const GroupPlan& plan_;
  const GroupDecoder& decoder_;
  SuccessorRowBuffer buffer_;

  // These two are for the current group.
  ColumnArray base_keys_;  // The keys without it, except in sorted lists.
  std::vector<MemberColumns> member_columns_;

  KeyIndexArray indices_{};
  std::array<KeyWord, kMaskKeyCount> old_ranks_{};
};

}  // namespace neroli::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
