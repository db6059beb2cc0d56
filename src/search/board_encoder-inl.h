// Highway includes this file once per target.

#if defined(NEROLI_SEARCH_BOARD_ENCODER_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef NEROLI_SEARCH_BOARD_ENCODER_INL_H
#undef NEROLI_SEARCH_BOARD_ENCODER_INL_H
#else
#define NEROLI_SEARCH_BOARD_ENCODER_INL_H
#endif

#include <hwy/highway.h>

#include <algorithm>
#include <span>
#include <type_traits>
#include <utility>
#include <vector>

#include "search/board_decoder-inl.h"
#include "search/board_layout.h"
#include "search/key_batch.h"

HWY_BEFORE_NAMESPACE();
namespace neroli::HWY_NAMESPACE {

// A move record. Bits 0-15: the parent's index in the batch. Bits 16-31: the rank of the piece's
// anchor before the move. Bits 32-47: its rank after the move.
inline constexpr int kSourceRankShift = 16;
inline constexpr int kDestinationRankShift = 32;
inline constexpr KeyWord kRankMask = 0xFFFF;

// Computes the successor keys for the move records of one class. A move changes the class's own
// fields and the bitmap fields of all later classes.
template <std::size_t kWordCount>
class MoveEncoder {
 public:
  MoveEncoder(const BoardLayout& layout, std::size_t class_index)
      : class_index_(class_index), board_class_(layout.classes[class_index]) {
    for (const KeyField& field : board_class_.rank_fields) add_changed_word(field);
    for (std::size_t index = class_index; index < layout.classes.size(); ++index) {
      for (const BitmapField& bitmap : layout.classes[index].bitmap_fields) {
        add_changed_word(bitmap.field);
        bitmaps_.push_back({index, &bitmap});
      }
    }
    if (bitmaps_.empty()) return;
    if (bitmaps_.front().class_index == class_index) anchor_boards_ = place_offsets({{0}});
    if (bitmaps_.back().class_index > class_index) {
      cover_boards_ = place_offsets(board_class_.shape_offsets);
    }
  }

  // Precondition: `records` is followed by padding rows.
  void append_successors(std::span<const KeyWord> records, const BoardDecoder<kWordCount>& decoder,
                         KeyBatch& batch) const {
    const ColumnView output = batch.reserve_successors(records.size());
    for (const std::size_t word : changed_word_indices_) {
      gather_parent_words(records.data(), records.size(), batch.get_key_column(word),
                          output.get_column(word));
    }
    for (const AffectedBitmap& bitmap : bitmaps_) {
      if (bitmap.class_index == class_index_) {
        update_bitmap<true>(records, bitmap, decoder, output);
      } else {
        update_bitmap<false>(records, bitmap, decoder, output);
      }
    }
    if (!board_class_.rank_fields.empty()) update_rank_fields(records, output);
    batch.commit_successors(records, changed_word_indices_);
  }

 private:
  struct AffectedBitmap {
    std::size_t class_index;
    const BitmapField* bitmap;
  };

  void add_changed_word(const KeyField& field) {
    if (std::ranges::count(changed_word_indices_, field.word_index) == 0) {
      changed_word_indices_.push_back(field.word_index);
    }
  }

  // Returns one board per anchor rank: the cells at `offsets` from that anchor.
  [[nodiscard]] std::vector<KeyWord> place_offsets(std::span<const int> offsets) const {
    std::vector<KeyWord> boards(board_class_.anchor_bits.size() * kWordCount);
    for (std::size_t rank = 0; rank < board_class_.anchor_bits.size(); ++rank) {
      for (const int offset : offsets) {
        const int bit = board_class_.anchor_bits[rank] + offset;
        boards[(rank * kWordCount) + (bit / 64)] |= KeyWord{1} << (bit % 64);
      }
    }
    return boards;
  }

  // The move changes the anchors of its own class, and the free cells of a later class.
  template <bool kIsOwnClass>
  HWY_NOINLINE void update_bitmap(std::span<const KeyWord> records, const AffectedBitmap& affected,
                                  const BoardDecoder<kWordCount>& decoder,
                                  ColumnView output) const {
    const ColumnView anchors = decoder.get_anchors(affected.class_index);
    const ColumnView free_cells = decoder.get_free_cells(affected.class_index);
    const KeyWord* boards = (kIsOwnClass ? anchor_boards_ : cover_boards_).data();
    const BitmapField bitmap = *affected.bitmap;
    const std::size_t first_word = kWordCount == 1 ? 0 : bitmap.first_board_word;
    const std::size_t last_word = kWordCount == 1 ? 0 : bitmap.last_board_word;
    const KeyWord kept_bits = ~bitmap.field.get_word_mask();
    KeyWord* keys = output.get_column(bitmap.field.word_index);
    const std::size_t row_count = records.size();
    HWY_UNROLL(2)
    for (std::size_t row = 0; row < row_count; ++row) {
      const KeyWord record = records[row];
      const std::size_t parent = record & kParentIndexMask;
      const KeyWord* source = boards + (((record >> kSourceRankShift) & kRankMask) * kWordCount);
      const KeyWord* destination = boards + ((record >> kDestinationRankShift) * kWordCount);
      KeyWord value = 0;
      for (std::size_t word = last_word + 1; word-- > first_word;) {
        const KeyWord change = source[word] ^ destination[word];
        const KeyWord mask = (free_cells.get_column(word)[parent] ^ (kIsOwnClass ? 0 : change)) &
                             bitmap.cells.words[word];
        value = (value << hwy::PopCount(mask)) |
                extract_bits(anchors.get_column(word)[parent] ^ (kIsOwnClass ? change : 0), mask);
      }
      keys[row] = (keys[row] & kept_bits) | (value << bitmap.field.shift);
    }
  }

  // Removes the source rank from the ascending fields and inserts the destination rank. With `rest`
  // as the list after the removal, new field i is the median of rest[i - 1], destination, rest[i].
  HWY_NOINLINE void update_rank_fields(std::span<const KeyWord> records, ColumnView output) const {
    // Ranks are small, so they are compared as signed 32-bit lanes, which every target supports.
    using RankTag = std::conditional_t<kWordLaneCount == 1, hn::RebindToSigned<WordTag>,
                                       hn::Repartition<std::int32_t, WordTag>>;
    const auto to_ranks = [](WordVector words) HWY_ATTR { return hn::BitCast(RankTag{}, words); };
    const std::span<const KeyField> fields = board_class_.rank_fields;
    const WordVector value_mask = broadcast_word(fields.front().value_mask);
    for (std::size_t row = 0; row < records.size(); row += kWordLaneCount) {
      const WordVector record = load_words(records.data() + row);
      const auto source = to_ranks(hn::ShiftRight<kSourceRankShift>(record) & value_mask);
      auto pending = to_ranks(hn::ShiftRight<kDestinationRankShift>(record) & value_mask);
      KeyWord* keys = output.get_column(fields.front().word_index) + row;
      WordVector key = load_words(keys);
      auto current = to_ranks(shift_right(key, fields.front().shift) & value_mask);
      const auto replace_field = [&](const KeyField& field, auto ranks) HWY_ATTR {
        key ^= shift_left(hn::BitCast(kWordTag, hn::Xor(current, ranks)), field.shift);
      };
      for (std::size_t index = 1; index < fields.size(); ++index) {
        KeyWord* next_keys = output.get_column(fields[index].word_index) + row;
        const WordVector next_key = next_keys == keys ? key : load_words(next_keys);
        const auto next = to_ranks(shift_right(next_key, fields[index].shift) & value_mask);
        const auto rest = hn::IfThenElse(hn::Lt(current, source), current, next);
        replace_field(fields[index - 1], hn::Min(pending, rest));
        pending = hn::Max(pending, rest);
        current = next;
        if (next_keys != keys) {
          store_words(key, std::exchange(keys, next_keys));
          key = next_key;
        }
      }
      replace_field(fields.back(), pending);
      store_words(key, keys);
    }
  }

  std::size_t class_index_;
  const BoardClass& board_class_;
  std::vector<std::size_t> changed_word_indices_;
  std::vector<AffectedBitmap> bitmaps_;
  std::vector<KeyWord> anchor_boards_;
  std::vector<KeyWord> cover_boards_;
};

}  // namespace neroli::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
