#pragma once

namespace neroli::cli {

// Where several apply to one command, the greatest is reported.
enum class ExitStatus {
  kSuccess = 0,
  kFailure = 1,  // A failed job or check.
  kBadInput = 2,
  kUnavailable = 3,
};

}  // namespace neroli::cli
