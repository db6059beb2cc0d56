#pragma once

#include <sys/types.h>

#include <filesystem>
#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "base/unique_descriptor.h"

namespace neroli::cli {

// Returns `result`, or throws std::system_error with errno and `operation` if it is negative.
int check_system_call(int result, std::string_view operation);

// Opens `path` with `flags`, O_CLOEXEC and mode 0600. Throws std::system_error.
UniqueDescriptor open_descriptor(const std::filesystem::path& path, int flags);

struct ProcessOptions {
  std::vector<std::string> arguments;  // The first is the program; a bare name is found on PATH.
  int input_descriptor = -1;
  int output_descriptor = -1;  // Standard output and standard error.
  // If not negative, the process starts a new session and inherits this descriptor as number 3.
  int daemon_descriptor = -1;
  std::string environment_entry{};  // A NAME=VALUE beside the inherited environment, or empty.
};

// Starts a process that inherits no other descriptor. Throws std::system_error.
pid_t spawn_process(const ProcessOptions& options);

struct ProcessResult {
  bool has_succeeded = false;
  std::string output;  // Standard output and standard error.
};

// Runs a program to its end. Thread-safe. Throws std::system_error if it cannot be started.
ProcessResult run_process(std::vector<std::string> arguments,
                          const std::filesystem::path& input_file = "/dev/null");

// Makes `signal_number` end this process. PID 1, for which the kernel ignores the default action,
// exits with 128 + `signal_number`. Async-signal-safe.
void terminate_on_signal(int signal_number);

// Describes a status from waitpid, such as "exit status 2".
std::string describe_wait_status(int wait_status);

std::filesystem::path get_executable_path();

// Returns `text` as one word of a POSIX shell or csh command.
std::string quote_for_shell(std::string_view text);

// Calls `task` with each index below `task_count`, on several threads, and rethrows one of its
// exceptions. For tasks that wait for other machines.
void run_indexed_tasks(std::size_t task_count, const std::function<void(std::size_t)>& task);

// Creates a private directory under TMPDIR, or under /var/tmp if only that is on a disk. The caller
// removes it.
std::filesystem::path create_temporary_directory();

}  // namespace neroli::cli
