#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "puzzle/component_hash.h"
#include "search/matrices/matrix_record.h"

namespace neroli {

// Hashes the positions of records. A position's terms are those of its row plus those of its
// column, so each line of a record is decoded once. Not thread-safe.
class RecordHasher {
 public:
  // `plan` must outlive this object.
  explicit RecordHasher(const MatrixPlan& plan) : plan_(plan) {}

  // Precondition: `record` is the output of the kernel, and has the stored side.
  void hash_record(MatrixIndex matrix, const PanelRecord& record, ComponentHasher& hasher);

 private:
  const MatrixPlan& plan_;
  // By side, then by line. A line's terms are valid if it has a flag.
  std::array<std::vector<std::uint64_t>, 2> terms_;
  std::array<std::vector<std::uint8_t>, 2> flags_;
  std::vector<const std::uint64_t*> other_terms_;
  Word word_;
};

}  // namespace neroli
