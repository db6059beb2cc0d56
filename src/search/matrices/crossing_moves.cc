#define HWY_WANT_AVX3_DL

#include "search/matrices/matrix_kernel.h"

#include <algorithm>
#include <array>
#include <utility>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "search/matrices/crossing_moves.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "search/matrices/simd_bytes-inl.h"
#include "search/matrices/simd_shuffle-inl.h"

HWY_BEFORE_NAMESPACE();
namespace neroli::HWY_NAMESPACE {
namespace {

constexpr std::size_t kRegisterLayerCount = kPartLaneCount == kPanelWordCount ? 4 : 3;

// Advances `words` to the layers of the shuffle there.
HWY_INLINE const BitShuffle& take_shuffle(const std::uint32_t*& words) {
  return *reinterpret_cast<const BitShuffle*>(
      std::exchange(words, words + (sizeof(BitShuffle) / sizeof(*words))));
}

// Applies the first kLayerCount layers of `shuffle`, or all of them if that is kRegisterLayerCount.
// A picked line is its index, plus kHeaderUnit times its target. Advances `layer_words` past the
// layers.
template <std::size_t kLayerCount>
HWY_INLINE void shuffle_lines(const Product& product, const BitShuffle& shuffle,
                              const std::uint32_t*& layer_words, const std::uint32_t* panels,
                              RecordWords picked_lines, PanelOutput& output) {
  std::array<ShuffleLayer, kLayerCount> layers;
  for (std::size_t index = 0; index != kLayerCount; ++index)
    layers[index] = ShuffleLayer(layer_words);
  std::array<ShuffleLayer, kMaxLayerCount> more_layers;
  const std::size_t layer_count =
      kLayerCount == kRegisterLayerCount ? shuffle.layer_count : kLayerCount;
  for (std::size_t index = kLayerCount; index < layer_count; ++index)
    more_layers[index] = ShuffleLayer(layer_words);

  const std::uint32_t* const low_words = panels + shuffle.source_offsets[0];
  const std::uint32_t* const high_words = panels + shuffle.source_offsets[1];
  const std::uint32_t first_header =
      (product.first_target_index +
       (shuffle.target_word / kPanelWordCount * product.target_pitch)) *
      kHeaderUnit;
  const std::uint32_t first_word = shuffle.target_word & (kPanelWordCount - kPartLaneCount);
  const auto shuffle_line = [&](const std::uint32_t& picked) HWY_ATTR {
    const std::size_t line = load_half_word(&picked, 0);
    const ShuffleSource words(low_words + (line * kPanelWordCount),
                              high_words + (line * kPanelWordCount));
    Part part = layers[0].extract_fields(words);
    for (std::size_t index = 1; index < kLayerCount; ++index)
      part = hn::Or(part, layers[index].extract_fields(words));
    for (std::size_t index = kLayerCount; index < layer_count; ++index)
      part = hn::Or(part, more_layers[index].extract_fields(words));
    return part;
  };
  // The headers first get only their lane bits.
  PanelOutput end = output;
  // Writing each line one iteration late shortens the chains of dependent instructions.
  Part part = shuffle_line(picked_lines[0]);
  for (std::size_t index = 1; index < picked_lines.size(); ++index) {
    const Part next_part = shuffle_line(picked_lines[index]);
    end.header[index - 1] = write_words(part, end);
    part = next_part;
  }
  end.header[picked_lines.size() - 1] = write_words(part, end);
  output.header =
      remove_empty_headers(picked_lines.size(), end.header, [&](std::size_t index) HWY_ATTR {
        const Part targets = hn::And(load_part(&picked_lines[index]), broadcast_word(-kHeaderUnit));
        return hn::Add(hn::Add(targets, broadcast_word(first_header)),
                       hn::ShiftLeftSame(load_part(end.header + index), first_word));
      });
  output.word = end.word;
}

// Returns a bit per nonzero line of `side`.
const std::uint8_t* find_nonzero_lines(const MatrixLayout& layout, Side side,
                                       MatrixScratch& scratch) {
  const std::uint8_t* const panel_bits =
      get_bytes(scratch.panel_bits) + (layout.get_panel_index(side, 0) / 8);
  const std::size_t size = layout.pitches[side] / 8;
  if (layout.count_panels(side) == 1) return panel_bits;
  auto* const line_bits = reinterpret_cast<std::uint8_t*>(scratch.lists[2].reserve_words(size / 4));
  const hn::CappedTag<std::uint8_t, 64> tag;
  for (std::size_t offset = 0; offset < size; offset += hn::MaxLanes(tag)) {
    auto bits = hn::Zero(tag);
    for (std::size_t panel = 0; panel < layout.count_panels(side); ++panel)
      bits = hn::Or(bits, hn::LoadU(tag, panel_bits + (panel * size) + offset));
    hn::StoreU(bits, tag, line_bits + offset);
  }
  return line_bits;
}

// Returns the lanes of `window` whose lines have a bit in `line_bits`.
HWY_INLINE std::uint32_t select_window_lines(const LineWindow& window,
                                             const std::uint8_t* line_bits) {
  return load_unaligned<std::uint32_t>(line_bits + (window.first_line / 8)) >>
             (window.first_line % 8) &
         window.line_bits;
}

// A product with a nonzero line.
struct ActiveProduct {
  std::uint32_t index = 0;
  std::uint32_t line_end = 0;  // In scratch.lists[0].
};

// A window with a nonzero line.
struct ActiveWindow {
  std::uint32_t lane_bits;
  std::uint32_t product;
  const LineWindow* window;
};

// Fills scratch.lists[0] with the nonzero lines of each product. The result is in lists[1]. Whether
// a window has such a line is unpredictable, so a first loop selects them without a branch.
HWY_NOINLINE std::span<const ActiveProduct> pick_lines(const MatrixVisit& visit,
                                                       const ProductSet& set, Side side,
                                                       const std::uint8_t* line_bits,
                                                       MatrixScratch& scratch) {
  constexpr std::size_t kPassWindowCount = 256;
  const std::uint32_t parity = get_side_parity(visit.matrix, side);
  auto* const products = reinterpret_cast<ActiveProduct*>(
      scratch.lists[1].reserve_words(std::size_t{2} * set.product_count));
  std::size_t product_count = 0;
  std::uint32_t product = ~0U;
  std::uint32_t last_product = ~0U;
  const Part lanes = hn::Iota(PartTag(), 0);
  const Part target_lanes = hn::ShiftLeft<kPanelWordCount>(lanes);
  std::size_t count = 0;
  std::array<ActiveWindow, kPassWindowCount> active_windows;
  for (std::span windows(visit.tables->get_array<LineWindow>(set.windows[parity]),
                         set.window_counts[parity]);
       !windows.empty();) {
    const auto pass = windows.first(std::min(windows.size(), kPassWindowCount));
    windows = windows.subspan(pass.size());
    std::size_t active_count = 0;
    for (const LineWindow& window : pass) {
      __builtin_prefetch(&window + kPrefetchedWindowCount);
      product += window.starts_product;
      const std::uint32_t lane_bits = select_window_lines(window, line_bits);
      active_windows[active_count] = {lane_bits, product, &window};
      active_count += static_cast<std::size_t>(lane_bits != 0);
    }
    std::uint32_t* const picked_lines =
        scratch.lists[0].reserve_words(count + (active_count * kPartLaneCount));
    for (const ActiveWindow& active : std::span(active_windows).first(active_count)) {
      const LineWindow window = *active.window;
      const Part targets = permute_selected<true>(
          permute_selected<false>(target_lanes, window.target_bits), window.line_bits);
      const Part first_lines =
          broadcast_word(window.first_line + (window.first_target * kHeaderUnit));
      store_part(
          permute_selected<false>(hn::Add(hn::Add(lanes, first_lines), targets), active.lane_bits),
          picked_lines + count);
      count += hwy::PopCount(active.lane_bits);
      product_count += static_cast<std::size_t>(last_product != active.product);
      last_product = active.product;
      products[product_count - 1].index = last_product;
      products[product_count - 1].line_end = count;
    }
  }
  return {products, product_count};
}

HWY_INLINE void apply_shuffles(const Product& product, const std::uint32_t* words,
                               const std::uint32_t* panels, RecordWords lines,
                               PanelOutput& output) {
  for (std::uint32_t index = 0; index < product.shuffle_count; ++index) {
    const BitShuffle& shuffle = take_shuffle(words);
    for (std::size_t line = 2; line <= 3; ++line)
      __builtin_prefetch(words + (line * kPanelWordCount));
    if (shuffle.layer_count == 1) {
      shuffle_lines<1>(product, shuffle, words, panels, lines, output);
    } else if (shuffle.layer_count == 2) {
      shuffle_lines<2>(product, shuffle, words, panels, lines, output);
    } else if (shuffle.layer_count < kRegisterLayerCount) {
      shuffle_lines<kRegisterLayerCount - 1>(product, shuffle, words, panels, lines, output);
    } else {
      shuffle_lines<kRegisterLayerCount>(product, shuffle, words, panels, lines, output);
    }
  }
}

// `target_flag` is kArrivalFlag or 0.
HWY_NOINLINE HWY_FLATTEN void apply_products(const MatrixVisit& visit, const ProductSet& set,
                                             Side side, MatrixIndex target_flag,
                                             MatrixScratch& scratch, SuccessorBuffer& successors) {
  constexpr std::size_t kPrefetchDistance = 3;
  constexpr std::size_t kPrefetchedLineCount = 3;
  if (set.product_count == 0) return;
  const std::uint8_t* const line_bits = find_nonzero_lines(visit.layout, side, scratch);
  const std::span<const ActiveProduct> active_products =
      pick_lines(visit, set, side, line_bits, scratch);
  if (active_products.empty()) return;
  const std::span products(visit.tables->get_array<Product>(
                               set.products[get_side_parity(visit.matrix, get_other_side(side))]),
                           set.product_count);
  const std::uint32_t* const panels = scratch.panels.get_words();
  const std::uint32_t* const picked_lines = scratch.lists[0].get_words();
  const auto* const shuffles = visit.tables->get_array<std::uint32_t>(visit.tables->shuffles);
  std::size_t prefetched_count = 0;
  const auto prefetch_product = [&] {
    const Product& product =
        products[active_products[std::min(prefetched_count++, active_products.size() - 1)].index];
    for (std::size_t line = 0; line < kPrefetchedLineCount; ++line)
      __builtin_prefetch(shuffles + product.shuffles + (line * kPanelWordCount));
  };
  while (prefetched_count < kPrefetchDistance) prefetch_product();
  const MatrixIndex target_bits = (visit.matrix % kMatricesPerBand) + target_flag;
  RecordWords lines(picked_lines, picked_lines);
  for (const ActiveProduct& active : active_products) {
    prefetch_product();
    const Product& product = products[active.index];
    lines = {lines.data() + lines.size(), picked_lines + active.line_end};
    PanelOutput output = successors.begin_batch(lines.size() * product.shuffle_count);
    apply_shuffles(product, shuffles + product.shuffles, panels, lines, output);
    successors.end_batch(product.target_matrix ^ target_bits, output);
  }
}

void move_across_cut(const MatrixVisit& visit, const CompletedMatrix& completed,
                     MatrixScratch& scratch, SuccessorBuffer& successors) {
  apply_products(visit, visit.tables->other_products, visit.layout.stored_side, 0, scratch,
                 successors);
  prepare_product_sets(visit, completed, scratch);
  for (const Side side : {kSuffixSide, kPrefixSide}) {
    apply_products(visit, get_product_set(visit, side), side,
                   visit.has_exclusive_moves ? kArrivalFlag : 0, scratch, successors);
  }
}

VectorShape get_target_shape() { return kVectorShape; }

}  // namespace
}  // namespace neroli::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace neroli {

HWY_EXPORT(move_across_cut);
HWY_EXPORT(get_target_shape);

VectorShape get_vector_shape() { return HWY_DYNAMIC_DISPATCH(get_target_shape)(); }

void send_crossings(const MatrixVisit& visit, const CompletedMatrix& completed,
                    MatrixScratch& scratch, SuccessorBuffer& successors) {
  HWY_DYNAMIC_DISPATCH(move_across_cut)(visit, completed, scratch, successors);
}

}  // namespace neroli
#endif
