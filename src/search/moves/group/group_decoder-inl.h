// Turns a batch of keys into one mask per placement of a GroupPlan and per zone.
// Highway includes this file once per target.

#if defined(NEROLI_SEARCH_GROUP_DECODER_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef NEROLI_SEARCH_GROUP_DECODER_INL_H
#undef NEROLI_SEARCH_GROUP_DECODER_INL_H
#else
#define NEROLI_SEARCH_GROUP_DECODER_INL_H
#endif

#include <hwy/highway.h>

#include <algorithm>
#include <bit>
#include <vector>

#include "search/moves/group/group_plan.h"
#include "search/moves/key_batch.h"
#include "search/moves/simd_key_mask-inl.h"

HWY_BEFORE_NAMESPACE();
namespace neroli::HWY_NAMESPACE {

// Has the padding that list_mask_keys needs.
using KeyIndexArray = std::array<KeyWord, kMaskKeyCount + kWordLaneCount>;

// Returns the indices of the keys of `mask` in any order, as a part of `indices`. A vector of zeros
// follows them.
HWY_INLINE std::span<const KeyWord> list_mask_keys(KeyMask mask, KeyIndexArray& indices) {
  KeyWord* end = indices.data();
  const WordVector one = broadcast_word(1);
  while (!mask.is_empty()) {
    HWY_UNROLL(4)
    for (std::size_t index = 0; index < KeyMask::kVectorCount; ++index) {
      const WordVector bits = mask.vectors[index];
      const WordVector rows = count_bits(hn::AndNot(bits, bits - one));
      const WordVector keys = hn::ShiftLeft<std::countr_zero(kMaskWordCount)>(rows) +
                              hn::Iota(kWordTag, index * kWordLaneCount);
      end += store_compressed(keys, is_nonzero(bits), end);
      mask.vectors[index] = bits & (bits - one);
    }
  }
  store_words(broadcast_word(0), end);
  return {indices.data(), end};
}

class GroupDecoder {
 public:
  GroupDecoder(const BoardLayout& layout, const GroupTables& tables, const GroupPlan& plan)
      : layout_(layout),
        tables_(tables),
        plan_(plan),
        batch_(layout.key_word_count, layout.prefix_hash, kMaskKeyCount),
        bit_masks_(layout.key_word_count * kMaskKeyCount),
        class_masks_(plan.first_class_placements.back()),
        kind_masks_(plan.zones_by_placement.size()),
        zone_masks_(tables.zones.get_zone_count()),
        value_masks_(std::bit_ceil(tables.classes.front().anchors.size())) {}

  // Precondition: `keys` has at most kMaskKeyCount keys.
  HWY_NOINLINE void decode_keys(std::span<const KeyWord> keys) {
    load_columns(keys);
    for (std::vector<StoredMask>* masks : {&class_masks_, &kind_masks_, &zone_masks_})
      fill_masks(*masks, create_empty_mask());
    for (const GroupPlan::Kind& kind : plan_.kinds) {
      for (const std::size_t class_index : kind.class_indices) {
        const std::span masks = decode_class(class_index);
        for (std::size_t rank = 0; rank < masks.size(); ++rank)
          add_keys(load_mask(masks[rank]), kind_masks_[kind.first_placement + rank]);
      }
    }
    for (std::size_t placement = 0; placement < kind_masks_.size(); ++placement) {
      const KeyMask mask = load_mask(kind_masks_[placement]);
      if (mask.is_empty()) continue;
      for (const std::uint16_t zone : plan_.zones_by_placement[placement])
        add_keys(mask, zone_masks_[zone]);
    }
  }

  [[nodiscard]] KeyBatch& get_batch() { return batch_; }
  [[nodiscard]] const KeyBatch& get_batch() const { return batch_; }
  [[nodiscard]] const StoredMask& get_class_mask(std::size_t class_index, std::size_t rank) const {
    return class_masks_[plan_.first_class_placements[class_index] + rank];
  }
  [[nodiscard]] const StoredMask& get_kind_mask(std::size_t placement) const {
    return kind_masks_[placement];
  }
  // Returns, by zone, the keys in which a piece covers it.
  [[nodiscard]] std::span<const StoredMask> get_zone_masks() const { return zone_masks_; }

  HWY_NOINLINE std::span<const KeyWord> find_goal_keys() {
    KeyMask goals = create_empty_mask();
    for (const GroupPlan::Goal& goal : plan_.goals) {
      KeyMask matches = load_mask(all_keys_);
      for (const std::vector<std::uint16_t>& placements : goal.placements) {
        KeyMask placed = create_empty_mask();
        for (const std::uint16_t placement : placements)
          placed = placed | load_mask(class_masks_[placement]);
        matches = matches & placed;
      }
      for (const std::uint16_t zone : goal.empty_zones)
        matches = matches.remove_keys(load_mask(zone_masks_[zone]));
      goals = goals | matches;
    }
    for (const std::size_t index : list_mask_keys(goals, indices_)) batch_.add_goal(index);
    return batch_.get_expansion().goal_keys;
  }

 private:
  void load_columns(std::span<const KeyWord> keys) {
    batch_.load_keys(keys);
    const std::size_t key_count = batch_.get_key_count();
    for (std::size_t word = 0; word < layout_.key_word_count; ++word)
      transpose_column(batch_.get_key_column(word), &bit_masks_[word * kMaskKeyCount]);
    for (std::size_t word = 0; word < kMaskWordCount; ++word) {
      const std::size_t bit_count = (key_count + kMaskWordCount - 1 - word) / kMaskWordCount;
      all_keys_.words[word] = bit_count == 64 ? ~KeyWord{0} : (KeyWord{1} << bit_count) - 1;
    }
  }

  // Returns the class's masks.
  std::span<const StoredMask> decode_class(std::size_t class_index) {
    const BoardClass& board_class = layout_.classes[class_index];
    const std::span masks(&class_masks_[plan_.first_class_placements[class_index]],
                          tables_.classes[class_index].cell_by_rank.size());
    for (const KeyField& field : board_class.rank_fields) {
      // After each bit, element v has the keys whose field has v in the bits so far.
      value_masks_[0] = all_keys_;
      for (std::size_t count = 1; count < masks.size(); count *= 2) {
        const KeyMask has_bit = load_bit_mask(field, std::countr_zero(count));
        for (std::size_t value = 0; value < count; ++value) {
          const KeyMask keys = load_mask(value_masks_[value]);
          store_mask(keys.remove_keys(has_bit), value_masks_[value]);
          store_mask(keys & has_bit, value_masks_[count + value]);
        }
      }
      for (std::size_t rank = 0; rank < masks.size(); ++rank)
        add_keys(load_mask(value_masks_[rank]), masks[rank]);
    }
    std::size_t rank = 0;
    for (const BitmapField& bitmap : board_class.bitmap_fields) {
      for (int bit = 0; bitmap.field.value_mask >> bit != 0; ++bit)
        store_mask(load_bit_mask(bitmap.field, bit) & load_mask(all_keys_), masks[rank++]);
    }
    return masks;
  }

  [[nodiscard]] HWY_INLINE KeyMask load_bit_mask(const KeyField& field, int bit) const {
    return load_mask(&bit_masks_[((field.word_index * 64) + field.shift + bit) * kMaskWordCount]);
  }

  const BoardLayout& layout_;
  const GroupTables& tables_;
  const GroupPlan& plan_;

  StoredMask all_keys_{};
  KeyBatch batch_;
  std::vector<KeyWord> bit_masks_;  // One mask per bit of a key.
  std::vector<StoredMask> class_masks_;
  std::vector<StoredMask> kind_masks_;
  std::vector<StoredMask> zone_masks_;
  std::vector<StoredMask> value_masks_;
  KeyIndexArray indices_{};
};

}  // namespace neroli::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
