#include "search/matrices/candidate_sorter.h"
#include <algorithm>
#include <utility>
#include "search/matrices/line_set.h"

namespace neroli {

void CandidateSorter::write_records(MatrixBitList& successors, RecordWriter& writer) {
  const RecordWords matrices(successors.matrices.get_words(), std::exchange(successors.size, 0));
  for (const MatrixIndex matrix : matrices) {
    if (offsets_[matrix]++ == 0) used_flags_[matrix / 64] |= std::uint64_t{1} << (matrix % 64);
  }
  std::uint32_t offset = 0;
  visit_bits(used_flags_,
             [&](MatrixIndex matrix) { offset += std::exchange(offsets_[matrix], offset); });

  std::uint32_t* const sorted = sorted_addresses_.reserve_words(matrices.size());
  const std::uint32_t* address = successors.addresses.get_words();
  for (const MatrixIndex matrix : matrices) sorted[offsets_[matrix]++] = *address++;

  offset = 0;
  visit_bits(used_flags_, [&](MatrixIndex matrix) {
    const std::uint32_t first = std::exchange(offset, std::exchange(offsets_[matrix], 0));
    STAT(11, 1);
    writer.append_record(matrix, get_record_payload({sorted + first, sorted + offset}));
  });
  std::ranges::fill(used_flags_, 0);
  writer.finish_runs();
}

}  // namespace neroli
