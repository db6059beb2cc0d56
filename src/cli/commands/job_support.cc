#include "cli/commands/job_support.h"

#include <fmt/core.h>

#include <algorithm>
#include <boost/uuid/name_generator_sha1.hpp>
#include <boost/uuid/random_generator.hpp>
#include <boost/uuid/uuid_io.hpp>
#include <chrono>
#include <iterator>
#include <regex>
#include <set>
#include <utility>

#include "base/errors.h"
#include "cli/cluster_access.h"
#include "cli/launch/launch_settings.h"
#include "cli/puzzle_report.h"
#include "cli/terminal.h"
#include "jobs/job_record.h"
#include "jobs/job_service.h"
#include "node/api_tokens.h"
#include "node/data_directory.h"
#include "puzzle/canonical_form.h"
#include "puzzle/formats/native_format.h"
#include "puzzle/text.h"

namespace neroli::cli {

using client::JobReply;
using client::Json;
using std::chrono::milliseconds;

namespace {

milliseconds get_retry_timeout(const Options& options) {
  return std::chrono::duration_cast<milliseconds>(
      std::chrono::duration<double>(options.retry_timeout_seconds));
}

// The index keeps equal puzzles with different names apart. A valid key gives a valid one.
std::string derive_entry_key(const std::string& key, std::size_t index) {
  constexpr std::size_t kMaxKeySize = 256;
  std::string entry_key = fmt::format("{}:{}", key, index);
  // A node counts characters. Hashing a key that it accepts would change the IDs of earlier jobs.
  if (split_characters(entry_key).size() <= kMaxKeySize ||
      split_characters(key).size() > kMaxKeySize) {
    return entry_key;
  }
  return to_string(boost::uuids::name_generator_sha1(boost::uuids::ns::oid())(entry_key));
}

// Returns the configuration and the credentials of the cluster of `config_file`, which can be
// empty.
std::vector<std::filesystem::path> list_cluster_files(const std::filesystem::path& config_file) {
  if (config_file.empty()) return {};
  try {
    const ClusterConfig config = load_cluster_config(config_file);
    return {config_file,
            config_file.parent_path() / kLaunchSettingsFileName,
            config.secret_file,
            config.token_file,
            get_client_tokens_path(config),
            config.http_certificate_file,
            config.http_key_file,
            config.http_ca_file};
  } catch (const InputError&) {
    return {config_file};  // A command that needs the cluster reports the error when it connects.
  }
}

// As replace_file resolves `path`, also through a directory that does not exist yet. Returns an
// empty path after an error.
std::filesystem::path resolve_path(const std::filesystem::path& path) {
  std::error_code error;
  return path.empty() ? path : weakly_canonical(absolute(path), error);
}

// The comparison of paths covers a file that does not exist yet, such as client_tokens.
bool includes_file(const std::vector<std::filesystem::path>& inputs,
                   const std::filesystem::path& path) {
  return std::ranges::any_of(inputs, [resolved_path = resolve_path(path)](const auto& input) {
    return !resolved_path.empty() &&
           (resolve_path(input) == resolved_path || is_input_file(input, resolved_path));
  });
}

// True if the parent of `path` is a cluster directory or a data directory that uses `output_path`.
// Precondition: `path` is absolute, and is `output_path` or one of its ancestors.
bool is_cluster_entry(const std::filesystem::path& path, const std::filesystem::path& output_path) {
  if (is_data_directory_entry(path)) return true;
  const std::filesystem::path config_file = path.parent_path() / kClusterConfigFileName;
  std::error_code error;
  return is_regular_file(config_file, error) &&
         (includes_file(list_cluster_files(config_file), output_path) ||
          std::regex_match(path.filename().string(), std::regex(R"(node-\d{1,4}\.(pid|log))")));
}

}  // namespace

void require_config_file(const Options& options) {
  if (options.config_file.empty()) {
    throw InputError("no cluster is given: pass --config DIR/cluster.toml or set NEROLI_CONFIG");
  }
}

client::JobClient connect_to_cluster(const Options& options) {
  require_config_file(options);
  const ClusterConfig config = load_cluster_config(options.config_file);
  client::ClusterAccess access = create_cluster_access(config);
  access.retry_timeout = get_retry_timeout(options);
  access.read_endpoints = [config, config_file = options.config_file] {
    try {
      const ClusterConfig new_config = load_cluster_config(config_file);
      return create_cluster_access(new_config.cluster_id == config.cluster_id ? new_config : config)
          .endpoints;
    } catch (const InputError&) {
      return create_cluster_access(config).endpoints;
    }
  };
  return client::JobClient(std::move(access));
}

SolverSession::SolverSession(const Options& options) {
  if (!options.config_file.empty()) {
    client_.emplace(connect_to_cluster(options));
    return;
  }
  cluster_.emplace(options.node_count, options.resources);
  client::ClusterAccess access = create_cluster_access(cluster_->get_config());
  // The nodes share this machine and have yet to start, and a full disk can stop them for good.
  access.retry_timeout =
      std::max<milliseconds>(get_retry_timeout(options),
                             std::chrono::minutes(1) + std::chrono::seconds(options.node_count));
  access.owns_queue = true;
  client_.emplace(std::move(access));
}

Puzzle fetch_job_puzzle(client::JobClient& client, const Json& job) {
  Puzzle puzzle =
      deserialize_puzzle(client.get_puzzle(job.at("id")).at("canonical_form").get<std::string>());
  puzzle.name = job.at("name");
  return puzzle;
}

void visit_inputs(const Options& options, const EntryVisitor& on_entry) {
  for (const std::string& path : options.paths) {
    visit_puzzle_entries(path, options.read_options, [&](PuzzleEntry entry) {
      if (entry.error) print_error(format_entry_diagnostic(entry, *entry.error));
      if (entry.parsed) {
        for (const Diagnostic& warning : entry.parsed->warnings) {
          print_warning(format_entry_diagnostic(entry, warning));
        }
      }
      on_entry(std::move(entry));
    });
  }
}

std::vector<PuzzleEntry> read_inputs(const Options& options) {
  std::vector<PuzzleEntry> entries;
  visit_inputs(options, [&](PuzzleEntry entry) { entries.push_back(std::move(entry)); });
  return entries;
}

void check_output_is_no_input(const Options& options, const std::filesystem::path& output_path) {
  if (output_path.empty()) return;
  std::vector<std::filesystem::path> inputs = list_cluster_files(options.config_file);
  inputs.insert(inputs.end(), options.paths.begin(), options.paths.end());
  inputs.insert(inputs.end(), {options.result_path, options.booklet.pdf.font_file});
  if (includes_file(inputs, output_path)) {
    throw InputError(fmt::format("the output {} is also an input", output_path.string()));
  }
  // No option names a data directory or another cluster, so the output's location must show them.
  for (std::filesystem::path path :
       {absolute(output_path).lexically_normal(), resolve_path(output_path)}) {
    for (; path.has_relative_path(); path = path.parent_path()) {
      if (!is_cluster_entry(path, output_path)) continue;
      throw InputError(fmt::format("the output {} is a file of the cluster or node in {}",
                                   output_path.string(), path.parent_path().string()));
    }
  }
}

std::string format_entry_source(const PuzzleEntry& entry) {
  return entry.line_number ? fmt::format("{}:{}", entry.path, *entry.line_number) : entry.path;
}

client::Json create_error_row(const PuzzleEntry& entry, const char* state,
                              const std::string& error) {
  return {{"name", entry.name},
          {"source", format_entry_source(entry)},
          {"state", state},
          {"error", error}};
}

std::vector<JobReply> submit_entries(client::JobClient& client,
                                     const std::vector<PuzzleEntry>& entries,
                                     const Options& options, std::size_t first_index) {
  const std::string key = options.idempotency_key.empty()
                              ? to_string(boost::uuids::random_generator()())
                              : options.idempotency_key;
  std::vector<Json> submissions;
  std::vector<std::size_t> entry_indices;
  for (std::size_t index = 0; index < entries.size(); ++index) {
    if (entries[index].error) continue;
    Json puzzle = encode_definition(entries[index].parsed->definition);
    puzzle["name"] = entries[index].name;
    submissions.push_back(
        {{"puzzle", std::move(puzzle)},
         {"idempotency_key",
          first_index + entries.size() == 1 ? key : derive_entry_key(key, first_index + index)},
         {"max_positions", options.max_positions},
         {"hardest_start", options.finds_hardest_start},
         {"analyze", options.analyzes},
         {"solution_only", options.is_solution_only},
         {"max_seconds", options.max_search_seconds},
         {"priority", options.priority},
         {"representation", options.representation},
         {"force", options.forces_search}});
    if (options.method != "auto") submissions.back()["method"] = options.method;
    if (!options.tag.empty()) submissions.back()["tag"] = options.tag;
    entry_indices.push_back(index);
  }
  std::vector<JobReply> submitted = client.submit_jobs(submissions, [&](std::size_t count) {
    show_progress(
        fmt::format("submitted {}/{}", first_index + count, first_index + submissions.size()));
  });
  clear_progress();
  std::vector<JobReply> replies(entries.size());
  for (std::size_t index = 0; index < submitted.size(); ++index) {
    replies[entry_indices[index]] = std::move(submitted[index]);
  }
  return replies;
}

void wait_with_progress(client::JobClient& client, std::span<client::JobReply> replies,
                        const std::function<void(std::size_t)>& on_ended,
                        const PackProgress& pack) {
  const std::size_t job_count = pack.preceding_count + replies.size() + pack.following_count;
  std::size_t ended_count = 0;
  bool has_shown_solution = false;
  std::set<std::string> warned_ids;
  const auto on_update = [&] {
    for (; ended_count < replies.size() && !replies[ended_count].is_pending(); ++ended_count) {
      clear_progress();
      on_ended(ended_count);
    }
    std::fflush(stdout);
    if (ended_count == replies.size()) return;
    for (const client::JobReply& reply : replies.subspan(ended_count)) {
      static const auto kPointer = "/progress/capacity_warning"_json_pointer;
      if (reply.job.contains(kPointer) && warned_ids.insert(reply.job.at("id")).second) {
        print_warning(fmt::format("{}: {}", reply.job.at("name").get<std::string>(),
                                  reply.job.at(kPointer).get<std::string>()));
      }
    }
    const std::chrono::duration<double> elapsed =
        std::chrono::steady_clock::now() - pack.start_time;
    const client::Json& job = replies[ended_count].job;
    if (job_count == 1 && is_progress_visible() && job.contains("proven_solution") &&
        !std::exchange(has_shown_solution, true)) {
      clear_progress();
      print_notice(
          fmt::format("{}\nThe search continues for the counts; --solution-only stops here.\n",
                      format_partial_answer(job)));
    }
    show_progress(fmt::format(
        "{:.1f} s  {}{}  {}", elapsed.count(),
        job_count > 1 ? fmt::format("{}/{}  ", pack.preceding_count + ended_count + 1, job_count)
                      : "",
        describe_job_state(job), job.at("name").get<std::string>()));
  };
  client.wait_for_jobs(replies, milliseconds(is_progress_visible() ? 250 : 2000), on_update);
}

std::string format_duplicate_check_tag(std::string_view tag) {
  return fmt::format("duplicate-check-{:016x}", compute_record_digest(tag));
}

void visit_selected_jobs(client::JobClient& client, client::QueryParameters filter,
                         const std::function<void(const client::Json&)>& visit_job) {
  filter["limit"] = std::to_string(kMaxPageSize);
  std::vector<std::string> tags{filter["tag"]};
  if (!tags.front().empty()) tags.insert(tags.begin(), format_duplicate_check_tag(tags.front()));
  for (const std::string& tag : tags) {
    filter["tag"] = tag;
    client.list_jobs(filter, [&](const client::Json& job) {
      visit_job(job);
      return true;
    });
  }
}

}  // namespace neroli::cli
