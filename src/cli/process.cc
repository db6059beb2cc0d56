#include "cli/process.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <boost/algorithm/string/replace.hpp>
#include <cerrno>
#include <csignal>
#include <cstdlib>
#include <system_error>

#include "base/errors.h"
#include "base/parallel.h"
#include "storage/posix_file_system.h"

namespace neroli::cli {

int check_system_call(int result, std::string_view operation) {
  if (result < 0) throw std::system_error(errno, std::generic_category(), std::string(operation));
  return result;
}

UniqueDescriptor open_descriptor(const std::filesystem::path& path, int flags) {
  return UniqueDescriptor(
      check_system_call(open(path.c_str(), flags | O_CLOEXEC, S_IRUSR | S_IWUSR), path.native()));
}

pid_t spawn_process(const ProcessOptions& options) {
  std::vector<char*> argument_pointers;
  argument_pointers.reserve(options.arguments.size() + 1);
  for (const std::string& argument : options.arguments) {
    argument_pointers.push_back(const_cast<char*>(argument.c_str()));
  }
  argument_pointers.push_back(nullptr);
  std::vector<char*> environment_pointers;
  if (!options.environment_entry.empty()) {
    environment_pointers.push_back(const_cast<char*>(options.environment_entry.c_str()));
  }
  for (char** entry = environ; *entry != nullptr; ++entry) environment_pointers.push_back(*entry);
  environment_pointers.push_back(nullptr);

  posix_spawn_file_actions_t actions;
  posix_spawnattr_t attributes;
  posix_spawn_file_actions_init(&actions);
  posix_spawnattr_init(&attributes);
  posix_spawn_file_actions_adddup2(&actions, options.input_descriptor, STDIN_FILENO);
  posix_spawn_file_actions_adddup2(&actions, options.output_descriptor, STDOUT_FILENO);
  posix_spawn_file_actions_adddup2(&actions, options.output_descriptor, STDERR_FILENO);
  int next_descriptor = STDERR_FILENO + 1;
  if (options.daemon_descriptor >= 0) {
    posix_spawn_file_actions_adddup2(&actions, options.daemon_descriptor, next_descriptor++);
    posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID);
  }
  posix_spawn_file_actions_addclosefrom_np(&actions, next_descriptor);

  pid_t process_id = 0;
  const int error = posix_spawnp(&process_id, argument_pointers.front(), &actions, &attributes,
                                 argument_pointers.data(), environment_pointers.data());
  posix_spawn_file_actions_destroy(&actions);
  posix_spawnattr_destroy(&attributes);
  if (error != 0) {
    throw std::system_error(error, std::generic_category(),
                            "cannot start " + options.arguments.front());
  }
  return process_id;
}

ProcessResult run_process(std::vector<std::string> arguments,
                          const std::filesystem::path& input_file) {
  const UniqueDescriptor input = open_descriptor(input_file, O_RDONLY);
  // A file, unlike a pipe, does not wait for descendants such as ssh's connection multiplexer.
  const UniqueDescriptor output(
      check_system_call(memfd_create("output", MFD_CLOEXEC), "memfd_create"));
  const pid_t process_id = spawn_process({.arguments = std::move(arguments),
                                          .input_descriptor = input.get(),
                                          .output_descriptor = output.get()});
  int wait_status = 0;
  check_system_call(waitpid(process_id, &wait_status, 0), "waitpid");
  std::string text(lseek(output.get(), 0, SEEK_END), '\0');
  check_system_call(static_cast<int>(pread(output.get(), text.data(), text.size(), 0)), "pread");
  return {.has_succeeded = wait_status == 0, .output = std::move(text)};
}

void terminate_on_signal(int signal_number) {
  constexpr int kSignalExitBase = 128;
  const auto exit_process = +[](int number) { _exit(kSignalExitBase + number); };
  std::ignore = std::signal(signal_number, getpid() == 1 ? exit_process : SIG_DFL);
}

std::string describe_wait_status(int wait_status) {
  return WIFSIGNALED(wait_status) ? fmt::format("signal {}", WTERMSIG(wait_status))
                                  : fmt::format("exit status {}", WEXITSTATUS(wait_status));
}

std::filesystem::path get_executable_path() {
  return std::filesystem::read_symlink("/proc/self/exe");
}

std::string quote_for_shell(std::string_view text) {
  std::string word = boost::replace_all_copy(std::string(text), "'", R"('\'')");
  boost::replace_all(word, "!", R"('\!')");  // csh expands it even between single quotes.
  return fmt::format("'{}'", word);
}

void run_indexed_tasks(std::size_t task_count, const std::function<void(std::size_t)>& task) {
  constexpr std::size_t kMaxWorkerCount = 64;
  std::atomic<std::size_t> next_index = 0;
  std::stop_source stop_source(std::nostopstate);  // A failed task does not cancel the others.
  run_in_parallel(std::min(task_count, kMaxWorkerCount), stop_source, [&] {
    for (std::size_t index = next_index++; index < task_count; index = next_index++) task(index);
  });
}

std::filesystem::path create_temporary_directory() {
  std::error_code error;
  const std::filesystem::path parent = std::filesystem::temp_directory_path(error);
  if (is_memory_backed(parent) && !is_memory_backed("/var/tmp")) {
    std::string disk_path = "/var/tmp/neroli-XXXXXX";
    if (mkdtemp(disk_path.data()) != nullptr) return disk_path;
  }
  std::string path = parent / "neroli-XXXXXX";
  if (!error && mkdtemp(path.data()) == nullptr) error.assign(errno, std::generic_category());
  if (error) throw InputError("cannot create a directory in TMPDIR: " + error.message());
  return path;
}

}  // namespace neroli::cli
