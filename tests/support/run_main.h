#pragma once

#include <fmt/core.h>

#include <cstdio>
#include <exception>

namespace neroli {

// Returns the exit status of `program`, or 2 after printing an exception that it throws.
inline int run_main(int (*program)(int, char**), int argument_count, char** arguments) {
  try {
    return program(argument_count, arguments);
  } catch (const std::exception& error) {
    std::fputs(fmt::format("error: {}\n", error.what()).c_str(), stderr);
    return 2;
  }
}

}  // namespace neroli
