#define HWY_WANT_AVX3_DL

#include "search/matrices/matrix_kernel.h"

#include <hwy/cache_control.h>

#include <algorithm>
#include <array>
#include <utility>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "search/matrices/crossing_moves.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "search/matrices/simd_shuffle-inl.h"

HWY_BEFORE_NAMESPACE();
namespace neroli::HWY_NAMESPACE {
namespace {

constexpr std::size_t kPassRowCount = 128;
constexpr std::uint32_t kRegisterLayerCount = 3;
constexpr std::uint32_t kMaxPassLayerCount = 16;

// `rows` are pairs of a word offset from `source` and a target row. Returns those that have a bit
// of `mask`.
HWY_INLINE RecordWords select_rows(const std::uint32_t* source, RecordWords rows,
                                   const std::uint32_t* mask, std::uint32_t* output) {
  const ShuffleSource mask_words(mask);
  std::uint32_t* end = output;
  for (const std::uint32_t* row = rows.data(); row != rows.data() + rows.size(); row += 2) {
    const bool is_selected = ShuffleSource(source + row[0]).intersects(mask_words);
    hwy::CopyBytes<2 * sizeof(*row)>(row, end);
    end += 2 * static_cast<std::size_t>(is_selected);
  }
  return {output, end};
}

// Applies the first kLayerCount layers from `layer_words`, and `more_layers`.
template <std::uint32_t kLayerCount>
HWY_NOINLINE PanelOutput shuffle_rows(const ColumnShuffle& shuffle,
                                      const std::uint32_t* layer_words,
                                      std::span<const ShuffleLayer> more_layers,
                                      const std::uint32_t* source, RecordWords rows,
                                      std::uint32_t first_panel, PanelOutput output) {
  std::array<ShuffleLayer, kLayerCount> layers;
  for (std::size_t index = 0; index != kLayerCount; ++index)
    layers[index] = ShuffleLayer(layer_words + (index * kPartLaneCount));
  const std::uint32_t row_step = shuffle.target_panel_count * kHeaderUnit;
  const std::uint32_t target_offset = kPartLaneCount == kPanelWordCount ? 0 : shuffle.target_offset;
  for (auto row = rows.begin(); row != rows.end(); row += 2) {
    const ShuffleSource words(source + row[0]);
    Part part = layers[0].extract_fields(words);
    for (std::size_t index = 1; index < kLayerCount; ++index)
      part = hn::Or(part, layers[index].extract_fields(words));
    if constexpr (kLayerCount == kRegisterLayerCount) {
      for (const ShuffleLayer& layer : more_layers)
        part = hn::Or(part, layer.extract_fields(words));
    }
    write_header((first_panel * kHeaderUnit) + (row[1] * row_step),
                 write_words(part, output) << target_offset, output);
  }
  return output;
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
  std::uint32_t* get_source_rows() { return scratch_.crossing_rows.get_words(); }

  // Lists the source offset and the table value of each row's crossings, and returns their count.
  HWY_NOINLINE std::size_t list_row_crossings(RecordWords panel_indices) {
    const std::size_t capacity = (kPassRowCount + 1) * tables_.max_list_size;
    ListOutput crossings{scratch_.lists[0].reserve_words(capacity),
                         scratch_.lists[1].reserve_words(capacity)};
    const std::uint32_t* const table_words = tables_.words.data();
    const TableOffset lists = tables_.row_crossings[visit_.matrix / kOddRowsBit % 2];
    const PanelDivider divider(visit_.layout.panel_count);
    std::uint32_t last_row = last_row_;
    for (const std::uint32_t index : panel_indices) {
      const auto [row, panel] = divider.split_index(index);
      const std::size_t size =
          crossings.write_list(table_words, lists + row, (index - panel) * kPanelWordCount);
      crossings.size += size & -static_cast<std::size_t>(std::exchange(last_row, row) != row);
    }
    last_row_ = last_row;
    STAT(8, crossings.size);
    return crossings.size;
  }

  HWY_NOINLINE void distribute_rows(std::size_t count) {
    const std::uint32_t* const sources = scratch_.lists[0].get_words();
    const std::uint32_t* const crossings = scratch_.lists[1].get_words();
    std::uint32_t* const product_ends = product_ends_;
    std::uint32_t* const product_rows = product_rows_;
    for (std::size_t index = 0; index < count; ++index) {
      const std::uint32_t crossing = crossings[index];
      std::uint32_t* const row =
          product_rows + (std::size_t{2} * product_ends[crossing / kMaxPanelCount]++);
      row[0] = sources[index];
      row[1] = crossing % kMaxPanelCount;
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
    const std::uint32_t first_panel = shuffle.target_panels[visit_.matrix / kOddRowsBit % 2];
    STAT(12, 1);
    if (shuffle.has_mask) {
      STAT(15, rows.size() / 2);
      rows = select_rows(source, rows, words, selected_rows_);
      words += kShuffleShape.source_word_count;
    }
    STAT(9, rows.size() / 2);
    STAT(13, rows.size() / 2 * shuffle.layer_count);
    const std::uint32_t* const end = words + (std::size_t{shuffle.layer_count} * kPartLaneCount);
    while (words != end && !rows.empty()) {
      const std::size_t layer_count =
          std::min<std::size_t>((end - words) / kPartLaneCount, kMaxPassLayerCount);
      PanelOutput output = successors.begin_batch(rows.size() / 2);
      if (layer_count == 1) {
        output = shuffle_rows<1>(shuffle, words, {}, source, rows, first_panel, output);
      } else if (layer_count == 2) {
        output = shuffle_rows<2>(shuffle, words, {}, source, rows, first_panel, output);
      } else {
        for (std::size_t index = kRegisterLayerCount; index < layer_count; ++index) {
          more_layers_[index - kRegisterLayerCount] =
              ShuffleLayer(words + (index * kPartLaneCount));
        }
        output = shuffle_rows<kRegisterLayerCount>(
            shuffle, words, std::span(more_layers_).first(layer_count - kRegisterLayerCount),
            source, rows, first_panel, output);
      }
      successors.end_batch(shuffle.target_matrix ^ (visit_.matrix & kOddRowsBit), output);
      words += layer_count * kPartLaneCount;
    }
    return end;
  }

  const MatrixVisit& visit_;
  const BlockTables& tables_;
  MatrixScratch& scratch_;
  RecordWords product_offsets_;
  std::uint32_t* product_ends_;  // Of the rows that each product has in this visit.
  std::uint32_t* product_rows_;
  std::uint32_t* selected_rows_ =
      scratch_.record.reserve_words(std::size_t{2} * product_offsets_.back());
  std::uint32_t last_row_ = kMaxLineCount;
  std::array<ShuffleLayer, kMaxPassLayerCount - kRegisterLayerCount> more_layers_;
};

ShuffleShape get_target_shape() { return kShuffleShape; }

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
HWY_EXPORT(get_target_shape);

ShuffleShape get_shuffle_shape() { return HWY_DYNAMIC_DISPATCH(get_target_shape)(); }

void append_crossing_successors(const MatrixVisit& visit, MatrixScratch& scratch,
                                SuccessorBuffer& successors) {
  HWY_DYNAMIC_DISPATCH(move_across_cut)(visit, scratch, successors);
}

}  // namespace neroli
#endif
