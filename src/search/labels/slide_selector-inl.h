// Included once per Highway target, after hwy/highway.h.
#if defined(NEROLI_SEARCH_SLIDE_SELECTOR_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef NEROLI_SEARCH_SLIDE_SELECTOR_INL_H
#undef NEROLI_SEARCH_SLIDE_SELECTOR_INL_H
#else
#define NEROLI_SEARCH_SLIDE_SELECTOR_INL_H
#endif

#include <hwy/highway.h>

#include <array>
#include <bit>
#include <cstdint>
#include <vector>

#include "search/labels/group_bitmap-inl.h"
#include "search/labels/label_expander.h"

HWY_BEFORE_NAMESPACE();
namespace neroli::labels::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;

static_assert(kExpansionGroupSize == kGroupSize);

// One value per label of a group.
using GroupValues = std::array<std::uint32_t, kExpansionGroupSize>;

// A slide yields a candidate when it enters one of these columns. Element 0 applies while no car of
// a column has had to move, and element 1, a superset, afterwards.
using EndColumns = std::array<CellMask, 2>;

struct alignas(64) LabelGroup {
  LaneArray<GroupValues> placements;      // By row.
  LaneArray<GroupValues> occupancies;     // By row.
  LaneArray<GroupValues> enterable_rows;  // By column.
  LaneArray<GroupValues> conflict_rows;   // By column: Conflicts::rows of the last move.
  GroupValues car_ranks;                  // Of the last move.
  GroupValues sleep_sets;
  std::array<GroupValues, 2> same_car_columns;  // The EndColumns of the last move's car.
};

// Calls visit(bit index, label index) for each set bit of `values` below `bit_count`.
HWY_INLINE void visit_group_bits(const GroupValues& values, std::size_t bit_count,
                                 const auto& visit) {
  std::array<std::uint64_t, kMaxBoardSide / kGroupsPerWord> bitmap{};
  for (std::size_t first = 0; first < kExpansionGroupSize; first += kGroupLaneCount) {
    const GroupVector vector = hn::LoadU(GroupTag(), &values[first]);
    for (std::size_t bit = 0; bit < bit_count; ++bit) {
      set_group_bits(bitmap.data(), bit, first,
                     hn::TestBit(vector, hn::Set(GroupTag(), 1U << bit)));
    }
  }
  visit_bitmap({bitmap.data(), hwy::DivCeil(bit_count, kGroupsPerWord)}, visit);
}

// Applies the omission rules of LabelExpander. A slide is a movable car and a direction.
class SlideSelector {
 public:
  SlideSelector(const LabelLayout& layout, const RowMoves& row_moves) : layout_(layout) {
    for (std::uint32_t row = 0; row < layout.rows.size(); ++row) {
      const LaneCars& cars = layout.rows[row].get_cars();
      const auto step_count = static_cast<std::uint32_t>(2 * cars.size());
      for (std::uint32_t step = 0; step < step_count; ++step) {
        if (cars[step / 2].min_offset == cars[step / 2].max_offset) continue;
        slides_.push_back({{}, row, row_moves.first_steps[row] + step, step_count});
      }
    }
    selection_.resize(hwy::DivCeil(slides_.size(), kGroupsPerWord));
  }

  [[nodiscard]] std::size_t get_max_slide_count() const {
    return slides_.size() * kExpansionGroupSize;
  }

  // Calls visit(label index, first step, EndColumns) for each slide that can yield a candidate, and
  // reduces group.sleep_sets to what the candidates inherit.
  HWY_NOINLINE void select_slides(LabelGroup& group, std::size_t label_count, const auto& visit) {
    std::ranges::fill(selection_, 0);
    for (std::size_t first = 0; first < label_count; first += kGroupLaneCount) {
      select_vector_slides(group, first, std::min(label_count - first, kGroupLaneCount));
    }
    visit_bitmap(selection_, [&](std::size_t slide_index, std::size_t label) HWY_ATTR {
      const Slide& slide = slides_[slide_index];
      visit(label, slide.first_step + (group.placements[slide.row][label] * slide.step_stride),
            EndColumns{slide.end_columns[0][label], slide.end_columns[1][label]});
    });
  }

 private:
  struct alignas(64) Slide {
    std::array<GroupValues, 2> end_columns;
    std::uint32_t row;
    std::uint32_t first_step;   // From placement 0.
    std::uint32_t step_stride;  // Between consecutive placements.
  };

  // The state of the selection for one vector of labels, at one row.
  struct RowScan {
    GroupVector open_columns;
    GroupVector conflict_columns;
    GroupVector inherited_sleep_sets;
    std::size_t first_label;
    std::size_t slide_index;
  };

  HWY_INLINE static GroupVector broadcast_value(std::uint32_t value) {
    return hn::Set(GroupTag(), value);
  }

  // Returns the first of `columns` in the direction of the slide, and all columns beyond it.
  template <bool kIsAscending>
  HWY_INLINE static GroupVector fill_from_first(GroupVector columns) {
    if (kIsAscending) return hn::Or(columns, hn::Sub(broadcast_value(0), columns));
    columns = hn::Or(columns, hn::ShiftRight<1>(columns));
    columns = hn::Or(columns, hn::ShiftRight<2>(columns));
    columns = hn::Or(columns, hn::ShiftRight<4>(columns));
    columns = hn::Or(columns, hn::ShiftRight<8>(columns));
    return hn::Or(columns, hn::ShiftRight<16>(columns));
  }

  // Returns the columns whose element of `row_masks` contains `row`.
  [[nodiscard]] HWY_INLINE GroupVector collect_columns(const LaneArray<GroupValues>& row_masks,
                                                       std::size_t first_label,
                                                       std::size_t row) const {
    GroupVector columns = broadcast_value(0);
    for (std::size_t column = layout_.columns.size(); column-- > 0;) {
      const auto has_row = hn::TestBit(hn::Load(GroupTag(), &row_masks[column][first_label]),
                                       broadcast_value(1U << row));
      columns = hn::Sub(hn::Add(columns, columns), hn::VecFromMask(GroupTag(), has_row));
    }
    return columns;
  }

  HWY_INLINE void select_vector_slides(LabelGroup& group, std::size_t first_label,
                                       std::size_t label_count) {
    const GroupVector zero = broadcast_value(0);
    RowScan scan{zero, zero, zero, first_label, 0};
    for (std::size_t row = 0; row < layout_.rows.size(); ++row) {
      if (layout_.rows[row].get_placement_count() == 1) continue;
      GroupVector occupancy = hn::Load(GroupTag(), &group.occupancies[row][first_label]);
      scan.open_columns = hn::IfThenElseZero(
          hn::FirstN(GroupTag(), label_count),
          hn::AndNot(occupancy, collect_columns(group.enterable_rows, first_label, row)));
      scan.conflict_columns = collect_columns(group.conflict_rows, first_label, row);
      for (const Car& car : layout_.rows[row].get_cars()) {
        const GroupVector first_cell = hn::And(occupancy, hn::Sub(zero, occupancy));
        const GroupVector next_cell =
            hn::ShiftLeft<1>(hn::ShiftLeftSame(first_cell, car.length - 1));
        occupancy = hn::And(occupancy, hn::Sub(zero, next_cell));
        if (car.min_offset == car.max_offset) continue;
        select_slide<false>(group, car, hn::ShiftRight<1>(first_cell), scan);
        select_slide<true>(group, car, next_cell, scan);
      }
    }
    hn::Store(scan.inherited_sleep_sets, GroupTag(), &group.sleep_sets[first_label]);
  }

  template <bool kIsAscending>
  HWY_INLINE void select_slide(const LabelGroup& group, const Car& car, GroupVector adjacent_cell,
                               RowScan& scan) {
    const GroupTag tag;
    const std::size_t first = scan.first_label;
    const GroupVector zero = hn::Zero(tag);
    const GroupVector open_columns = hn::And(
        scan.open_columns, broadcast_value(make_cell_mask(
                               car.min_offset, car.max_offset - car.min_offset + car.length)));
    const GroupVector ahead =
        layout_.is_slide ? fill_from_first<kIsAscending>(adjacent_cell) : adjacent_cell;
    const GroupVector reachable =
        hn::AndNot(fill_from_first<kIsAscending>(hn::AndNot(open_columns, ahead)), ahead);
    const GroupVector conflicting =
        fill_from_first<kIsAscending>(hn::And(reachable, scan.conflict_columns));

    const auto car_rank = static_cast<std::uint32_t>((scan.slide_index / 2) + 1);
    const GroupVector last_ranks = hn::Load(tag, &group.car_ranks[first]);
    const GroupVector sleep_bits = hn::And(hn::Load(tag, &group.sleep_sets[first]),
                                           broadcast_value(get_sleep_bit(car_rank, kIsAscending)));
    const auto is_same_car = hn::Eq(last_ranks, broadcast_value(car_rank));
    const auto omits_nothing =
        hn::And(hn::Lt(last_ranks, broadcast_value(car_rank)), hn::Eq(sleep_bits, zero));
    const GroupVector stops = hn::And(
        reachable, broadcast_value(car.stop_offsets << (kIsAscending ? car.length - 1 : 0)));
    GroupVector ends = zero;
    for (std::size_t index = 0; index < 2; ++index) {
      const GroupVector kept = hn::IfThenElse(
          is_same_car, hn::Load(tag, &group.same_car_columns[index][first]), conflicting);
      ends = hn::IfThenElse(omits_nothing, stops, hn::And(stops, kept));
      hn::Store(ends, tag, &slides_[scan.slide_index].end_columns[index][first]);
    }
    const auto is_omitted = hn::Eq(ends, zero);
    scan.inherited_sleep_sets =
        hn::Or(scan.inherited_sleep_sets, hn::IfThenElseZero(is_omitted, sleep_bits));
    set_group_bits(selection_.data(), scan.slide_index++, first, hn::Not(is_omitted));
  }

  const LabelLayout& layout_;
  std::vector<Slide> slides_;  // By car rank and direction.
  std::vector<std::uint64_t> selection_;
};

}  // namespace neroli::labels::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
