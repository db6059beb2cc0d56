#pragma once

#include <optional>

#include "cli/commands/commands.h"
#include "cli/options.h"

namespace neroli::cli {

struct Invocation {
  Command command = nullptr;
  Options options;
};

// Returns std::nullopt after it has printed the help or the version. Throws InputError.
std::optional<Invocation> parse_command_line(int argument_count, const char* const* arguments);

}  // namespace neroli::cli
