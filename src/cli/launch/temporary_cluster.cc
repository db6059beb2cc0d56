#include "cli/launch/temporary_cluster.h"

#include <fmt/core.h>
#include <spdlog/spdlog.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <climits>
#include <csignal>
#include <cstdio>
#include <map>
#include <vector>

#include "base/errors.h"
#include "cli/exit_status.h"
#include "cli/launch/loopback_ports.h"
#include "cli/process.h"
#include "cli/terminal.h"
#include "node/cluster_directory.h"
#include "node/node_server.h"
#include "storage/file_descriptor.h"

namespace neroli::cli {
namespace {

constexpr char kPathPrefix = '\0';

volatile std::sig_atomic_t supervisor_process_id = 0;

// Listeners 2i and 2i + 1 are the peer and HTTP ports of node i.
struct ClusterPlan {
  std::vector<NodeConfig> nodes;
  std::filesystem::path directory;
  ClusterConfig config;
  NodeResources resources;
  std::vector<LoopbackListener> listeners;
};

sigset_t get_handled_signals() {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal_number : {SIGINT, SIGTERM, SIGCHLD}) sigaddset(&signals, signal_number);
  return signals;
}

void mask_handled_signals(int operation) {
  const sigset_t signals = get_handled_signals();
  sigprocmask(operation, &signals, nullptr);
}

// Runs `body` in a child process that receives `death_signal` when this process ends.
template <typename Body>
pid_t fork_child(int death_signal, Body body) {
  const pid_t parent_id = getpid();
  const pid_t child_id = check_system_call(fork(), "fork");
  if (child_id != 0) return child_id;
  prctl(PR_SET_PDEATHSIG, death_signal);
  if (getppid() != parent_id) kill(getpid(), death_signal);
  try {
    body();
  } catch (const std::exception& error) {
    print_error(error.what());
    _exit(EXIT_FAILURE);
  }
  _exit(EXIT_SUCCESS);
}

void run_temporary_node(ClusterPlan& plan, NodeId node_id) {
  NodeOptions options = create_node_options(
      plan.config, node_id, plan.directory / fmt::format("node-{}", node_id), plan.resources);
  options.is_temporary = true;
  options.peer_listener_descriptor = plan.listeners[2 * node_id].socket.release();
  options.http_listener_descriptor = plan.listeners[2 * node_id + 1].socket.release();
  plan.listeners.clear();
  mask_handled_signals(SIG_UNBLOCK);
  spdlog::set_level(spdlog::level::err);
  NodeServer(std::move(options)).run_in_foreground();
}

// Returns on SIGINT or SIGTERM, or once the nodes that remain are not a majority.
void monitor_nodes(std::map<pid_t, NodeId>& running_nodes) {
  const std::size_t node_count = running_nodes.size();
  const sigset_t signals = get_handled_signals();
  int signal_number = 0;
  while (2 * running_nodes.size() > node_count && sigwait(&signals, &signal_number) == 0 &&
         signal_number == SIGCHLD) {
    int wait_status = 0;
    for (pid_t process_id = 0; (process_id = waitpid(-1, &wait_status, WNOHANG)) > 0;) {
      print_warning(fmt::format("node {} ended with {}", running_nodes.at(process_id),
                                describe_wait_status(wait_status)));
      running_nodes.erase(process_id);
    }
  }
}

// Only the supervisor creates the directory, so that no signal to the command can leave it behind.
// Writes its path, or else the error, to `report`, as one message. Returns true for a path.
bool create_cluster_files(ClusterPlan& plan, UniqueDescriptor report) {
  std::string message;
  bool has_succeeded = false;
  try {
    plan.directory = create_temporary_directory();
    plan.config = initialize_cluster_directory(plan.directory, plan.nodes);
    resolve_node_options(create_node_options(plan.config, 0, plan.directory, plan.resources));
    message = kPathPrefix + plan.directory.string();
    has_succeeded = true;
  } catch (const std::exception& error) {
    message = error.what();
  }
  return write(report.get(), message.data(), message.size()) > 0 && has_succeeded;
}

// Precondition: the handled signals are blocked.
void supervise_nodes(ClusterPlan& plan, UniqueDescriptor report) {
  // A signal to the command's process group must not end the supervisor before its cleanup.
  setpgid(0, 0);
  for (const int signal_number : {SIGPIPE, SIGHUP, SIGTTOU}) std::signal(signal_number, SIG_IGN);
  dup2(STDERR_FILENO, STDOUT_FILENO);
  disable_durability();  // No node of this cluster starts twice.
  if (!create_cluster_files(plan, std::move(report))) {
    std::filesystem::remove_all(plan.directory);
    return;
  }
  std::map<pid_t, NodeId> running_nodes;
  try {
    for (const NodeConfig& node : plan.config.nodes) {
      running_nodes.emplace(fork_child(SIGKILL, [&] { run_temporary_node(plan, node.id); }),
                            node.id);
    }
    plan.listeners.clear();
    monitor_nodes(running_nodes);
  } catch (const std::system_error& error) {
    print_error(error.what());
  }
  for (const auto& [process_id, node_id] : running_nodes) kill(process_id, SIGKILL);
  for (const auto& [process_id, node_id] : running_nodes) waitpid(process_id, nullptr, 0);
  std::filesystem::remove_all(plan.directory);
}

// Async-signal-safe. Returns with the handled signals blocked and their handlers removed.
void stop_supervisor() {
  mask_handled_signals(SIG_BLOCK);
  for (const int signal_number : {SIGINT, SIGTERM}) terminate_on_signal(signal_number);
  std::signal(SIGCHLD, SIG_DFL);
  kill(supervisor_process_id, SIGTERM);
  waitpid(supervisor_process_id, nullptr, 0);
}

// Async-signal-safe. The process can have other children, which it has inherited through exec.
bool has_supervisor_ended() {
  const int saved_errno = errno;
  siginfo_t child{};
  waitid(P_PID, supervisor_process_id, &child, WEXITED | WNOHANG | WNOWAIT);
  errno = saved_errno;
  return child.si_pid != 0;
}

void handle_signal(int signal_number) {
  if (signal_number == SIGCHLD && !has_supervisor_ended()) return;
  stop_supervisor();
  if (signal_number != SIGCHLD) {
    std::raise(signal_number);  // Delivered when this handler returns.
    return;
  }
  constexpr std::string_view kMessage = "error: the temporary cluster has stopped\n";
  [[maybe_unused]] const ssize_t size = write(STDERR_FILENO, kMessage.data(), kMessage.size());
  _exit(static_cast<int>(ExitStatus::kUnavailable));
}

void install_signal_handlers() {
  struct sigaction action{};
  action.sa_handler = handle_signal;
  action.sa_mask = get_handled_signals();
  action.sa_flags = SA_NOCLDSTOP | SA_RESTART;
  for (const int signal_number : {SIGINT, SIGTERM, SIGCHLD}) {
    sigaction(signal_number, &action, nullptr);
  }
}

}  // namespace

TemporaryCluster::TemporaryCluster(std::size_t node_count, const NodeResources& resources) {
  ClusterPlan plan;
  plan.resources = resources;
  plan.nodes = create_local_node_configs(node_count, kDefaultBasePort);
  for (NodeConfig& node : plan.nodes) {
    node.peer_address.port = plan.listeners.emplace_back(listen_on_loopback(0)).port;
    node.http_address.port = plan.listeners.emplace_back(listen_on_loopback(0)).port;
  }

  std::array<int, 2> pipe_ends{};
  check_system_call(pipe(pipe_ends.data()), "pipe");
  const UniqueDescriptor reader(pipe_ends[0]);
  UniqueDescriptor writer(pipe_ends[1]);
  mask_handled_signals(SIG_BLOCK);
  std::fflush(stdout);
  supervisor_process_id = fork_child(SIGTERM, [&] { supervise_nodes(plan, std::move(writer)); });
  close(writer.release());
  try {
    std::string message(PIPE_BUF, '\0');
    message.resize(check_system_call(
        static_cast<int>(read(reader.get(), message.data(), message.size())), "read"));
    if (message.empty()) throw std::runtime_error("the temporary cluster has stopped");
    if (message[0] != kPathPrefix) throw InputError(message);
    config_ =
        load_cluster_config(std::filesystem::path(message.substr(1)) / kClusterConfigFileName);
  } catch (...) {
    stop_supervisor();
    mask_handled_signals(SIG_UNBLOCK);
    throw;
  }
  install_signal_handlers();
  mask_handled_signals(SIG_UNBLOCK);
}

TemporaryCluster::~TemporaryCluster() {
  stop_supervisor();
  mask_handled_signals(SIG_UNBLOCK);
}

}  // namespace neroli::cli
