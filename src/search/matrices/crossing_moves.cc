#include "search/matrices/matrix_kernel.h"

#include <hwy/cache_control.h>

#include <algorithm>
#include <array>
#include <utility>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "search/matrices/crossing_moves.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "search/matrices/simd_panel-inl.h"

HWY_BEFORE_NAMESPACE();
namespace neroli::HWY_NAMESPACE {
namespace {

constexpr std::size_t kPassRowCount = 128;
constexpr std::uint32_t kRegisterLayerCount = 3;
constexpr std::uint32_t kMaxPassLayerCount = 16;

// One layer of a ColumnShuffle, ready to be applied to many rows.
class ShuffleLayer {
 public:
  ShuffleLayer() = default;
#if HWY_TARGET <= HWY_AVX2
  // These instructions, unlike Highway's operations, define shifts by 32 and ignore an index's high
  // bits.
  HWY_INLINE explicit ShuffleLayer(const std::uint32_t* layer_words) {
    const Part codes = load_part(layer_words);
    const Part all_bits = broadcast_word(~0U);
    word_indices_ = hn::ShiftRight<5>(codes);
    right_shifts_ = hn::And(codes, broadcast_word(31));
    left_shifts_ = hn::Sub(broadcast_word(32), right_shifts_);
    mask_ = hn::And(Part{_mm256_sllv_epi32(
                        all_bits.raw, hn::And(hn::ShiftRight<16>(codes), broadcast_word(63)).raw)},
                    hn::Shr(all_bits, hn::ShiftRight<24>(codes)));
  }

  [[nodiscard]] HWY_INLINE Part extract_fields(const std::uint32_t* source,
                                               std::uint32_t /*offset*/) const {
    const Part low{_mm256_permutevar8x32_epi32(load_part(source).raw, word_indices_.raw)};
    const Part high{_mm256_permutevar8x32_epi32(load_part(source + 1).raw, word_indices_.raw)};
    return hn::And(
        hn::Or(hn::Shr(low, right_shifts_), Part{_mm256_sllv_epi32(high.raw, left_shifts_.raw)}),
        mask_);
  }

 private:
  Part word_indices_;
  Part right_shifts_;
  Part left_shifts_;
  Part mask_;
#else
  explicit ShuffleLayer(const std::uint32_t* layer_words) : codes_(layer_words) {}

  [[nodiscard]] Part extract_fields(const std::uint32_t* source, std::uint32_t offset) const {
    std::array<std::uint32_t, kPartLaneCount> fields{};
    for (std::uint32_t& field : fields) {
      const std::uint32_t code = codes_[offset++];
      field = (load_word_pair(source + (code >> 5 & 7)) >> (code & 31)) &
              (~std::uint64_t{0} << (code >> 16 & 63)) & (~0U >> (code >> 24));
    }
    return load_part(fields.data());
  }

 private:
  const std::uint32_t* codes_ = nullptr;
#endif
};

// Applies kLayerCount layers from `layer_words`, and `more_layers`. `rows` are pairs of a
// word offset from `source` and a target row.
template <std::uint32_t kLayerCount>
HWY_INLINE void shuffle_rows(const ColumnShuffle& shuffle, const std::uint32_t* layer_words,
                             std::span<const ShuffleLayer> more_layers, const std::uint32_t* source,
                             RecordWords rows, std::uint32_t first_address, PanelOutput& output) {
  std::array<ShuffleLayer, kLayerCount> layers;
  for (std::size_t index = 0; index != kLayerCount; ++index)
    layers[index] = ShuffleLayer(layer_words + (index * kPanelWordCount));
  for (auto row = rows.begin(); row != rows.end(); row += 2) {
    write_panel(first_address + (row[1] * shuffle.target_row_size), output,
                [&](std::uint32_t offset) HWY_ATTR {
                  Part part = layers[0].extract_fields(source + row[0], offset);
                  for (std::size_t index = 1; index < kLayerCount; ++index)
                    part = hn::Or(part, layers[index].extract_fields(source + row[0], offset));
                  for (const ShuffleLayer& layer : more_layers)
                    part = hn::Or(part, layer.extract_fields(source + row[0], offset));
                  return part;
                });
  }
}

class CrossingMover {
 public:
  CrossingMover(const MatrixVisit& visit, MatrixScratch& scratch)
      : visit_(visit),
        tables_(*visit.tables),
        scratch_(scratch),
        product_offsets_(&tables_.words[tables_.product_offsets], tables_.product_count + 1),
        product_ends_(scratch.lists[2].reserve_words(product_offsets_.size())),
        product_rows_(scratch.lists[3].reserve_words(std::size_t{2} * product_offsets_.back())) {
    std::ranges::copy(product_offsets_, product_ends_);
  }

  void move_positions(SuccessorBuffer& successors) {
    const RecordWords indices(scratch_.crossing_indices.get_words(), scratch_.crossing_count);
    for (std::size_t first = 0; first < indices.size(); first += kPassRowCount) {
      distribute_rows(list_row_crossings(
          indices.subspan(first, std::min(indices.size() - first, kPassRowCount))));
    }
    apply_products(successors);
    std::uint32_t* const panels = get_source_rows();
    for (const std::size_t index : indices) {
      visit_parts([&](std::uint32_t offset)
                      HWY_ATTR { take_part(panels + (index * kPanelWordCount) + offset); });
    }
  }

 private:
  std::uint32_t* get_source_rows() { return scratch_.crossing_rows.get_words() + kPanelWordCount; }

  // Lists the source offset and the table value of each row's crossings, and returns their count.
  HWY_NOINLINE std::size_t list_row_crossings(RecordWords panel_indices) {
    const std::size_t capacity = (kPassRowCount + 1) * tables_.max_list_size;
    std::uint32_t* const sources = scratch_.lists[0].reserve_words(capacity);
    std::uint32_t* const crossings = scratch_.lists[1].reserve_words(capacity);
    const std::uint32_t* const table_words = tables_.words.data();
    const TableOffset lists = tables_.row_crossings[visit_.matrix / kOddRowsBit % 2];
    const PanelDivider divider(visit_.layout.panel_count);
    std::uint32_t last_row = last_row_;
    std::size_t count = 0;
    for (const std::uint32_t index : panel_indices) {
      const auto [row, panel] = divider.split_index(index);
      const Part source = broadcast_word((index - panel) * kPanelWordCount);
      const std::size_t size =
          visit_list(table_words, lists + row, [&](std::size_t offset, Part values) HWY_ATTR {
            store_part(source, sources + count + offset);
            store_part(values, crossings + count + offset);
          });
      count += size & -static_cast<std::size_t>(std::exchange(last_row, row) != row);
    }
    last_row_ = last_row;
    STAT(8, count);
    return count;
  }

  HWY_NOINLINE void distribute_rows(std::size_t count) {
    const std::uint32_t* const sources = scratch_.lists[0].get_words();
    const std::uint32_t* const crossings = scratch_.lists[1].get_words();
    std::uint32_t* const product_ends = product_ends_;
    std::uint32_t* const product_rows = product_rows_;
    for (std::size_t index = 0; index < count; ++index) {
      const std::uint32_t crossing = crossings[index];
      std::uint32_t* const row =
          product_rows + (std::size_t{2} * product_ends[crossing >> kLineBitCount]++);
      row[0] = sources[index];
      row[1] = crossing % kMaxLineCount;
    }
  }

  HWY_NOINLINE void apply_products(SuccessorBuffer& successors) {
    const std::uint32_t* const table_words = tables_.words.data();
    const std::uint32_t* const lists =
        table_words + tables_.product_shuffles[visit_.matrix % 2] +
        (std::size_t{visit_.first_column >> visit_.layout.band_shift} * tables_.product_count);
    std::uint32_t* const products = scratch_.lists[0].reserve_words(tables_.product_count);
    std::size_t count = 0;
    for (std::uint32_t product = 0; product < tables_.product_count; ++product) {
      products[count] = product;
      count += static_cast<std::size_t>(product_ends_[product] != product_offsets_[product]);
    }
    for (const std::uint32_t product : RecordWords(products, count)) {
      hwy::Prefetch(table_words + lists[product]);
      hwy::Prefetch(table_words + lists[product] + 16);
    }
    for (const std::uint32_t product : RecordWords(products, count)) {
      const RecordWords rows(product_rows_ + (std::size_t{2} * product_offsets_[product]),
                             product_rows_ + (std::size_t{2} * product_ends_[product]));
      for (const std::uint32_t* words = table_words + lists[product];
           words != table_words + lists[product + 1];) {
        words = apply_shuffle(words, rows, successors);
      }
    }
  }

  // Returns the end of the shuffle's layers.
  HWY_INLINE const std::uint32_t* apply_shuffle(const std::uint32_t* words, RecordWords rows,
                                                SuccessorBuffer& successors) {
    ColumnShuffle shuffle;
    hwy::CopyBytes<sizeof(shuffle)>(words, &shuffle);
    words += kShuffleWordCount;
    const std::uint32_t* const source = get_source_rows() + shuffle.source_offset;
    const std::uint32_t first_address = shuffle.target_addresses[visit_.matrix / kOddRowsBit % 2];
    STAT(12, 1);
    STAT(9, rows.size() / 2);
    STAT(13, rows.size() / 2 * shuffle.layer_count);
    for (std::uint32_t remaining_count = shuffle.layer_count; remaining_count > 0;) {
      const std::uint32_t layer_count = std::min(remaining_count, kMaxPassLayerCount);
      PanelOutput output = successors.begin_batch(rows.size() / 2);
      if (layer_count == 1) {
        shuffle_rows<1>(shuffle, words, {}, source, rows, first_address, output);
      } else if (layer_count == 2) {
        shuffle_rows<2>(shuffle, words, {}, source, rows, first_address, output);
      } else {
        for (std::size_t index = kRegisterLayerCount; index < layer_count; ++index)
          more_layers_[index - kRegisterLayerCount] =
              ShuffleLayer(words + (index * kPanelWordCount));
        shuffle_rows<kRegisterLayerCount>(
            shuffle, words, std::span(more_layers_).first(layer_count - kRegisterLayerCount),
            source, rows, first_address, output);
      }
      successors.end_batch(shuffle.target_matrix ^ (visit_.matrix & kOddRowsBit), output);
      words += std::size_t{layer_count} * kPanelWordCount;
      remaining_count -= layer_count;
    }
    return words;
  }

  const MatrixVisit& visit_;
  const BlockTables& tables_;
  MatrixScratch& scratch_;
  RecordWords product_offsets_;
  std::uint32_t* product_ends_;  // Of the rows that each product has in this visit.
  std::uint32_t* product_rows_;
  std::uint32_t last_row_ = kMaxLineCount;
  std::array<ShuffleLayer, kMaxPassLayerCount - kRegisterLayerCount> more_layers_;
};

void move_across_cut(const MatrixVisit& visit, MatrixScratch& scratch,
                     SuccessorBuffer& successors) {
  CrossingMover(visit, scratch).move_positions(successors);
}

}  // namespace
}  // namespace neroli::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace neroli {

HWY_EXPORT(move_across_cut);

void append_crossing_successors(const MatrixVisit& visit, MatrixScratch& scratch,
                                SuccessorBuffer& successors) {
  HWY_DYNAMIC_DISPATCH(move_across_cut)(visit, scratch, successors);
}

}  // namespace neroli
#endif
