// Included once per Highway target, after hwy/highway.h.
#if defined(NEROLI_SEARCH_SIMD_PRUNING_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef NEROLI_SEARCH_SIMD_PRUNING_INL_H
#undef NEROLI_SEARCH_SIMD_PRUNING_INL_H
#else
#define NEROLI_SEARCH_SIMD_PRUNING_INL_H
#endif

#include <algorithm>
#include <span>

#include "search/matrices/matrix_kernel.h"
#include "search/matrices/simd_panel-inl.h"

HWY_BEFORE_NAMESPACE();
namespace neroli::HWY_NAMESPACE {

// Returns the lanes of `window` whose lines have a bit in `line_bits`.
HWY_INLINE std::uint32_t select_window_lines(const LineWindow& window,
                                             const std::uint8_t* line_bits) {
  return load_unaligned<std::uint32_t>(line_bits + (window.first_line / 8)) >>
             (window.first_line % 8) &
         window.line_bits;
}

// Removes from a crossing the positions that have a parent in the same crossing, one direct inner
// move away. The two moves commute, so the target matrix finds those successors by its own inner
// move. Serves one side of one visit, whose products it must receive in ascending order.
class CrossingPruner {
 public:
  CrossingPruner(const MatrixVisit& visit, const ProductSet& set, Side side, MatrixScratch& scratch)
      : visit_(visit),
        side_(side),
        scratch_(scratch),
        first_index_(visit.layout.get_panel_index(side, 0)) {
    for (const std::uint32_t is_parent : {0, 1}) {
      const std::uint32_t parity =
          get_side_parity(visit.matrix, side) ^ (is_parent * visit.move_parity);
      windows_[is_parent] = visit.tables->get_array<LineWindow>(set.windows[parity]);
    }
  }

  [[nodiscard]] HWY_INLINE bool should_prune(const Product& product) const {
    return !visit_.owners.empty() &&
           visit_.owners[product.target_matrix / kMatricesPerBand] !=
               visit_.owners[visit_.matrix / kMatricesPerBand] &&
           !visit_.parents[side_].empty() && product.shuffle_count > 0 &&
           visit_.tables->has_neighbors(side_, get_side_parity(visit_.matrix, side_));
  }

  // Takes the lines of the next crossing of product `product_index` from the front of `lines`, and
  // returns those that keep a position. Their panels in `source_offsets` are then in get_panels().
  HWY_NOINLINE RecordWords prune_crossing(std::uint32_t product_index, RecordWords& lines,
                                          std::array<std::uint32_t, 2> source_offsets,
                                          const std::uint8_t* line_bits) {
    if (panels_ == nullptr) load_parents();
    while ((product_count_ += windows_[0]->starts_product) <= product_index) {
      for (const LineWindow*& windows : windows_)
        take_crossing(windows, [](const LineWindow& /*window*/) {});
    }
    std::size_t line_count = 0;
    take_crossing(windows_[0], [&](const LineWindow& window) HWY_ATTR {
      line_count += hwy::PopCount(select_window_lines(window, line_bits));
    });
    const Part stamp = broadcast_word(++last_stamp_);
    take_crossing(windows_[1], [&](const LineWindow& window) HWY_ATTR {
      std::uint32_t* const stamps = stamps_ + window.first_line;
      store_part(hn::Max(load_part(stamps), permute_selected<true>(stamp, window.line_bits)),
                 stamps);
    });
    const RecordWords crossing_lines =
        std::exchange(lines, lines.subspan(line_count)).first(line_count);
    return prune_lines(crossing_lines, last_stamp_, source_offsets[0] / kPanelWordCount,
                       source_offsets[1] / kPanelWordCount);
  }

  [[nodiscard]] const std::uint32_t* get_panels() const { return panels_; }

 private:
  // Without a loop, the parents cost no mispredicted branch. More of them seldom prune more.
  static constexpr std::uint32_t kParentCount = 6;

  // Visits the windows of the next crossing, and advances `windows` past them.
  static HWY_INLINE void take_crossing(const LineWindow*& windows, const auto& visit) {
    const LineWindow* window = windows;
    do {
      visit(*window++);
    } while (window->starts_crossing == 0);
    windows = window;
  }

  HWY_NOINLINE void load_parents() {
    auto& [panels, parents, parent_offsets, stamps, lines] = scratch_.pruning_lists;
    const std::size_t pitch = visit_.layout.pitches[side_];
    const std::size_t end_index = visit_.layout.get_end_index(side_);
    const PanelRecord& record = visit_.parents[side_][0];
    panels_ = panels.reserve_words(end_index * kPanelWordCount);
    parents_ = parents.reserve_words((record.headers.size() + 1) * kPanelWordCount);
    parent_offsets_ = parent_offsets.reserve_words(end_index);
    stamps_ = stamps.reserve_words(kHeaderUnit);
    lines_ = lines.reserve_words(pitch);
    std::fill(parent_offsets_ + first_index_, parent_offsets_ + end_index, 0);
    std::fill_n(stamps_, pitch, 0);
    const std::uint32_t* words = record.words.data();
    // The panel at offset 0 stays zero.
    std::uint32_t panel_offset = 0;
    for (const std::uint32_t header : RecordWords(record.headers)) {
      parent_offsets_[header / kHeaderUnit] = panel_offset += kPanelWordCount;
      visit_parts([&](std::uint32_t offset) HWY_ATTR {
        store_part(read_part(header, offset, words), parents_ + panel_offset + offset);
      });
    }
  }

  // The panels of line 0 have the indices from `first_index` to `last_index`.
  [[nodiscard]] HWY_INLINE RecordWords prune_lines(RecordWords lines, std::uint32_t stamp,
                                                   std::size_t first_index,
                                                   std::size_t last_index) const {
    const NeighborLists neighbors =
        visit_.tables->get_neighbors(side_, get_side_parity(visit_.matrix, side_));
    const std::uint32_t* const matrix = scratch_.panels.get_words();
    const std::size_t pitch = visit_.layout.pitches[side_];
    // The vector stores could alias the members.
    const auto [panels, parents, parent_offsets, stamps] =
        std::array{panels_, parents_, parent_offsets_, stamps_};
    std::uint32_t* end = lines_;
    for (const std::uint32_t picked : lines) {
      const std::size_t line = picked % kHeaderUnit;
      const std::uint16_t* const list = neighbors.get_list(line).data();
      const std::size_t direct_count = neighbors.count_direct_moves(line);
      std::array<std::uint32_t, kParentCount> parent_lines{};
      std::array<std::uint32_t, kParentCount> masks{};
      for (std::uint32_t rank = 0; rank < kParentCount; ++rank) {
        masks[rank] = -(static_cast<std::uint32_t>(rank < direct_count) &
                        static_cast<std::uint32_t>(stamps[list[rank]] == stamp));
        parent_lines[rank] = list[rank] & masks[rank];
      }
      Part kept_bits = broadcast_word(0);
      for (std::size_t index = first_index; index <= last_index; index += pitch) {
        for (std::size_t offset = 0; offset < kPanelWordCount; offset += kPartLaneCount) {
          const std::size_t word = ((index + line) * kPanelWordCount) + offset;
          Part part = load_part(matrix + word);
          for (std::size_t rank = 0; rank < kParentCount; ++rank) {
            part = hn::AndNot(load_part(parents + offset +
                                        (parent_offsets[index + parent_lines[rank]] & masks[rank])),
                              part);
          }
          store_part(part, panels + word);
          kept_bits = hn::Or(kept_bits, part);
        }
      }
      *end = picked;
      end += static_cast<std::size_t>(find_nonzero_lanes(kept_bits) != 0);
    }
    return {lines_, end};
  }

  const MatrixVisit& visit_;
  Side side_;
  MatrixScratch& scratch_;
  std::uint32_t first_index_;
  std::uint32_t product_count_ = 0;  // Of which a crossing has been read.
  std::uint32_t last_stamp_ = 0;     // Each pruned crossing has the next one.
  std::array<const LineWindow*, 2>
      windows_{};                    // The unread ones of this matrix, and of its parents'.
  std::uint32_t* panels_ = nullptr;  // In the layout of the matrix.
  std::uint32_t* parents_ = nullptr;
  std::uint32_t* parent_offsets_ = nullptr;  // By panel index.
  std::uint32_t* stamps_ = nullptr;  // By line of the parents: the stamp of its last crossing.
  std::uint32_t* lines_ = nullptr;
};

}  // namespace neroli::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
