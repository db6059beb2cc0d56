#pragma once

#include <fmt/core.h>

#include <string_view>

namespace neroli {

// Prints the violated invariant to standard error and aborts the process.
[[noreturn]] void abort_on_failed_check(const char* file, int line, const char* condition,
                                        std::string_view message);

}  // namespace neroli

// Asserts an invariant in every build type. Never use it to validate external input.
#define CHECK(condition, ...)                                                                    \
  do {                                                                                           \
    if (!(condition)) [[unlikely]] {                                                             \
      ::neroli::abort_on_failed_check(__FILE__, __LINE__, #condition, fmt::format(__VA_ARGS__)); \
    }                                                                                            \
  } while (false)
