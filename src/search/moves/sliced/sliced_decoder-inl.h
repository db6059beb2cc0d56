// Highway includes this file once per target.

#if defined(NEROLI_SEARCH_SLICED_DECODER_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef NEROLI_SEARCH_SLICED_DECODER_INL_H
#undef NEROLI_SEARCH_SLICED_DECODER_INL_H
#else
#define NEROLI_SEARCH_SLICED_DECODER_INL_H
#endif

#include <hwy/highway.h>

#include <algorithm>
#include <bit>
#include <span>
#include <vector>

#include "search/moves/board/board_layout.h"
#include "search/moves/key_batch.h"
#include "search/moves/simd_key_mask-inl.h"
#include "search/moves/sliced/append_buffer.h"

HWY_BEFORE_NAMESPACE();
namespace neroli::HWY_NAMESPACE {

// An anchor, and the keys of the batch in which a piece is on it. `keys` is not empty.
struct Placement {
  StoredMask keys;
  int anchor;
};

// Converts a batch of keys to the placements that occur in it, and one mask per cell.
class SlicedDecoder {
 public:
  explicit SlicedDecoder(const BoardLayout& layout)
      : layout_(layout),
        empty_cells_(2 * layout.cell_by_bit.size()),
        class_placements_(layout.classes.size()) {}

  void decode_keys(const KeyBatch& batch) {
    const std::size_t key_count = batch.get_key_count();
    for (std::size_t word = 0; word < kMaskWordCount; ++word) {
      const std::size_t bit_count = (key_count + kMaskWordCount - 1 - word) / kMaskWordCount;
      all_keys_.words[word] = bit_count == 0 ? 0 : ~KeyWord{0} >> (64 - bit_count);
    }
    fill_masks(std::span(empty_cells_).first(layout_.cell_by_bit.size()), load_mask(all_keys_));
    transposed_word_index_ = layout_.key_word_count;
    for (std::size_t index = 0; index < layout_.classes.size(); ++index) {
      const BoardClass& board_class = layout_.classes[index];
      ClassPlacements& output = class_placements_[index];
      output.count = 0;
      output.field_starts.assign(1, 0);
      for (const KeyField& field : board_class.rank_fields) {
        decode_rank_field(batch, board_class, field, output);
      }
      decode_bitmap_fields(batch, board_class, output);
      if (!board_class.empty_cell_fields.empty())
        decode_empty_cell_fields(batch, board_class, output);
      for (const Placement& placement : get_placements(index)) {
        toggle_piece(board_class, placement.anchor, load_mask(placement.keys));
      }
    }
  }

  [[nodiscard]] const StoredMask& get_all_keys() const { return all_keys_; }

  // Returns, by cell, the keys in which no piece covers it. As many cells follow that are never
  // empty.
  [[nodiscard]] const StoredMask* get_empty_cells() const { return empty_cells_.data(); }

  // Returns the placements of all pieces of the class. Without rank fields, they are ascending.
  [[nodiscard]] std::span<const Placement> get_placements(std::size_t class_index) const {
    const ClassPlacements& placements = class_placements_[class_index];
    return std::span(placements.storage).first(placements.count);
  }

  // Returns the placements of the piece of one rank field. Each key is in exactly one.
  [[nodiscard]] std::span<const Placement> get_placements(std::size_t class_index,
                                                          std::size_t field_index) const {
    const ClassPlacements& placements = class_placements_[class_index];
    return {placements.storage.data() + placements.field_starts[field_index],
            placements.storage.data() + placements.field_starts[field_index + 1]};
  }

  // Removes the piece on `anchor` from the empty cells of `keys`, or adds it.
  HWY_INLINE void toggle_piece(const BoardClass& board_class, int anchor, const KeyMask& keys) {
    StoredMask* cells = &empty_cells_[anchor];
    for (const int offset : board_class.shape.offsets) {
      store_mask(load_mask(cells[offset]) ^ keys, cells[offset]);
    }
  }

 private:
  struct ClassPlacements : AppendBuffer<Placement> {
    std::vector<std::size_t> field_starts;  // By rank field, then `count`.
  };

  // Writes a placement to `end`, and returns the new end unless `keys` is empty.
  static HWY_INLINE Placement* append_placement(Placement* end, int anchor, const KeyMask& keys) {
    store_mask(keys, end->keys);
    end->anchor = anchor;
    return end + (keys.is_empty() ? 0 : 1);
  }

  // Returns the keys in which the value of `field` has `bit`, and arbitrary ones beyond the batch.
  HWY_INLINE KeyMask find_keys_with_bit(const KeyBatch& batch, const KeyField& field, int bit) {
    if (transposed_word_index_ != field.word_index) transpose_word(batch, field.word_index);
    return load_mask(&bit_masks_[(field.shift + bit) * kMaskWordCount]);
  }

  HWY_NOINLINE void transpose_word(const KeyBatch& batch, std::size_t word_index) {
    transpose_column(batch.get_key_column(word_index), bit_masks_.data());
    transposed_word_index_ = word_index;
  }

  // Splits the batch by each bit of `field` that is not constant.
  void decode_rank_field(const KeyBatch& batch, const BoardClass& board_class,
                         const KeyField& field, ClassPlacements& output) {
    const KeyWord varying_bits = batch.get_varying_bits(field);
    Placement* const first = output.reserve_elements(
        std::min(std::size_t{1} << std::popcount(varying_bits), batch.get_key_count()) + 1);
    // Until the last loop, an anchor is a rank.
    Placement* end =
        append_placement(first, static_cast<int>(batch.read_first_value(field) & ~varying_bits),
                         load_mask(all_keys_));
    for (KeyWord bits = varying_bits; bits != 0;) {
      const int bit = std::bit_width(bits) - 1;
      bits ^= KeyWord{1} << bit;
      const KeyMask has_bit = find_keys_with_bit(batch, field, bit);
      for (Placement& placement : std::span(first, end)) {
        // The placement keeps the keys without the bit, unless there are none.
        const KeyMask keys = load_mask(placement.keys);
        const KeyMask low_keys = keys.remove_keys(has_bit);
        const KeyMask high_keys = keys & has_bit;
        const std::size_t low_count = low_keys.is_empty() ? 0 : 1;
        const std::size_t high_count = high_keys.is_empty() ? 0 : 1;
        end->anchor = placement.anchor | (1 << bit);
        store_mask(high_keys, end->keys);
        placement.anchor |= static_cast<int>(low_count ^ 1) << bit;
        store_mask(low_keys | (keys & broadcast_mask(low_count - 1)), placement.keys);
        end += low_count & high_count;
      }
    }
    for (Placement& placement : std::span(first, end)) {
      placement.anchor = board_class.anchor_bits[placement.anchor];
    }
    output.count += end - first;
    output.field_starts.push_back(output.count);
  }

  void decode_bitmap_fields(const KeyBatch& batch, const BoardClass& board_class,
                            ClassPlacements& output) {
    const KeyMask all_keys = load_mask(all_keys_);
    const int* anchor = board_class.anchor_bits.data();
    for (const BitmapField& bitmap : board_class.bitmap_fields) {
      const int width = std::countr_one(bitmap.field.value_mask);
      Placement* end = output.reserve_elements(width);
      for (int bit = 0; bit < width; ++bit) {
        end = append_placement(end, *anchor++,
                               find_keys_with_bit(batch, bitmap.field, bit) & all_keys);
      }
      output.count = end - output.storage.data();
    }
  }

  // The class covers each cell that is still empty and is not in the list.
  void decode_empty_cell_fields(const KeyBatch& batch, const BoardClass& board_class,
                                ClassPlacements& output) {
    listed_cells_.count = 0;
    listed_cells_.field_starts.clear();
    for (const KeyField& field : board_class.empty_cell_fields) {
      decode_rank_field(batch, board_class, field, listed_cells_);
    }
    const auto toggle_listed_cells = [&]() NEROLI_INLINE_LAMBDA {
      for (const Placement& cell : std::span(listed_cells_.storage).first(listed_cells_.count)) {
        toggle_piece(board_class, cell.anchor, load_mask(cell.keys));
      }
    };
    toggle_listed_cells();
    Placement* end = output.reserve_elements(board_class.anchor_bits.size());
    for (const int anchor : board_class.anchor_bits) {
      end = append_placement(end, anchor, load_mask(empty_cells_[anchor]));
    }
    output.count = end - output.storage.data();
    toggle_listed_cells();
  }

  StoredMask all_keys_{};
  // The transposition of the key word transposed_word_index_.
  alignas(64) std::array<KeyWord, kMaskKeyCount> bit_masks_{};
  std::size_t transposed_word_index_ = 0;
  const BoardLayout& layout_;
  std::vector<StoredMask> empty_cells_;
  std::vector<ClassPlacements> class_placements_;
  ClassPlacements listed_cells_;
};

}  // namespace neroli::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
