#include "engine/protocol/run_checksum.h"

#include <fmt/core.h>

#include "base/errors.h"
#include "base/probe.h"

namespace neroli {

void verify_run_checksum(const char* subject, std::uint64_t step, std::uint64_t checksum,
                         std::uint64_t expected_checksum) {
  if (checksum == expected_checksum) return;
  record_probe("engine.digest_mismatch");
  throw CorruptDataError(fmt::format("step={}: {} have checksum={:x}, expected {:x}", step, subject,
                                     checksum, expected_checksum));
}

}  // namespace neroli
