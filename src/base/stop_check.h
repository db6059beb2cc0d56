#pragma once

#include <stop_token>

#include "base/errors.h"

namespace neroli {

inline void throw_if_stopped(const std::stop_token& stop_token) {
  if (stop_token.stop_requested()) throw TaskStoppedError();
}

}  // namespace neroli
