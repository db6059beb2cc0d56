#pragma once

#include <cstdint>
#include <vector>
#include "search/matrices/matrix_kernel.h"
#include "search/runs/record_run.h"

namespace neroli {

// Groups successors by matrix, with a counting sort. Only one thread may use it at a time.
class CandidateSorter {
 public:
  explicit CandidateSorter(std::size_t matrix_count)
      : offsets_(matrix_count), used_flags_((matrix_count + 63) / 64) {}

  // Writes one record per matrix, finishes the writer's runs and empties `successors`.
  void write_records(MatrixBitList& successors, RecordWriter& writer);

 private:
  std::vector<std::uint32_t> offsets_;     // By matrix. Zero between calls, like the flags.
  std::vector<std::uint64_t> used_flags_;  // A bit per matrix.
  WordArray sorted_addresses_;
};

}  // namespace neroli
