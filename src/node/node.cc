#include "node/node.h"

#include <pthread.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <boost/asio/io_context.hpp>
#include <condition_variable>
#include <cstdlib>
#include <fstream>
#include <mutex>
#include <system_error>
#include <thread>

#include "cluster/worker_service.h"
#include "engine/resources/memory_plan.h"
#include "engine/search_service.h"
#include "jobs/job_record.h"
#include "net/openssl_support.h"
#include "node/asio_clock.h"
#include "node/bootstrap_permission.h"
#include "node/descriptor_budget.h"
#include "node/epoch_marker.h"
#include "node/process.h"
#include "storage/posix_file_system.h"
#include "storage/sqlite_record_store.h"
#include "storage/store_note.h"

namespace neroli {
namespace {

// With less memory per worker, the allocator's overhead of about 10 MiB per thread does not fit.
constexpr std::uint64_t kMinFastAllocatorBytes = std::uint64_t{64} << 20;
// A node whose store takes longer to open starts its protocols meanwhile, so that the others do not
// report it as absent. One whose store fails at once never joins.
constexpr Duration kMaxBlockingOpenDuration = std::chrono::milliseconds(500);
constexpr const char* kRecordThreadName = "neroli-record";
constexpr std::chrono::seconds kMaxFinalOperationDuration{4};
// Other programs can change the free space while the node writes nothing.
constexpr Duration kDiskMeasurementInterval = std::chrono::seconds(5);

std::mt19937_64 create_random_generator() {
  const std::string entropy = generate_random_hex(32);
  std::seed_seq seed(entropy.begin(), entropy.end());
  return std::mt19937_64(seed);
}

// A thread cannot be joined while a hung disk blocks it. No position file needs an orderly end.
std::jthread exit_if_disk_hangs(const FileSystem& file_system) try {
  return std::jthread([&file_system](const std::stop_token& stop_token) {
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any condition;
    while (!stop_token.stop_requested()) {
      const std::uint64_t operation_id = file_system.get_oldest_operation_id();
      condition.wait_for(lock, stop_token, kMaxFinalOperationDuration, [] { return false; });
      if (stop_token.stop_requested() || operation_id == 0 ||
          operation_id != file_system.get_oldest_operation_id())
        continue;
      spdlog::error("the disk of the position files does not respond; exiting without it");
      spdlog::default_logger()->flush();
      std::_Exit(EXIT_FAILURE);
    }
  });
} catch (const std::system_error&) {
  return {};  // At the system's limit on threads.
}

TcpNetworkOptions create_network_options(const NodeOptions& node_options,
                                         const Environment& environment) {
  TcpNetworkOptions options;
  options.node_id = node_options.node_id;
  options.boot_id = environment.boot_id;
  options.cluster_id = node_options.config.cluster_id;
  options.secret = read_peer_secret(node_options.config);
  for (const NodeConfig& node : node_options.config.nodes) {
    options.addresses[node.id] = node.peer_address;
    if (node.id == options.node_id)
      options.http_address = format_network_address(node.http_address);
  }
  options.configuration = environment.configuration;
  const NetworkAddress own_address = node_options.worker_address
                                         ? *node_options.worker_address
                                         : options.addresses.at(options.node_id);
  options.bind_address = node_options.bind_address.value_or(own_address);
  if (options.bind_address->port == 0) options.bind_address->port = own_address.port;
  options.listener_descriptor = node_options.peer_listener_descriptor;
  options.memory_accountant = environment.memory_accountant;
  const DescriptorBudget budget = compute_descriptor_budget(node_options);
  options.max_additional_socket_count = budget.max_additional_socket_count;
  options.preferred_additional_socket_count = budget.additional_socket_count;
  return options;
}

std::uint32_t read_min_ready_epoch(const NodeOptions& options) {
  if (options.config_file.empty() || options.worker_address) return 0;
  const ClusterConfig& config = options.config;
  const std::filesystem::path directory = absolute(options.config_file).parent_path();
  const std::uint32_t epoch = read_marker_epoch(directory, config.cluster_id);
  if (config.epoch < epoch) {
    spdlog::warn(
        "{} has epoch {}, and predates the resize of the marker {}, so this node is unready until "
        "a store or a peer shows that resize; install the newest cluster.toml. Remove the markers "
        "only if no node of a later epoch can run again",
        options.config_file.string(), config.epoch,
        (directory / format_epoch_marker_name(config.cluster_id, epoch)).string());
  }
  return epoch;
}

}  // namespace

Node::Node(boost::asio::io_context& io_context, NodeOptions options)
    : io_context_(io_context),
      options_(resolve_node_options(std::move(options))),
      data_directory_(options_.data_directory, options_.config.cluster_id,
                      options_.worker_address ? std::nullopt : std::optional(options_.node_id)),
      random_generator_(create_random_generator()),
      clock_(create_asio_clock(io_context)),
      compute_executor_(io_context,
                        count_task_threads(options_.memory_limit_bytes, options_.thread_count),
                        ThreadPriority::kLow, "neroli-compute"),
      file_executor_(io_context, 1, ThreadPriority::kNormal, "neroli-file"),
      record_executor_(io_context, 1, ThreadPriority::kNormal, kRecordThreadName) {
  configure_process();
  if (compute_executor_.get_thread_count() == 1) share_allocator_arena();
  // Short work adds a second thread.
  const std::size_t thread_count = std::max<std::size_t>(compute_executor_.get_thread_count(), 2);
  if (options_.memory_limit_bytes / thread_count < kMinFastAllocatorBytes) {
    minimize_allocator_overhead();
  }
  environment_.boot_id = random_generator_() | 1U;
  environment_.configuration = create_configuration(options_.config);
  // Without a file, the caller has just created the cluster.
  const bool has_files = !options_.config_file.empty() && !options_.is_temporary;
  if (has_files && !options_.worker_address)
    config_directory_ = absolute(options_.config_file).parent_path();
  environment_.may_bootstrap =
      config_directory_.empty() || permits_bootstrap(config_directory_, options_.config);
  environment_.min_ready_epoch = read_min_ready_epoch(options_);
  environment_.on_removal = [this] {
    is_removed_ = true;
    io_context_.stop();
  };
  environment_.memory_accountant = create_memory_accountant(
      options_.memory_limit_bytes, options_.thread_count, options_.config.nodes.size());
  network_ = create_tcp_network(io_context, create_network_options(options_, environment_));
  PosixFileSystemOptions file_options{environment_.memory_accountant};
  if (options_.disk_limit_bytes != 0) file_options.max_bytes = options_.disk_limit_bytes;
  file_system_ = create_posix_file_system(data_directory_.get_position_directory(), file_options);
  if (options_.worker_address) {
    environment_.worker_address = format_network_address(*options_.worker_address);
    environment_.worker_directory_id = data_directory_.get_worker_directory_id();
  } else {
    open_record_store();
  }

  environment_.node_id = options_.node_id;
  environment_.has_only_loopback_links = std::ranges::all_of(
      options_.config.nodes,
      [](const NodeConfig& node) { return is_loopback_host(node.peer_address.host); });
  environment_.roster = std::make_shared<Roster>(environment_.configuration);
  environment_.memory_limit_bytes = options_.memory_limit_bytes;
  environment_.max_worker_count = compute_descriptor_budget(options_).worker_count;
  environment_.shutdown_token = shutdown_source_.get_token();
  environment_.generate_random = [this] { return random_generator_(); };
  environment_.get_peak_memory_bytes = [this, bytes = std::uint64_t{0},
                                        expiry_time = TimePoint::min()]() mutable {
    // Reading /proc costs as much as several depths of a small search.
    if (const TimePoint now = clock_->get_time(); now >= expiry_time) {
      bytes = get_process_usage().peak_resident_bytes;
      expiry_time = now + std::chrono::milliseconds(10);
    }
    return bytes;
  };
  environment_.clock = clock_.get();
  environment_.network = network_.get();
  environment_.compute_executor = &compute_executor_;
  environment_.file_executor = &file_executor_;
  environment_.record_executor = &record_executor_;
  environment_.file_system = file_system_.get();
  peer_health_ = std::make_unique<PeerHealth>(environment_);
  environment_.peer_health = peer_health_.get();
}

Node::~Node() {
  shutdown_source_.request_stop();
  const std::jthread disk_watchdog = exit_if_disk_hangs(*file_system_);
  for (ThreadPool* executor : {&compute_executor_, &file_executor_, &record_executor_}) {
    executor->stop_threads();
  }
}

void Node::open_record_store() {
  const auto task = std::make_shared<std::packaged_task<void()>>([this] {
    request_low_thread_latency();  // The other threads inherit this from the event thread.
    pthread_setname_np(pthread_self(), kOpeningThreadName);
    if (appears_to_have_jobs(data_directory_.get_record_store_path()))
      record_store_.set_known_to_have_jobs();
    std::optional<StoreNote> note;
    if (!options_.is_temporary) {
      note.emplace(fmt::format("{:016x}:{}", options_.config.cluster_id, options_.node_id),
                   options_.data_directory,
                   NoteTags{compute_record_digest(read_peer_secret(options_.config)),
                            compute_record_digest(format_network_address(
                                options_.config.get_node(options_.node_id).peer_address))});
    }
    record_store_.set_store(
        open_sqlite_record_store(
            data_directory_.get_record_store_path(),
            [this] { data_directory_.restore_directory(); }, std::move(note)),
        [this] {
          if (config_directory_.empty()) return;
          if (const auto failure = record_cluster_use(config_directory_, options_.config))
            spdlog::warn("{}", *failure);
        });
    pthread_setname_np(pthread_self(), kRecordThreadName);
  });
  store_open_result_ = task->get_future();
  record_executor_.submit_work([task] { (*task)(); }, nullptr);
  if (store_open_result_.wait_for(kMaxBlockingOpenDuration) == std::future_status::ready)
    store_open_result_.get();
}

void Node::schedule_disk_measurement() {
  disk_timer_ = clock_->start_timer(kDiskMeasurementInterval, [this] {
    file_executor_.submit_work([this] { file_system_->get_free_bytes(); },
                               [this] { schedule_disk_measurement(); });
  });
}

void Node::measure_steal_time() {
  std::ifstream file("/proc/stat");
  if (const auto ticks = parse_processor_ticks(file)) steal_meter_.add_sample(*ticks);
  environment_.steal_percent = steal_meter_.get_percent();
  steal_timer_ = clock_->start_timer(StealMeter::kSampleInterval, [this] { measure_steal_time(); });
}

void Node::hand_over_searches(std::function<void()> completion) {
  worker_service_ ? worker_service_->hand_over_searches(std::move(completion))
                  : job_service_->hand_over_searches(std::move(completion));
}

void Node::start_protocols() {
  for (ThreadPool* executor : {&compute_executor_, &file_executor_, &record_executor_}) {
    executor->start_first_thread();
  }
  if (environment_.is_worker()) {
    spdlog::info("worker {} starts: cluster={:016x} peer={} threads={} memory={}MiB",
                 options_.node_id, options_.config.cluster_id, environment_.worker_address,
                 options_.thread_count, options_.memory_limit_bytes >> 20);
    worker_service_ = create_worker_service(
        environment_, [](auto&... arguments) { return create_member_service(arguments...); });
  } else {
    const NodeConfig& config = options_.config.get_node(options_.node_id);
    spdlog::info("node {} of {} starts: cluster={:016x} peer={} http={} threads={} memory={}MiB",
                 options_.node_id, environment_.get_node_count(), options_.config.cluster_id,
                 format_network_address(config.peer_address),
                 format_network_address(config.http_address), options_.thread_count,
                 options_.memory_limit_bytes >> 20);
    SearchTuning tuning;
    // No process could resume from the snapshots, and each holds its runs until it is written.
    if (options_.is_temporary && options_.config.nodes.size() == 1)
      tuning.solo_snapshot_interval = Duration::max();
    job_service_ = create_job_service(
        environment_, record_store_,
        [tuning](auto&... arguments) { return create_search_service(arguments..., tuning); },
        validate_record, [this] { return is_opening_store(); });
  }
  memory_monitor_ = std::make_unique<MemoryMonitor>(environment_, compute_executor_);
  schedule_disk_measurement();
  measure_steal_time();
  if (!store_open_result_.valid()) return;
  while (store_open_result_.wait_for(Duration::zero()) != std::future_status::ready) {
    if (io_context_.run_one() == 0) break;
  }
  store_open_result_.get();
}

}  // namespace neroli
