#include <fmt/core.h>

#include <algorithm>

#include <deque>
#include <iterator>
#include <memory>
#include <utility>

#include "cli/commands/commands.h"
#include "cli/commands/job_support.h"
#include "cli/commands/pack_checker.h"
#include "cli/puzzle_report.h"
#include "cli/terminal.h"

namespace neroli::cli {
namespace {

using client::JobReply;
using client::Json;

constexpr std::size_t kMaxNameWidth = 40;

// Prints the outcome of each entry, and accumulates the exit status.
class OutcomePrinter {
 public:
  OutcomePrinter(const std::vector<PuzzleEntry>& entries, const Options& options, bool shows_id)
      : table_{.format = options.output_format, .shows_id = shows_id},
        uses_table_(entries.size() > 1 || options.output_format != OutputFormat::kText) {
    for (const PuzzleEntry& entry : entries) {
      table_.name_width = std::clamp(entry.name.size(), table_.name_width, kMaxNameWidth);
    }
    if (uses_table_) fmt::print("{}", table_.format_header());
  }

  void print_outcome(const PuzzleEntry& entry, JobReply& reply) {
    const std::optional<Json> error_row = report_outcome(entry, reply);
    const Json& row = error_row ? *error_row : reply.job;
    if (uses_table_) {
      fmt::print("{}", table_.format_row(row));
    } else if (!reply.job.is_null() && table_.shows_id) {
      fmt::print("{}\n", row.at("id").get<std::string>());
    } else if (row.contains("result") || row.contains("proven_solution") ||
               row.contains("best_known_solution")) {
      const Puzzle& puzzle = entry.parsed->puzzle;
      fmt::print("{}{}", format_puzzle(puzzle), format_job(puzzle, row));
    }
  }

  [[nodiscard]] ExitStatus get_exit_status() const { return exit_status_; }

 private:
  // Returns the row of an entry that has no job.
  std::optional<Json> report_outcome(const PuzzleEntry& entry, JobReply& reply) {
    if (entry.error) {
      exit_status_ = std::max(exit_status_, ExitStatus::kBadInput);
      return create_error_row(entry, "invalid", format_diagnostic(*entry.error));
    }
    if (reply.status == client::kStatusDeleted) {
      report_error(entry, reply.error, ExitStatus::kFailure);
      return create_error_row(entry, "deleted", reply.error);
    }
    if (reply.job.is_null()) {
      const bool is_unknown = client::is_retryable_status(reply.status);
      report_error(entry, reply.error,
                   is_unknown ? ExitStatus::kUnavailable : ExitStatus::kBadInput);
      return create_error_row(entry, is_unknown ? "unknown" : "invalid", reply.error);
    }
    if (!reply.is_pending() && !reply.job.contains("result")) {
      report_error(entry, describe_job_state(reply.job), ExitStatus::kFailure);
    }
    if (table_.format == OutputFormat::kCsv) reply.job["source"] = format_entry_source(entry);
    return std::nullopt;
  }

  void report_error(const PuzzleEntry& entry, const std::string& message, ExitStatus status) {
    print_error(fmt::format("{}: {}", format_entry_source(entry), message));
    exit_status_ = std::max(exit_status_, status);
  }

  JobTable table_;
  bool uses_table_;
  ExitStatus exit_status_ = ExitStatus::kSuccess;
};

bool has_valid_entry(const std::vector<PuzzleEntry>& entries) {
  return std::ranges::any_of(entries, [](const PuzzleEntry& entry) { return !entry.error; });
}

// Submits the inputs in chunks and prints their outcomes in order, so that its memory does not grow
// with a pack.
class PackPipeline {
 public:
  PackPipeline(const Options& options, bool awaits_results)
      : options_(options), awaits_results_(awaits_results), session_(options), checker_(options_) {}

  ExitStatus process_pack() {
    try {
      return process_inputs();
    } catch (const client::UnavailableError&) {
      print_accepted_jobs();
      throw;
    }
  }

 private:
  ExitStatus process_inputs() {
    std::vector<PuzzleEntry> entries;
    visit_inputs(options_, [&](PuzzleEntry entry) {
      if (entries.size() == kChunkSize + kLookaheadCount) {
        std::vector<PuzzleEntry> next_entries(std::make_move_iterator(entries.begin() + kChunkSize),
                                              std::make_move_iterator(entries.end()));
        entries.resize(kChunkSize);
        submit_chunk(std::exchange(entries, std::move(next_entries)));
      }
      entries.push_back(std::move(entry));
    });
    if (submitted_count_ == 0 && !has_valid_entry(entries)) {
      if (entries.size() > 1) print_invalid_pack(entries);
      return ExitStatus::kBadInput;
    }
    submit_chunk(std::move(entries));
    while (!chunks_.empty()) print_first_chunk();
    return std::max(printer_->get_exit_status(),
                    checker_.has_error() ? ExitStatus::kFailure : ExitStatus::kSuccess);
  }

  // Prints the last known state of each remaining entry, so that no accepted job goes unnamed.
  void print_accepted_jobs() {
    for (Chunk& chunk : chunks_) {
      for (std::size_t index = chunk.printed_count; index < chunk.entries.size(); ++index) {
        JobReply& reply = chunk.replies[index];
        if (reply.is_pending()) {
          print_warning(fmt::format("{}: the cluster keeps job {}",
                                    format_entry_source(chunk.entries[index]),
                                    reply.job.at("id").get<std::string>()));
        }
        printer_->print_outcome(chunk.entries[index], reply);
      }
    }
  }

  static constexpr std::size_t kChunkSize = 1000;
  // A node would schedule the jobs of a very small last chunk as single jobs, not as a pack.
  static constexpr std::size_t kLookaheadCount = 100;
  // These keep the cluster busy while the first chunk's last jobs end.
  static constexpr std::size_t kMaxUnprintedChunkCount = 8;

  struct Chunk {
    std::vector<PuzzleEntry> entries;
    std::vector<JobReply> replies;
    std::size_t printed_count = 0;
  };

  void print_invalid_pack(const std::vector<PuzzleEntry>& entries) const {
    OutcomePrinter printer(entries, options_, /*shows_id=*/!awaits_results_);
    JobReply no_reply;
    for (const PuzzleEntry& entry : entries) printer.print_outcome(entry, no_reply);
  }

  void submit_chunk(std::vector<PuzzleEntry> entries) {
    std::vector<JobReply> replies =
        submit_entries(session_.get_client(), entries, options_, submitted_count_);
    if (!printer_)
      printer_ = std::make_unique<OutcomePrinter>(entries, options_, /*shows_id=*/!awaits_results_);
    submitted_count_ += entries.size();
    chunks_.push_back({std::move(entries), std::move(replies)});
    if (!awaits_results_ || chunks_.size() == kMaxUnprintedChunkCount) print_first_chunk();
  }

  void print_first_chunk() {
    Chunk& chunk = chunks_.front();
    const auto print_rows = [&](std::size_t end_index) {
      for (std::size_t& index = chunk.printed_count; index < end_index; ++index)
        printer_->print_outcome(chunk.entries[index], chunk.replies[index]);
    };
    if (awaits_results_) {
      // The column duplicate_of needs the analyses of the whole chunk.
      const bool defers_rows = options_.is_strict && options_.output_format == OutputFormat::kCsv;
      const auto handle_result = [&](std::size_t index) {
        if (!defers_rows) print_rows(index + 1);
        checker_.check_result(progress_.preceding_count + index, chunk.entries[index],
                              chunk.replies[index].job);
      };
      progress_.following_count =
          submitted_count_ - progress_.preceding_count - chunk.entries.size();
      wait_with_progress(session_.get_client(), chunk.replies, handle_result, progress_);
      analyze_possible_duplicates(chunk);
      progress_.preceding_count += chunk.entries.size();
    }
    print_rows(chunk.entries.size());
    chunks_.pop_front();
  }

  // Adds "duplicate_of" to the jobs of `chunk`. An original can be in an earlier chunk.
  void analyze_possible_duplicates(Chunk& chunk) {
    const std::vector<PackChecker::IndexedEntry> candidates = checker_.take_possible_duplicates();
    if (candidates.empty()) return;
    std::vector<PuzzleEntry> entries;
    entries.reserve(candidates.size());
    for (const auto& candidate : candidates) entries.push_back(candidate.entry);
    Options options = options_;
    options.analyzes = true;
    options.finds_hardest_start = false;
    options.method = "auto";
    if (!options.tag.empty()) options.tag = format_duplicate_check_tag(options.tag);
    std::vector<JobReply> replies = submit_entries(session_.get_client(), entries, options);
    wait_with_progress(session_.get_client(), replies, [&](std::size_t index) {
      const std::optional<std::string> name =
          checker_.check_duplicate(entries[index], replies[index].job);
      const std::size_t input_index = candidates[index].input_index;
      if (name && input_index >= progress_.preceding_count)
        chunk.replies.at(input_index - progress_.preceding_count).job["duplicate_of"] = *name;
    });
  }

  Options options_;
  bool awaits_results_;
  SolverSession session_;
  PackChecker checker_;
  std::unique_ptr<OutcomePrinter> printer_;  // Null until the first chunk.
  std::deque<Chunk> chunks_;
  std::size_t submitted_count_ = 0;
  PackProgress progress_;
};

}  // namespace

ExitStatus run_solve(const Options& options) {
  return PackPipeline(options, /*awaits_results=*/true).process_pack();
}

ExitStatus run_submit(const Options& options) {
  require_config_file(options);
  return PackPipeline(options, /*awaits_results=*/false).process_pack();
}

}  // namespace neroli::cli
