#include <cstdio>
#include <exception>

#include "base/errors.h"
#include "cli/commands/command_line.h"
#include "cli/process.h"
#include "cli/terminal.h"
#include "node/process.h"

namespace neroli::cli {
namespace {

ExitStatus run_program(int argument_count, const char* const* arguments) {
  try {
    const std::optional<Invocation> invocation = parse_command_line(argument_count, arguments);
    if (!invocation) return ExitStatus::kSuccess;
    raise_descriptor_limit();  // A temporary cluster holds two listening sockets per node.
    const ExitStatus exit_status = invocation->command(invocation->options);
    check_system_call(std::fflush(stdout) == 0 && std::ferror(stdout) == 0 ? 0 : -1,
                      "cannot write to standard output");
    return exit_status;
  } catch (const InputError& error) {
    print_error(error.what());
    return ExitStatus::kBadInput;
  } catch (const client::UnavailableError& error) {
    print_error(error.what());
    return ExitStatus::kUnavailable;
  } catch (const std::exception& error) {
    print_error(error.what());
    return ExitStatus::kFailure;
  }
}

}  // namespace
}  // namespace neroli::cli

int main(int argument_count, char** arguments) {
  return static_cast<int>(neroli::cli::run_program(argument_count, arguments));
}
