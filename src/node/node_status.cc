#include "node/node_status.h"

#include <fmt/core.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "api/api_error.h"
#include "api/configuration_json.h"
#include "base/errors.h"
#include "jobs/awaited_nodes.h"
#include "net/frame.h"
#include "node/epoch_marker.h"
#include "node/process.h"

namespace neroli {
namespace {

using Json = nlohmann::ordered_json;

const auto kProcessStartTime = std::chrono::system_clock::now();

// Returns why the node is not healthy, or nullptr.
const char* find_health_fault(const Node& node, const HttpServer& http_server) {
  const auto expiry = http_server.get_certificate_expiry();
  if (expiry &&
      *expiry < std::chrono::floor<std::chrono::seconds>(node.get_clock().get_wall_time())) {
    return "this node's certificate has expired";
  }
  return node.get_job_service().is_healthy() ? nullptr
                                             : "this node has not caught up or reaches no majority";
}

// Returns the lower epoch of the cluster.toml and the marker that the next start would read, or 0
// if that file is invalid.
std::uint32_t read_file_epoch(const NodeOptions& options) {
  try {
    const ClusterConfig config = load_cluster_config(options.config_file);
    if (config.cluster_id != options.config.cluster_id) return 0;
    return std::min(config.epoch, read_marker_epoch(absolute(options.config_file).parent_path(),
                                                    config.cluster_id));
  } catch (const InputError&) {
    return 0;
  }
}

// Writes the Prometheus text format.
struct MetricsWriter {
  // A name that ends in "_total" is a counter, and any other a gauge.
  void write_header(std::string_view name, std::string_view help) {
    text += fmt::format("# HELP {0} {1}\n# TYPE {0} {2}\n", name, help,
                        name.ends_with("_total") ? "counter" : "gauge");
  }

  void write_metric(std::string_view name, std::string_view help, auto value) {
    write_header(name, help);
    text += fmt::format("{} {}\n", name, +value);
  }

  std::string text;
};

void write_cluster_metrics(const Node& node, MetricsWriter& writer) {
  const ClusterStatus status = node.get_job_service().get_cluster_status();
  writer.write_metric("neroli_coordinator", "1 if this node is the coordinator.",
                      status.coordinator_id == node.get_options().node_id);
  writer.write_metric("neroli_election_term", "The term of the coordinator.", status.term);
  writer.write_metric("neroli_configured_nodes", "Nodes in the current configuration.",
                      status.configuration->get_nodes().size());
  writer.write_metric("neroli_live_nodes", "Nodes that are believed to be up.",
                      std::ranges::count_if(status.nodes, &NodeStatus::is_live));
  writer.write_metric("neroli_workers", "Workers that are believed to be up.",
                      status.workers.size());
  writer.write_metric("neroli_useful_workers", "Workers that the current large jobs would repay.",
                      status.useful_worker_count);
  writer.write_metric("neroli_ready_nodes", "Live nodes that have caught up and can store records.",
                      std::ranges::count_if(status.nodes, &NodeStatus::is_ready));
}

void write_job_metrics(const JobMetrics& metrics, MetricsWriter& writer) {
  writer.write_metric("neroli_job_records", "Job records on this node.", metrics.record_count);
  writer.write_metric("neroli_unfinished_jobs", "Jobs that are queued or running on any node.",
                      metrics.unfinished_job_count);
  writer.write_metric("neroli_quarantined_jobs", "Jobs with two results that differ.",
                      metrics.quarantined_job_count);
  writer.write_metric("neroli_running_searches", "Searches that this node drives.",
                      metrics.running_search_count);
  writer.write_metric("neroli_jobs_submitted_total", "Jobs submitted to this node.",
                      metrics.jobs_submitted);
  writer.write_metric("neroli_results_reused_total", "Jobs answered from a stored result.",
                      metrics.results_reused);
  writer.write_metric("neroli_searches_started_total", "Searches that this node started.",
                      metrics.searches_started);
  writer.write_metric("neroli_searches_completed_total", "Searches that this node completed.",
                      metrics.searches_completed);
  writer.write_metric("neroli_searches_failed_total", "Searches that failed on this node.",
                      metrics.searches_failed);
  writer.write_metric("neroli_jobs_reassigned_total", "Jobs moved to another driver.",
                      metrics.jobs_reassigned);
  writer.write_metric("neroli_elections_won_total", "Elections that this node won.",
                      metrics.elections_won);
  writer.write_metric("neroli_replication_rounds_total", "Rounds of record replication.",
                      metrics.replication_rounds);
  writer.write_metric("neroli_store_errors_total", "Failed operations of the job store.",
                      metrics.store_errors);
}

void write_search_metrics(const SearchMetrics& metrics, TimePoint now, MetricsWriter& writer) {
  // Speeds are comparable only within one search, so an old one must not be compared.
  const bool is_recent = now - metrics.round_end_time < std::chrono::minutes(1);
  writer.write_metric("neroli_search_depth", "The depth that this node has searched last.",
                      metrics.depth);
  writer.write_metric(
      "neroli_search_thread_speed",
      "Speed of one thread, comparable among the nodes of a search; 0 after a minute without one.",
      is_recent ? metrics.thread_speed : 0);
  writer.write_metric("neroli_search_expanded_positions_total",
                      "Positions that this node expanded.", metrics.expanded_position_count);
  writer.write_metric("neroli_search_spilled_bytes_total",
                      "Bytes that this node spilled to its disk.", metrics.spilled_bytes);
  writer.write_metric("neroli_search_recoveries_total", "Recoveries that this node drove.",
                      metrics.recovery_count);
  writer.write_metric("neroli_search_stragglers_total",
                      "Slow nodes that this driver removed from a search.",
                      metrics.straggler_count);
}

void write_disk_metrics(const DiskUsage& usage, MetricsWriter& writer) {
  writer.write_metric("neroli_disk_used_bytes", "The size of the position files.",
                      usage.used_bytes);
  writer.write_metric("neroli_disk_capacity_bytes",
                      "The most that they can take, by --disk and the free space.",
                      usage.capacity_bytes);
  writer.write_metric("neroli_disk_read_bytes_total", "Bytes read from position files.",
                      usage.read_bytes);
  writer.write_metric("neroli_disk_written_bytes_total", "Bytes written to position files.",
                      usage.written_bytes);
}

void write_network_metrics(const NetworkCounters& counters, MetricsWriter& writer) {
  writer.write_metric("neroli_peer_connections", "Open connections to other nodes.",
                      counters.connected_peer_count);
  writer.write_metric("neroli_peer_sent_messages_total", "Messages queued for other nodes.",
                      counters.messages_sent);
  writer.write_metric("neroli_peer_received_messages_total", "Messages from other nodes.",
                      counters.messages_received);
  writer.write_metric("neroli_peer_sent_bytes_total", "Bytes sent to other nodes, with TLS.",
                      counters.bytes_sent);
  writer.write_metric("neroli_peer_received_bytes_total", "Bytes from other nodes, with TLS.",
                      counters.bytes_received);
  writer.write_metric("neroli_peer_writes_total", "System calls that sent to other nodes.",
                      counters.write_call_count);
  writer.write_metric("neroli_peer_lost_connections_total", "Open connections that failed.",
                      counters.lost_connection_count);
  writer.write_metric("neroli_peer_rejected_connections_total",
                      "Connections closed for a wrong secret, cluster, version or frame.",
                      counters.rejected_connection_count);
}

void write_http_metrics(const HttpServer& http_server, MetricsWriter& writer) {
  if (const auto expiry = http_server.get_certificate_expiry()) {
    writer.write_metric("neroli_certificate_expiry_timestamp_seconds",
                        "Unix time at which the HTTPS certificate expires.",
                        expiry->time_since_epoch().count());
  }
  const HttpCounters& counters = http_server.get_counters();
  writer.write_metric("neroli_http_connections", "Open HTTP connections.",
                      counters.open_connection_count);
  writer.write_header("neroli_http_responses_total", "HTTP responses by status code.");
  for (const auto& [status, count] : counters.response_counts) {
    writer.text += fmt::format("neroli_http_responses_total{{code=\"{}\"}} {}\n", status, count);
  }
}

void write_process_metrics(const NodeOptions& options, MetricsWriter& writer) {
  const ProcessUsage usage = get_process_usage();
  writer.write_metric("neroli_compute_threads", "The value of --threads.", options.thread_count);
  writer.write_metric("neroli_start_timestamp_seconds", "Unix time at which the process started.",
                      std::chrono::system_clock::to_time_t(kProcessStartTime));
  writer.write_metric("neroli_memory_limit_bytes", "The value of --memory.",
                      options.memory_limit_bytes);
  writer.write_metric("neroli_peak_resident_memory_bytes", "Peak resident memory since the start.",
                      usage.peak_resident_bytes);
  writer.write_metric("process_resident_memory_bytes", "Resident memory.", usage.resident_bytes);
  writer.write_metric("process_cpu_seconds_total", "User and system CPU time.", usage.cpu_seconds);
}

}  // namespace

HttpResponse create_health_response(const Node& node, const HttpServer& http_server) {
  const char* const fault = find_health_fault(node, http_server);
  if (fault == nullptr) return create_json_response(200, {{"status", "ok"}});
  const ClusterStatus status = node.get_job_service().get_cluster_status();
  return ApiError(
             ErrorCode::kUnavailable,
             fault + format_start_advice(status.awaited_ids,
                                         node.get_job_service().get_metrics().has_empty_majority))
      .create_response();
}

HttpResponse create_cluster_response(const Node& node, const HttpServer& http_server,
                                     const Principal& principal) {
  const NodeOptions& options = node.get_options();
  const ClusterStatus status = node.get_job_service().get_cluster_status();
  Json nodes = Json::array();
  for (ConfiguredNode member : status.configuration->get_nodes()) {
    // The addresses of cluster.toml take precedence.
    if (const NodeConfig* config = options.config.find_node(member.id)) {
      const NodeChange change = member.change;
      member = convert_node_config(*config);
      member.change = change;
    }
    // A node that has moved connects to this one before this one's cluster.toml is edited.
    if (const Hello* hello = node.find_hello(member.id)) {
      member.peer_address = hello->peer_address;
      member.http_address = hello->http_address;
    }
    Json& entry = nodes.emplace_back(encode_node_json(member));
    entry["state"] = status.nodes.at(member.id).is_live ? "up" : "down";
    entry["is_ready"] = status.nodes.at(member.id).is_ready;
  }
  Json workers = Json::array();
  for (const Worker& worker : status.workers)
    workers.push_back({{"id", worker.id}, {"address", worker.address}});
  Json body{{"cluster_id", format_cluster_id(options.config.cluster_id)},
            {"node_id", options.node_id},
            {"coordinator_id", status.coordinator_id ? Json(*status.coordinator_id) : Json()},
            {"is_healthy", find_health_fault(node, http_server) == nullptr},
            {"version", NEROLI_VERSION},
            {"thread_count", options.thread_count},
            {"wire_protocol_version", kProtocolVersion},
            {"epoch", status.configuration->get_epoch()},
            {"phase", get_phase_name(status.configuration->get_phase())},
            {"nodes", std::move(nodes)},
            {"awaited_node_ids", status.awaited_ids},
            {"workers", std::move(workers)},
            {"token", {{"name", principal.name}, {"role", get_role_name(principal.role)}}}};
  // Only `cluster resize` needs this read, which blocks the event thread.
  if (principal.role == Role::kAdmin && status.configuration->get_phase() == ResizePhase::kJoint)
    body["file_epoch"] = read_file_epoch(options);
  if (principal.role == Role::kAdmin) {
    const JobMetrics metrics = node.get_job_service().get_metrics();
    body["has_empty_majority"] = metrics.has_empty_majority;
    body["has_records"] = metrics.record_count > 0;
    body["start_progress"] = node.get_start_progress();
  }
  // It tells the size of other owners' jobs.
  if (principal.role != Role::kDesigner) body["useful_worker_count"] = status.useful_worker_count;
  return create_json_response(200, body);
}

HttpResponse create_metrics_response(const Node& node, const HttpServer& http_server) {
  MetricsWriter writer;
  writer.write_metric("neroli_healthy", "1 if /healthz returns 200.",
                      find_health_fault(node, http_server) == nullptr);
  write_cluster_metrics(node, writer);
  write_job_metrics(node.get_job_service().get_metrics(), writer);
  write_search_metrics(node.get_search_metrics(), node.get_clock().get_time(), writer);
  writer.write_metric("neroli_reserved_memory_bytes",
                      "Memory that searches and requests have reserved.",
                      node.get_memory_accountant().get_reserved_bytes());
  write_disk_metrics(node.get_disk_usage(), writer);
  write_network_metrics(node.get_network_counters(), writer);
  write_http_metrics(http_server, writer);
  write_process_metrics(node.get_options(), writer);
  return {.content_type = "text/plain; version=0.0.4; charset=utf-8",
          .body = std::move(writer.text)};
}

}  // namespace neroli
