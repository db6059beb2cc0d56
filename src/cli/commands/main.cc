#include <fcntl.h>
#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <exception>
#include <string_view>

#include "base/allocation_meter.h"
#include "base/errors.h"
#include "cli/commands/command_line.h"
#include "cli/process.h"
#include "cli/terminal.h"
#include "node/process.h"

namespace neroli::cli {
namespace {

// SIGHUP would end a node or worker that has not installed its handler yet. glibc calls this
// with the arguments of main, before the static initializers, which take milliseconds.
[[gnu::constructor(101)]] void block_early_reload(int argument_count, char** arguments) {
  const std::string_view command = argument_count > 1 ? arguments[1] : "";
  if (command == "node" || command == "worker") set_reload_signal_blocked(true);
}

// Keeps sockets and files from taking the descriptor of a closed standard stream, which would then
// write into them. Reads and writes of an O_PATH descriptor fail as those of a closed one do.
void reserve_standard_descriptors() {
  for (const int descriptor : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (fcntl(descriptor, F_GETFD) < 0) check_system_call(open("/dev/null", O_PATH), "/dev/null");
  }
}

ExitStatus run_program(int argument_count, const char* const* arguments) {
  try {
    reserve_standard_descriptors();
    // Any other process keeps an inherited SIG_IGN.
    if (getpid() == 1) {
      for (const int signal_number : {SIGINT, SIGTERM}) terminate_on_signal(signal_number);
    }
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

// The forms for arrays and without exceptions call these. A sanitizer defines them itself.
#ifndef NEROLI_HAS_SANITIZER
void* operator new(std::size_t byte_count) { return neroli::allocate_heap_bytes(byte_count); }
void operator delete(void* allocation) noexcept { neroli::free_heap_bytes(allocation); }
void operator delete(void* allocation, std::size_t /*byte_count*/) noexcept {
  neroli::free_heap_bytes(allocation);
}
#endif

int main(int argument_count, char** arguments) {
  return static_cast<int>(neroli::cli::run_program(argument_count, arguments));
}
