#include "search/matrices/matrix_kernel.h"

#include <fmt/core.h>
#include <algorithm>
#include <cstring>
#include "base/errors.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "search/matrices/matrix_completion.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "search/matrices/simd_panel-inl.h"

HWY_BEFORE_NAMESPACE();
namespace neroli::HWY_NAMESPACE {
namespace {

constexpr std::size_t kAccumulatorWordCount = 2 * kPanelWordCount;
// The panels of one pass stay in the first-level cache.
constexpr std::size_t kPassPanelCount = 128;

// Calls visit(word_offset, part) for the parts of a record's panel, and advances `words` past it.
HWY_INLINE void decode_parts(std::uint32_t header, const std::uint32_t*& words, const auto& visit) {
  visit_parts([&](std::uint32_t offset) HWY_ATTR {
    const std::uint32_t lane_bits = header >> offset & ((1U << kPartLaneCount) - 1);
    visit(offset, permute_selected<true>(load_part(words), lane_bits));
    words += hwy::PopCount(lane_bits);
  });
}

// Each loop is over a flat list and has no data-dependent branch, so that cache misses overlap.
class MatrixCompletion {
 public:
  MatrixCompletion(const MatrixVisit& visit, MatrixScratch& scratch)
      : visit_(visit),
        scratch_(scratch),
        area_(visit.row_count * visit.layout.panel_count),
        accumulators_(scratch.accumulators.reserve_words(area_ * kAccumulatorWordCount)),
        touched_flags_(
            reinterpret_cast<std::uint8_t*>(scratch.touched_flags.reserve_words(area_ / 4))) {}

  CompletedMatrix run_passes() {
    for (const PanelRecord& record : visit_.known) decode_panels(record.headers, record.words);
    for (const PanelRecord& record : visit_.parents) move_rows(record);
    scratch_.seed_count = 0;
    if (!visit_.candidates.empty()) mark_known_positions();
    for (const RecordWords addresses : visit_.candidates) add_candidates(addresses);
    clear_known_positions();
    return encode_record(list_touched_panels());
  }

 private:
  // Appends panels to the known ones, and returns the end of their words.
  HWY_NOINLINE const std::uint32_t* decode_panels(RecordWords headers, const std::uint32_t* words) {
    const std::size_t first = known_count_;
    known_count_ += headers.size();
    std::uint32_t* panel =
        scratch_.panels.reserve_words(known_count_ * kPanelWordCount) + (first * kPanelWordCount);
    std::uint32_t* index = scratch_.panel_indices.reserve_words(known_count_) + first;
    for (const std::uint32_t header : headers) {
      decode_parts(header, words, [&](std::uint32_t offset, Part part) HWY_ATTR {
        store_part(part, panel + offset);
      });
      panel += kPanelWordCount;
      *index++ = header / kPanelBitCount;
    }
    return words;
  }

  void move_rows(const PanelRecord& record) {
    const std::uint32_t* words = record.words;
    for (RecordWords headers = record.headers; !headers.empty();) {
      const std::size_t first = known_count_;
      const std::size_t count = std::min(headers.size(), kPassPanelCount);
      words = decode_panels(headers.first(count), words);
      apply_row_moves(first, list_row_moves(headers.first(count)));
      // With parity, the parents are in another matrix.
      if (visit_.move_parity != 0) known_count_ = first;
      headers = headers.subspan(count);
    }
  }

  // Lists the source and the accumulator panel of each move, and returns their count.
  HWY_NOINLINE std::size_t list_row_moves(RecordWords headers) {
    const std::size_t capacity = kPassPanelCount * visit_.tables->max_list_size;
    std::uint32_t* const sources = scratch_.lists[0].reserve_words(capacity);
    std::uint32_t* const targets = scratch_.lists[1].reserve_words(capacity);
    const std::uint32_t* const table_words = visit_.tables->words.data();
    const TableOffset lists =
        visit_.tables->row_moves[(visit_.matrix / kOddRowsBit % 2) ^ visit_.move_parity];
    const PanelDivider divider(visit_.layout.panel_count);
    std::size_t count = 0;
    Part source = broadcast_word(0);
    for (const std::uint32_t header : headers) {
      const auto [row, panel] = divider.split_index(header / kPanelBitCount);
      const Part panel_offset = broadcast_word(2 * panel);
      count += visit_list(table_words, lists + row, [&](std::size_t offset, Part values) HWY_ATTR {
        store_part(source, sources + count + offset);
        store_part(hn::Add(values, panel_offset), targets + count + offset);
      });
      source = hn::Add(source, broadcast_word(kPanelWordCount));
    }
    return count;
  }

  HWY_NOINLINE void apply_row_moves(std::size_t first_panel, std::size_t count) {
    const std::uint32_t* const panels =
        scratch_.panels.get_words() + (first_panel * kPanelWordCount);
    const std::uint32_t* const sources = scratch_.lists[0].get_words();
    const std::uint32_t* const targets = scratch_.lists[1].get_words();
    std::uint32_t* const accumulators = accumulators_;
    std::uint8_t* const touched_flags = touched_flags_;
    for (std::size_t index = 0; index < count; ++index) {
      const std::size_t target = targets[index];
      const std::uint32_t* const panel = panels + sources[index];
      std::uint32_t* const sum = accumulators + (target * kPanelWordCount);
      visit_parts([&](std::uint32_t offset) HWY_ATTR {
        store_part(hn::Or(load_part(sum + offset), load_part(panel + offset)), sum + offset);
      });
      touched_flags[target / 2] = 0xFF;
    }
  }

  HWY_INLINE void visit_known_parts(const auto& visit) {
    const std::uint32_t* panel = scratch_.panels.get_words();
    std::uint32_t* const accumulators = accumulators_;
    for (const std::size_t index : RecordWords(scratch_.panel_indices.get_words(), known_count_)) {
      visit_parts([&](std::uint32_t offset) HWY_ATTR {
        visit(load_part(panel + offset), accumulators + (index * kAccumulatorWordCount) + offset);
      });
      panel += kPanelWordCount;
    }
  }

  // Keeps the known candidates out of the seeds.
  HWY_NOINLINE void mark_known_positions() {
    visit_known_parts([](Part known, std::uint32_t* sum) HWY_ATTR {
      store_part(hn::Or(known, load_part(sum + kPanelWordCount)), sum + kPanelWordCount);
    });
  }

  HWY_NOINLINE void clear_known_positions() {
    visit_known_parts([](Part known, std::uint32_t* sum) HWY_ATTR {
      store_part(hn::AndNot(known, load_part(sum)), sum);
      store_part(hn::AndNot(known, load_part(sum + kPanelWordCount)), sum + kPanelWordCount);
    });
  }

  HWY_NOINLINE void add_candidates(RecordWords addresses) {
    std::size_t count = scratch_.seed_count;
    std::uint32_t* const seeds = scratch_.seeds.reserve_words(count + addresses.size());
    std::uint32_t* const accumulators = accumulators_;
    std::uint8_t* const touched_flags = touched_flags_;
    const std::size_t area = area_;
    for (const std::uint32_t address : addresses) {
      const std::size_t panel = address / kPanelBitCount;
      if (panel >= area) [[unlikely]]
        throw CorruptDataError("a candidate is outside its matrix");
      std::uint32_t* const sum = accumulators + (panel * kPanelWordCount) + (address / 32);
      const std::uint32_t word = sum[0];
      const std::uint32_t is_new = ~(word | sum[kPanelWordCount]) >> (address % 32) & 1;
      sum[0] = word | (1U << (address % 32));
      touched_flags[panel] = 0xFF;
      seeds[count] = address;
      count += is_new;
    }
    scratch_.seed_count = count;
  }

  // Clears the flags.
  HWY_NOINLINE RecordWords list_touched_panels() {
    const hn::CappedTag<std::uint8_t, 32> flag_tag;
    constexpr std::uint32_t kFlagCount = hn::MaxLanes(flag_tag);
    std::uint32_t* const indices = scratch_.lists[0].reserve_words(area_);
    std::uint8_t* const touched_flags = touched_flags_;
    const Part lanes = hn::Iota(PartTag(), 0);
    std::size_t count = 0;
    for (std::uint32_t first = 0, area = area_; first < area; first += kFlagCount) {
      std::uint64_t bits = 0;
      hn::StoreMaskBits(flag_tag, hn::MaskFromVec(hn::LoadU(flag_tag, touched_flags + first)),
                        reinterpret_cast<std::uint8_t*>(&bits));
      if (bits == 0) continue;
      hn::StoreU(hn::Zero(flag_tag), flag_tag, touched_flags + first);
      for (std::uint32_t offset = 0; offset < kFlagCount; offset += kPartLaneCount) {
        const std::uint32_t lane_bits = bits >> offset & ((1U << kPartLaneCount) - 1);
        store_part(
            permute_selected<false>(hn::Add(lanes, broadcast_word(first + offset)), lane_bits),
            indices + count);
        count += hwy::PopCount(lane_bits);
      }
    }
    return {indices, count};
  }

  // Clears the accumulators, and keeps the positions that need crossing moves.
  HWY_NOINLINE CompletedMatrix encode_record(RecordWords touched_panels) {
    const std::size_t capacity =
        (touched_panels.size() * (kPanelWordCount + 1)) + kPanelRecordOverhead;
    std::uint32_t* const words = scratch_.record.reserve_words(capacity);
    std::uint32_t* const headers = scratch_.lists[1].reserve_words(touched_panels.size());
    std::uint32_t* const panels = scratch_.panels.reserve_words(capacity);
    std::uint32_t* const panel_indices =
        scratch_.panel_indices.reserve_words(touched_panels.size());
    std::uint32_t* const accumulators = accumulators_;
    std::size_t word_count = 0;
    std::size_t header_count = 0;
    std::size_t panel_count = 0;
    for (const std::size_t index : touched_panels) {
      std::uint32_t* const sum = accumulators + (index * kAccumulatorWordCount);
      std::uint32_t all_lane_bits = 0;
      std::uint32_t crossing_lane_bits = 0;
      visit_parts([&](std::uint32_t offset) HWY_ATTR {
        const Part first = load_part(sum + offset);
        const Part second = load_part(sum + kPanelWordCount + offset);
        store_part(broadcast_word(0), sum + offset);
        store_part(broadcast_word(0), sum + kPanelWordCount + offset);
        const std::uint32_t lane_bits = find_nonzero_lanes(hn::Or(first, second));
        store_part(permute_selected<false>(hn::Or(first, second), lane_bits), words + word_count);
        word_count += hwy::PopCount(lane_bits);
        all_lane_bits |= lane_bits << offset;
        store_part(hn::AndNot(second, first), panels + (panel_count * kPanelWordCount) + offset);
        crossing_lane_bits |= find_nonzero_lanes(hn::AndNot(second, first));
      });
      headers[header_count] = (index * kPanelBitCount) + all_lane_bits;
      header_count += all_lane_bits != 0 ? 1 : 0;
      panel_indices[panel_count] = index;
      panel_count += crossing_lane_bits != 0 ? 1 : 0;
    }
    scratch_.crossing_panel_count = panel_count;
    if (header_count == 0) return {};
    words[word_count] = 0;
    std::uint64_t position_count = 0;
    for (std::size_t index = 0; index < word_count; index += 2)
      position_count += hwy::PopCount(load_word_pair(words + index));
    STAT(0, position_count);
    STAT(1, header_count);
    STAT(2, touched_panels.size());
    STAT(3, panel_count);
    STAT(4, scratch_.seed_count);
    STAT(5, word_count);
    STAT(6, 1);
    return {finish_panel_record({words, capacity}, word_count, {headers, header_count}),
            position_count};
  }

  const MatrixVisit& visit_;
  MatrixScratch& scratch_;
  std::uint32_t area_;  // In panels.
  std::uint32_t* accumulators_;
  std::uint8_t* touched_flags_;
  std::size_t known_count_ = 0;  // Of scratch_.panels.
};

std::uint64_t count_goal_bits(const MatrixVisit& visit, const PanelRecord& record,
                              std::vector<std::uint32_t>* addresses) {
  const std::uint32_t* const table_words = visit.tables->words.data();
  const PanelDivider divider(visit.layout.panel_count);
  const std::uint32_t* words = record.words;
  std::uint64_t count = 0;
  for (const std::uint32_t header : record.headers) {
    const auto [row, panel] = divider.split_index(header / kPanelBitCount);
    std::array<std::uint32_t, kPanelWordCount> bits{};
    for (const BlockTables::GoalMasks& goal : visit.tables->goals) {
      if ((table_words[goal.rows[visit.matrix / kOddRowsBit % 2] + (row / 32)] >> (row % 32) & 1) ==
          0)
        continue;
      const std::uint32_t* const mask = table_words + goal.columns[visit.matrix % 2] +
                                        (visit.first_column / 32) +
                                        (std::size_t{panel} * kPanelWordCount);
      visit_parts([&](std::uint32_t offset) HWY_ATTR {
        store_part(hn::Or(load_part(&bits[offset]), load_part(mask + offset)), &bits[offset]);
      });
    }
    decode_parts(header, words, [&](std::uint32_t offset, Part part) HWY_ATTR {
      store_part(hn::And(load_part(&bits[offset]), part), &bits[offset]);
    });
    for (std::uint32_t index = 0; index < kPanelWordCount; index += 2) {
      std::uint64_t pair = load_word_pair(&bits[index]);
      count += hwy::PopCount(pair);
      for (; addresses != nullptr && pair != 0; pair &= pair - 1)
        addresses->push_back((header & -kPanelBitCount) + (32 * index) + std::countr_zero(pair));
    }
  }
  return count;
}

CompletedMatrix run_completion(const MatrixVisit& visit, MatrixScratch& scratch) {
  return MatrixCompletion(visit, scratch).run_passes();
}

}  // namespace
}  // namespace neroli::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace neroli {

HWY_EXPORT(run_completion);
HWY_EXPORT(count_goal_bits);

std::uint64_t count_goals(const MatrixVisit& visit, const PanelRecord& record,
                          std::vector<std::uint32_t>* addresses) {
  return HWY_DYNAMIC_DISPATCH(count_goal_bits)(visit, record, addresses);
}

CompletedMatrix complete_matrix(const MatrixVisit& visit, MatrixScratch& scratch) {
  return HWY_DYNAMIC_DISPATCH(run_completion)(visit, scratch);
}

}  // namespace neroli
#endif
