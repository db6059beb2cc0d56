// Turns a pushed group and a mask of keys into successor keys.
// Highway includes this file once per target.

#if defined(NEROLI_SEARCH_PUSH_ENCODER_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef NEROLI_SEARCH_PUSH_ENCODER_INL_H
#undef NEROLI_SEARCH_PUSH_ENCODER_INL_H
#else
#define NEROLI_SEARCH_PUSH_ENCODER_INL_H
#endif

#include <hwy/highway.h>

#include <span>

#include "search/moves/group/successor_rows-inl.h"

HWY_BEFORE_NAMESPACE();
namespace neroli::HWY_NAMESPACE {

class PushEncoder {
 public:
  PushEncoder(const BoardLayout& layout, const GroupTables& tables, const GroupPlan& plan,
              KeyBatch& batch)
      : layout_(layout),
        tables_(tables),
        plan_(plan),
        batch_(batch),
        buffer_(layout.key_word_count, batch) {}

  SuccessorRowBuffer& get_buffer() { return buffer_; }

  // Appends a successor of each of `keys`, in which the pieces on `placements` have moved by
  // `distance`. Returns their count. Precondition: no piece ends where a later one starts.
  HWY_NOINLINE std::size_t add_moves(std::span<const std::uint16_t> placements, int distance,
                                     const KeyMask& keys) {
    const SuccessorRows rows =
        buffer_.copy_keys(batch_.get_key_columns(), list_mask_keys(keys, indices_));
    for (const std::uint16_t placement : placements) {
      const auto [kind_index, anchor] = plan_.placements[placement];
      for (const std::size_t class_index : plan_.kinds[kind_index].class_indices) {
        const GroupTables::Class& table = tables_.classes[class_index];
        const std::span<const KeyField> fields = layout_.classes[class_index].rank_fields;
        const GroupTables::Anchor& start = table.anchors[anchor];
        const GroupTables::Anchor& end = table.anchors[anchor + distance];
        if (table.has_sorted_list) {
          replace_ranks(fields, start.rank, end.rank, rows);
        } else {
          toggle_bits(fields.empty() ? start.key_bits : fields.front().get_word_mask(), start, end,
                      rows);
        }
      }
    }
    return rows.count;
  }

 private:
  // Changes the rows whose bits `test_mask` are those of `start`.
  static HWY_INLINE void toggle_bits(KeyWord test_mask, GroupTables::Anchor start,
                                     GroupTables::Anchor end, SuccessorRows rows) {
    KeyWord* const start_column = rows.columns.get_column(start.word_index);
    KeyWord* const end_column = rows.columns.get_column(end.word_index);
    const WordVector start_bits = broadcast_word(start.key_bits);
    visit_vectors<1>(rows.count, [&](std::size_t row) NEROLI_INLINE_LAMBDA {
      const WordVector words = load_words(start_column + row);
      const RowMask is_member = hn::Eq(words & broadcast_word(test_mask), start_bits);
      const WordVector end_bits = hn::IfThenElseZero(is_member, broadcast_word(end.key_bits));
      const WordVector cleared = words ^ hn::IfThenElseZero(is_member, start_bits);
      if (start_column == end_column) return store_words(cleared ^ end_bits, start_column + row);
      store_words(cleared, start_column + row);
      store_words(load_words(end_column + row) ^ end_bits, end_column + row);
    });
  }

  // Changes the rows whose list in `fields` has `old_rank`.
  static HWY_INLINE void replace_ranks(std::span<const KeyField> fields, KeyWord old_rank,
                                       KeyWord new_rank, SuccessorRows rows) {
    const auto find_old_ranks = [&](std::size_t row) NEROLI_INLINE_LAMBDA {
      WordVector found = broadcast_word(SuccessorRows::kNoRank);
      for (const KeyField& field : fields) {
        const WordVector ranks = rows.read_field(field, row);
        found = hn::IfThenElse(hn::Eq(ranks, broadcast_word(old_rank)), ranks, found);
      }
      return found;
    };
    rows.replace_ranks(fields, find_old_ranks, new_rank);
  }

  const BoardLayout& layout_;
  const GroupTables& tables_;
  const GroupPlan& plan_;
  const KeyBatch& batch_;
  SuccessorRowBuffer buffer_;
  KeyIndexArray indices_{};
};

}  // namespace neroli::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
