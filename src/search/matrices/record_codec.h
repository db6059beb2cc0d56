#pragma once

#include <cstdint>
#include <string_view>

#include "search/matrices/matrix_record.h"

namespace neroli {

// These convert between a PanelRecord and its payload in a run, which omits its zero bytes.
// docs/bit-matrices.md specifies the format, which does not depend on the processor.

// Returns the payload, which is in `buffer`. `matrix` can include kArrivalFlag.
// Precondition: `record` has a panel.
std::string_view pack_record(MatrixIndex matrix, const PanelRecord& record, WordArray& buffer);

// The same, for a record that is to be compressed: it has the gap form if that is smaller then.
// Its panels can be joined differently after unpack_record. Precondition: it has no zero word.
std::string_view pack_sent_record(MatrixIndex matrix, const PanelRecord& record, WordArray& buffer);

// Returns the index of the payload's matrix in its band. Throws CorruptDataError.
MatrixIndex read_index_in_band(std::string_view payload);

// Returns true if the payload's matrix has kArrivalFlag. Throws CorruptDataError.
bool has_arrival_flag(std::string_view payload);

// Returns a record in `buffer` that has one word for each bit of its headers. Is memory-safe for
// any payload. Throws CorruptDataError, also if a panel's index is outside `range`.
PanelRecord unpack_record(std::string_view payload, RecordBuffer& buffer, PanelRange range = {});

}  // namespace neroli
