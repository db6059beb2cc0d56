// The only file that includes CLI11.

#include "cli/commands/command_line.h"

#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <cstdlib>
#include <limits>
#include <ranges>
#include <span>

#include "base/errors.h"
#include "cli/quantities.h"
#include "jobs/job.h"
#include "puzzle/definition.h"
#include "puzzle/representation_kind.h"
#include "puzzle/text.h"

namespace neroli::cli {
namespace {

// Adds an option whose text `store` converts. The option's name prefixes an InputError.
CLI::Option* add_parsed_option(CLI::App& app, const std::string& name, const char* type_name,
                               const char* help, std::function<void(const std::string&)> store) {
  const auto callback = [name, store = std::move(store)](const std::string& text) {
    try {
      store(text);
    } catch (const PuzzleError& error) {
      throw CLI::ValidationError(name, error.get_diagnostic().message);
    } catch (const InputError& error) {
      throw CLI::ValidationError(name, error.what());
    }
  };
  return app.add_option_function<std::string>(name, callback, help)->type_name(type_name);
}

// CLI11's own conversion accepts "-1" for an unsigned type and reads "010" as octal.
template <typename Integer>
CLI::Option* add_count_option(CLI::App& app, const std::string& name, Integer& value,
                              std::uint64_t min_value, std::uint64_t max_value, const char* help) {
  return add_parsed_option(app, name, "N", help, [=, &value](const std::string& text) {
    value = static_cast<Integer>(parse_count(text, min_value, max_value));
  });
}

// Adds an option whose text is a key of `choices`, in any case.
template <typename Value>
CLI::Option* add_choice_option(CLI::App& app, const std::string& name, Value& value,
                               const std::map<std::string, Value>& choices, const char* help) {
  return add_parsed_option(app, name, "NAME", help,
                           [choices, &value](const std::string& text) { value = choices.at(text); })
      ->transform(CLI::IsMember(choices, CLI::ignore_case));
}

CLI::Option* add_node_ids_option(CLI::App& app, const std::string& name, std::vector<NodeId>& ids,
                                 const char* help) {
  return app.add_option(name, ids, help)
      ->type_name("ID,ID")
      ->delimiter(',')
      ->check(CLI::Range(NodeId{0}, kMinWorkerId - 1).description(""));
}

// An unset shell variable must not silently select an option's default.
std::string check_not_empty(const std::string& text) {
  return text.empty() ? "the value is empty" : "";
}

std::string check_utf8(const std::string& text) {
  return text == replace_invalid_utf8(text) ? "" : "the value is not UTF-8";
}

// Returns the arguments in reverse order, and in a form that CLI11 takes literally. It would give
// `--name=` the next argument as its value, and read `[a,b]` as a list. No argument has a NUL.
std::vector<std::string> escape_arguments(std::span<const char* const> arguments) {
  std::vector<std::string> escaped;
  bool has_options = true;
  for (const std::string_view argument : arguments) {
    has_options = has_options && argument != "--";
    std::string& text = escaped.emplace_back(argument);
    if (text.ends_with(']')) text.push_back('\0');
    if (has_options && text.starts_with("--") && text.find('=') == text.size() - 1) {
      text.pop_back();
      escaped.emplace_back();
    }
  }
  std::ranges::reverse(escaped);
  return escaped;
}

std::string unescape_argument(std::string text) {
  if (text.ends_with('\0')) text.pop_back();
  return text;
}

void add_unescaping(CLI::App& app) {
  for (CLI::Option* option : app.get_options()) option->transform(unescape_argument);
  for (CLI::App* command : app.get_subcommands(/*filter=*/nullptr)) add_unescaping(*command);
}

constexpr std::uint64_t kMaxGenerateValue = 100'000;

class CommandLineParser {
 public:
  CommandLineParser() {
    app_.set_version_flag("--version", "neroli " NEROLI_VERSION);
    app_.require_subcommand(0, 1);
    app_.footer(
        "Exit status: 0 final result, 1 failed job or check, 2 bad input or usage, 3 cluster "
        "unavailable.");
    add_solve_commands();
    add_file_commands();
    add_render_command();
    add_generate_command();
    add_hints_command();
    add_client_commands();
    add_node_commands();
    add_cluster_commands();
    add_unescaping(app_);
  }

  std::optional<Invocation> parse_arguments(int argument_count, const char* const* arguments) {
    try {
      app_.parse(escape_arguments(std::span(arguments, argument_count).subspan(1)));
    } catch (const CLI::Success& request) {
      app_.exit(request);
      return std::nullopt;
    } catch (const CLI::ExtrasError&) {
      const char* cause =
          app_.get_subcommands().empty() ? "unknown command" : "unexpected argument";
      throw InputError(
          fmt::format("{} {} (see --help)", cause,
                      quote_text(unescape_argument(app_.remaining(/*recurse=*/true).at(0)))));
    } catch (const CLI::ParseError& error) {
      throw InputError(fmt::format("{} (see --help)", error.what()));
    }
    if (command_ == nullptr) {
      fmt::print(stderr, "{}", app_.help());
      throw InputError("no command is given");
    }
    return Invocation{command_, options_};
  }

 private:
  CLI::App& add_command(CLI::App& parent, const char* name, Command command, const char* help) {
    return *parent.add_subcommand(name, help)->callback([this, command] { command_ = command; });
  }

  CLI::Option* add_json_flag(CLI::App& app) {
    return app.add_flag_callback(
        "--json", [this] { options_.output_format = OutputFormat::kJson; },
        "Print one JSON object per line");
  }

  void add_table_flags(CLI::App& app) {
    CLI::Option* json_flag = add_json_flag(app);
    app.add_flag_callback(
           "--csv", [this] { options_.output_format = OutputFormat::kCsv; }, "Print a CSV table")
        ->excludes(json_flag);
  }

  void add_read_options(CLI::App& app) {
    ReadOptions& read = options_.read_options;
    add_parsed_option(
        app, "--format", "NAME",
        "toml, json, fogleman, thinkfun, huarong-dao, grid, csv, car-lines or jimslide",
        [&read](const std::string& text) { read.format = parse_format(text); });
    add_parsed_option(app, "--metric", "NAME",
                      "What counts as one move: step, slide, piece or push",
                      [&read](const std::string& text) { read.metric = parse_metric(text); });
    add_parsed_option(app, "--kind", "NAME", "The rules of a bare grid: sliding or parking",
                      [&read](const std::string& text) { read.kind = parse_kind(text); });
    add_parsed_option(app, "--target", "LABEL", "The car that must reach the exit",
                      [&read](const std::string& text) { read.target = text; });
    add_parsed_option(app, "--board-size", "N", "The side of the board of a CSV car list",
                      [&read](const std::string& text) {
                        read.board_size = static_cast<int>(parse_count(text, 1, kMaxBoardSide));
                      });
  }

  std::array<CLI::Option*, 3> add_resource_options(CLI::App& app) {
    NodeResources& resources = options_.resources;
    const auto store_memory_limit = [&resources](const std::string& text) {
      resources.memory_limit_bytes = parse_byte_size(text);
      if (resources.memory_limit_bytes < kMinMemoryLimitBytes) {
        throw InputError(fmt::format("a node needs at least {}MiB", kMinMemoryLimitBytes >> 20U));
      }
    };
    const auto store_disk_limit = [&resources](const std::string& text) {
      resources.disk_limit_bytes = parse_byte_size(text);
      if (resources.disk_limit_bytes < kMinDiskLimitBytes) {
        throw InputError(fmt::format("a node needs at least {}MiB", kMinDiskLimitBytes >> 20U));
      }
    };
    return {add_count_option(app, "--threads", resources.thread_count, 1, kMaxThreadCount,
                             "Search threads per node (default: a share of the cores)"),
            add_parsed_option(app, "--memory", "SIZE",
                              "Memory per node, such as 512MiB (default: a share of the memory)",
                              store_memory_limit),
            add_parsed_option(app, "--disk", "SIZE",
                              "Position files per node, such as 20GiB (default: the free space)",
                              store_disk_limit)};
  }

  CLI::Option* add_connection_options(CLI::App& app) {
    add_count_option(app, "--timeout", options_.retry_timeout_seconds, 0, 1'000'000,
                     "Seconds to retry while no node answers (default: 10)");
    return app
        .add_option("--config", options_.config_file, "The cluster.toml of a running cluster")
        ->type_name("FILE")
        ->check(check_not_empty);
  }

  // CLI11's envname also applies in the subcommands that are not selected, and would overwrite the
  // --config of the selected one.
  void use_config_variable(CLI::App& app) {
    CLI::Option* const option = app.get_option("--config");
    option->description(option->get_description() + " (default: $NEROLI_CONFIG)");
    app.preparse_callback([this](std::size_t /*argument_count*/) {
      if (const char* path = secure_getenv("NEROLI_CONFIG")) options_.config_file = path;
    });
  }

  CLI::App& add_client_command(const char* name, Command command, const char* help) {
    CLI::App& app = add_command(app_, name, command, help);
    add_connection_options(app);
    use_config_variable(app);
    return app;
  }

  void add_solve_commands() {
    CLI::App& solve = add_command(app_, "solve", run_solve,
                                  "Solve puzzles on a temporary local cluster or a running one");
    CLI::Option* config_option = add_connection_options(solve);
    config_option->excludes(add_count_option(solve, "--nodes", options_.node_count, 1,
                                             kMaxNodeCount, "Temporary nodes (default: 1)"));
    for (CLI::Option* option : add_resource_options(solve)) config_option->excludes(option);
    solve.add_flag(
        "--strict", options_.is_strict,
        "Fail if a puzzle is unsolvable, a duplicate, or differs from its stated figures");

    CLI::App& submit = add_client_command("submit", run_submit, "Submit puzzles without waiting");
    for (CLI::App* app : {&solve, &submit}) {
      app->add_option("FILE", options_.paths, "Puzzle files, packs or directories")->required();
      add_read_options(*app);
      add_table_flags(*app);
      app->add_flag("--hardest-start", options_.finds_hardest_start,
                    "Also find the position that is farthest from the goal");
      app->add_flag("--solution-only", options_.is_solution_only,
                    "Stop at the optimal solution, without counting the positions")
          ->excludes("--hardest-start");
      app->add_flag("--analyze", options_.analyzes,
                    "Also count solutions, and find duplicates and removable pieces");
      app->add_flag("--force", options_.forces_search, "Search even if a stored result exists");
      app->add_option("--representation", options_.representation,
                      "Search with this representation, as a cross-check; implies --force")
          ->check(CLI::IsMember(
              std::vector<std::string>(kRepresentationNames.begin(), kRepresentationNames.end())));
      app->add_option("--method", options_.method,
                      "With --solution-only: use this method, as a cross-check; implies --force")
          ->check(CLI::IsMember(
              std::vector<std::string>(kSearchMethodNames.begin(), kSearchMethodNames.end())));
      add_count_option(*app, "--max-positions", options_.max_positions, 1,
                       std::numeric_limits<std::int64_t>::max(),
                       "Fail a job that has more positions");
      add_parsed_option(*app, "--max-seconds", "S", "Fail a job after this much search time",
                        [this](const std::string& text) {
                          options_.max_search_seconds =
                              parse_positive_seconds(text, kMaxSearchSeconds);
                        });
      app->add_option("--priority", options_.priority, "The job's share of a busy cluster")
          ->check(CLI::IsMember(
              std::vector<std::string>(kJobPriorityNames.begin(), kJobPriorityNames.end())));
      app->add_option("--tag", options_.tag,
                      "A label by which `jobs`, `cancel` and `delete` select")
          ->check(check_not_empty)
          ->check(check_utf8);
      app->add_option("--idempotency-key", options_.idempotency_key,
                      "The same key and puzzle give the same job (default: random)")
          ->check(check_not_empty)
          ->check(check_utf8);
    }
  }

  void add_file_commands() {
    CLI::App& check = add_command(app_, "check", run_check, "Show how puzzle files are read");
    check.add_option("FILE", options_.paths, "Puzzle files, packs or directories")->required();
    add_read_options(check);
    add_json_flag(check);

    CLI::App& reference =
        add_command(app_, "reference", run_reference, "Solve a puzzle with the independent solver");
    CLI::App& verify =
        add_command(app_, "verify", run_verify, "Replay a solution and check its result");
    for (CLI::App* app : {&reference, &verify}) {
      app->add_option("FILE", options_.path, "A file with one puzzle")->required();
      add_read_options(*app);
    }
    add_json_flag(reference);
    add_count_option(reference, "--threads", options_.resources.thread_count, 1, kMaxThreadCount,
                     "Search threads (default: all cores)");
    verify.add_option("RESULT", options_.result_path, "A job or result in JSON")->required();
  }

  void add_generate_command() {
    GenerateOptions& generate = options_.generate;
    CLI::App& app = add_command(app_, "generate", run_generate,
                                "Print a pack of parking lots or trays, or variants of a design");
    CLI::Option* from = app.add_option("--from", options_.path, "Print longer variants of a design")
                            ->type_name("FILE")
                            ->check(check_not_empty);
    CLI::Option* pieces =
        app.add_option("--pieces", generate.pieces_path,
                       "Print cards with the tray, the goal and some of the pieces of a design")
            ->type_name("FILE")
            ->check(check_not_empty)
            ->excludes(from);
    add_generate_counts(app);
    add_lot_options(app);
    for (const char* name : {"--walls", "--cars", "--trucks"}) {
      app.get_option(name)->excludes(from, pieces);
    }
    app.add_option("--exclude", generate.excluded_paths, "Packs whose components must not recur")
        ->type_name("FILE")
        ->check(check_not_empty);
    add_count_option(app, "--seed", generate.seed, 0, std::numeric_limits<std::int64_t>::max(),
                     "The same seed gives the same pack (default: 0)");
    add_parsed_option(app, "--max-seconds", "N",
                      "Stop then, and print what was found (default with --from: 10)",
                      [&generate](const std::string& text) {
                        generate.duration.emplace(parse_count(text, 1, kMaxGenerateValue));
                      });
    add_count_option(app, "--threads", options_.resources.thread_count, 1, kMaxThreadCount,
                     "Search threads (default: all cores, or all of the cluster's nodes)");
    from->excludes(add_connection_options(app), app.get_option("--moves"));
    add_read_options(app);
    app.get_option("--board-size")->description("The side of the lots (default: 6)");
    app.parse_complete_callback([&app, from, pieces] {
      for (const char* name : {"--format", "--metric", "--kind", "--target"}) {
        if (app.count(name) > 0 && from->empty() && pieces->empty())
          throw CLI::RequiresError(name, "--from or --pieces");
      }
    });
  }

  void add_generate_counts(CLI::App& app) {
    GenerateOptions& generate = options_.generate;
    add_count_option(app, "--count", generate.puzzle_count, 1, kMaxGenerateValue,
                     "The number of puzzles (default: 10)");
    CLI::Option* min_moves =
        add_count_option(app, "--min-moves", generate.min_moves, 1, kMaxGenerateValue,
                         "The least move count (default for lots: a third of --max-moves)");
    CLI::Option* max_moves =
        add_count_option(app, "--max-moves", generate.max_moves, 1, kMaxGenerateValue,
                         "The greatest move count (default for lots: 30)");
    const auto store_move_counts = [&generate](const std::string& text) {
      for (const auto item : std::views::split(text, ',')) {
        generate.move_counts.push_back(
            parse_count(std::string(item.begin(), item.end()), 1, kMaxGenerateValue));
      }
    };
    add_parsed_option(app, "--moves", "N,N,...", "One card for each of these move counts",
                      store_move_counts)
        ->check(check_not_empty)
        ->excludes(min_moves, max_moves);
  }

  void add_lot_options(CLI::App& app) {
    GenerateOptions& generate = options_.generate;
    const auto store_wall_counts = [&generate](std::string_view text) {
      const std::size_t offset = text.find('-', 1);
      generate.min_wall_count = parse_count(text.substr(0, offset), 0, kMaxPieceCount);
      generate.max_wall_count = offset == std::string_view::npos
                                    ? generate.min_wall_count
                                    : parse_count(text.substr(offset + 1), 0, kMaxPieceCount);
    };
    add_parsed_option(app, "--walls", "A-B", "The walls of a lot: a range or a number (default: 0)",
                      store_wall_counts);
    add_count_option(app, "--cars", generate.max_car_count, 1, kMaxPieceCount,
                     "The most vehicles of 2 cells in a lot, the target included");
    add_count_option(app, "--trucks", generate.max_truck_count, 0, kMaxPieceCount,
                     "The most vehicles of 3 cells in a lot");
  }

  void add_hints_command() {
    CLI::App& app = add_command(app_, "hints", run_hints,
                                "Write the best move of every position to an SQLite file");
    app.add_option("FILE", options_.paths, "Puzzle files, packs or directories")->required();
    app.add_option("-o,--output", options_.output_path, "The file to write")
        ->type_name("FILE.sqlite")
        ->check(check_not_empty)
        ->required();
    add_parsed_option(app, "--within", "K",
                      "Only the positions within K moves of an optimal solution",
                      [this](const std::string& text) {
                        options_.max_hint_distance = parse_count(text, 0, UINT32_MAX);
                      });
    add_read_options(app);
  }

  void add_render_command() {
    CLI::App& render = add_command(app_, "render", run_render,
                                   "Draw puzzles and solutions as SVG or as a booklet");
    render
        .add_option("FILE", options_.paths,
                    "Puzzles, packs or directories; a puzzle and its result in JSON; or job IDs")
        ->required();
    add_read_options(render);
    render.add_flag("--start-only", options_.draws_start_only, "Draw only the start; do not solve");
    add_connection_options(render);
    render.add_option("-o,--output", options_.output_path, "The directory of the SVG files");
    add_booklet_options(render);
  }

  void add_booklet_options(CLI::App& render) {
    constexpr double kMinCardMillimeters = 30;
    BookletOptions& booklet = options_.booklet;
    CLI::Option* path_option =
        add_parsed_option(render, "--booklet", "FILE.pdf", "Write cards and solutions as one PDF",
                          [this](const std::string& path) { options_.booklet_path = path; });
    CLI::Option* size_option = add_parsed_option(
        render, "--card-size", "WxH", "Such as 63x88 (mm) or 2.5x3.5in; adds bleed and crop marks",
        [&booklet](const std::string& text) {
          const auto [width, height] = parse_millimeter_size(text, kMinCardMillimeters);
          booklet.card_size = {width * kPointsPerMillimeter, height * kPointsPerMillimeter};
        });
    add_parsed_option(render, "--bleed", "LENGTH", "The color beyond each cut (default: 3mm)",
                      [&booklet](const std::string& text) {
                        booklet.bleed = parse_millimeters(text) * kPointsPerMillimeter;
                      })
        ->needs(size_option);
    for (CLI::Option* option :
         {size_option,
          add_choice_option(render, "--paper", booklet.pdf.paper,
                            {{"a4", kA4Paper}, {"letter", kLetterPaper}},
                            "The paper (default: a4)"),
          add_choice_option(render, "--solutions", booklet.solution_style,
                            {{"diagrams", SolutionStyle::kDiagrams},
                             {"text", SolutionStyle::kText},
                             {"none", SolutionStyle::kNone}},
                            "The pages of solutions (default: diagrams)"),
          add_choice_option(render, "--backs", booklet.card_back,
                            {{"none", CardBack::kNone},
                             {"plain", CardBack::kPlain},
                             {"solution", CardBack::kSolution}},
                            "Card backs, for duplex printing on the long edge (default: none)"),
          add_choice_option(render, "--colors", booklet.color_scheme,
                            {{"shape", ColorScheme::kByShape}, {"piece", ColorScheme::kByPiece}},
                            "One color per shape (default) or per physical piece"),
          add_parsed_option(render, "--tiers", "NAME,...",
                            "Divide a pack without a tier column into these, the easiest first",
                            [&booklet](const std::string& text) {
                              const std::vector<std::string_view> names = split_fields(text, ",");
                              if (names.empty()) throw InputError("the list has no name");
                              booklet.tier_names.assign(names.begin(), names.end());
                            })
              ->check(check_utf8),
          add_parsed_option(render, "--font", "FILE.ttf", "The font (default: DejaVu Sans)",
                            [&booklet](const std::string& path) { booklet.pdf.font_file = path; })
              ->check(CLI::ExistingFile)}) {
      option->needs(path_option);
    }
  }

  std::array<CLI::Option*, 3> add_filter_options(CLI::App& app) {
    const auto add_filter = [&](const std::string& name, const char* help) {
      return app.add_option("--" + name, options_.job_filter[name], help)->check(check_not_empty);
    };
    return {add_filter("tag", "Only jobs with this tag"),
            add_filter("name", "Only jobs whose name contains this text, in any case"),
            add_filter("state", "Only jobs in these states, such as queued,running")};
  }

  void add_client_commands() {
    CLI::App& jobs = add_client_command("jobs", run_jobs, "List jobs, newest first");
    add_table_flags(jobs);
    add_filter_options(jobs);
    for (const auto& [name, help] :
         {std::pair("since", "Only jobs submitted from this UTC date or time, such as 2025-03-31"),
          std::pair("until", "Only jobs submitted up to the end of this date or time")}) {
      jobs.add_option(fmt::format("--{}", name), options_.job_filter[name], help)
          ->type_name("DATE")
          ->check(check_not_empty);
    }
    jobs.add_option("--sort", options_.job_filter["sort"],
                    "submitted_at (default), name, optimal_moves or reachable_positions");
    jobs.add_option("--order", options_.job_filter["order"],
                    "asc or desc (default: desc, but asc for name)");
    add_count_option(jobs, "--limit", options_.job_limit, 0, 1'000'000'000,
                     "The number of jobs, or 0 for all (default: 100)");
    CLI::App& status = add_client_command("status", run_status, "Show a job's state");
    CLI::App& result = add_client_command("result", run_result, "Show a job's result");
    CLI::App& cancel =
        add_client_command("cancel", run_cancel, "Cancel jobs by ID, tag, name or state");
    CLI::Option* id_option =
        cancel.add_option("ID", options_.job_ids, "Job IDs or unique prefixes")->check(check_utf8);
    for (CLI::Option* option : add_filter_options(cancel)) id_option->excludes(option);
    add_json_flag(cancel);
    CLI::App& deletion =
        add_client_command("delete", run_delete, "Erase jobs from every machine, permanently");
    CLI::Option* tag_option = deletion.add_option("--tag", options_.tag, "All jobs with this tag")
                                  ->check(check_not_empty)
                                  ->check(check_utf8);
    deletion.add_option("ID", options_.job_ids, "Job IDs or unique prefixes")
        ->check(check_utf8)
        ->excludes(tag_option);
    deletion.add_flag(
        "--forget-absent", options_.forgets_absent_machines,
        "State that the data directories of all removed nodes and absent workers are erased");
    add_json_flag(deletion);
    for (CLI::App* app : {&status, &result}) {
      app->add_option("ID", options_.job_id, "The job ID or a unique prefix")->required();
      add_json_flag(*app);
    }
    result.add_flag("--wait", options_.waits, "Wait until the job has ended");
    add_client_command("export", run_export, "Back up all job records")
        .add_option("FILE", options_.path, "The backup to write (default: standard output)");
    add_client_command("import", run_import, "Add the job records of a backup")
        .add_option("FILE", options_.path, "A backup from `neroli export`")
        ->required();
  }

  void add_node_commands() {
    CLI::App& node = add_command(app_, "node", run_node, "Run one node in the foreground");
    add_count_option(node, "--id", options_.node_id, 0, kMinWorkerId - 1, "The node's ID")
        ->required();
    node.add_option("--data-dir", options_.data_directory,
                    "The data directory (default: the node's data_dir in cluster.toml)")
        ->check([](const std::string& text) { return text.empty() ? "the path is empty" : ""; });
    CLI::App& worker = add_command(app_, "worker", run_node,
                                   "Run a machine that only searches, in the foreground");
    add_parsed_option(
        worker, "--address", "HOST:PORT", "Where its peers reach the worker",
        [this](const std::string& text) { options_.worker_address = parse_network_address(text); })
        ->required();
    worker.add_option("--data-dir", options_.data_directory, "The data directory")->required();
    for (CLI::App* app : {&node, &worker}) {
      app->add_option("--config", options_.config_file, "The cluster.toml");
      use_config_variable(*app);
      add_parsed_option(*app, "--bind", "HOST[:PORT]", "Listen here instead of at the peer address",
                        [this](const std::string& text) {
                          options_.bind_address = is_valid_host(text) ? NetworkAddress{text, 0}
                                                                      : parse_network_address(text);
                        });
      add_resource_options(*app);
      app->add_option("--log-level", options_.log_level,
                      "The least severity logged (default: info)")
          ->check(CLI::IsMember({"debug", "info", "warning", "error"}));
    }
  }

  void add_credential_commands(CLI::App& parent) {
    add_command(parent, "rotate", run_cluster_rotate, "Replace credentials without a restart")
        .add_option("CREDENTIAL", options_.cluster.rotated_credentials,
                    "The credentials to replace")
        ->check(CLI::IsMember({"token", "secret", "certificate"}))
        ->required();
    CLI::App& add = add_command(parent, "add-token", run_cluster_add_token,
                                "Print a further token, which can be revoked");
    CLI::App& revoke = add_command(parent, "revoke-token", run_cluster_revoke_token,
                                   "Revoke a token of add-token");
    for (CLI::App* app : {&add, &revoke}) {
      app->add_option("NAME", options_.cluster.token_name, "The token's name")->required();
    }
    add.add_option("--role", options_.cluster.token_role,
                   "A reader reads every job, a designer has only its own (default: admin)")
        ->check(CLI::IsMember({"reader", "designer", "admin"}));
    add.add_flag("--reuse-name", options_.cluster.reuses_token_name,
                 "Confirm a revoked name, whose jobs a designer inherits");
    add_command(parent, "list-tokens", run_cluster_list_tokens, "Show each token's name and role");
  }

  void add_cluster_commands() {
    ClusterOptions& cluster = options_.cluster;
    CLI::App& parent = *app_.add_subcommand("cluster", "Create, start and stop a cluster");
    parent.require_subcommand(0, 1);
    CLI::App& init =
        add_command(parent, "init", run_cluster_init, "Write the configuration and secrets");
    CLI::App& up =
        add_command(parent, "up", run_cluster_up, "Start the nodes; initialize a new directory");
    CLI::App& down = add_command(parent, "down", run_cluster_down, "Stop the nodes");
    CLI::App& restart =
        add_command(parent, "restart", run_cluster_restart, "Restart the nodes one after another");
    CLI::App& status = add_command(parent, "status", run_cluster_status, "Show every node");
    CLI::App& reload = add_command(parent, "reload", run_cluster_reload,
                                   "Apply the directory's tokens, secret and certificate");
    CLI::App& bootstrap = add_command(parent, "bootstrap", run_cluster_bootstrap,
                                      "Start an empty cluster on nodes that wait without data");
    CLI::App& recover = add_command(parent, "recover", run_cluster_recover,
                                    "End the wait for nodes or job stores that are lost");
    for (CLI::App* app : {&bootstrap, &recover}) {
      add_node_ids_option(*app, "--without", cluster.node_ids,
                          "The absent nodes, whose disks will not return");
    }
    CLI::App& resize =
        add_command(parent, "resize", run_cluster_resize, "Add and remove nodes while jobs run");
    resize.add_flag("--no-launch", cluster.skips_launch,
                    "Use no ssh: you take each step that it names, and repeat the command");
    add_credential_commands(parent);
    for (CLI::App* app : parent.get_subcommands(/*filter=*/nullptr)) {
      app->add_option("--dir", cluster.directory, "The cluster directory")
          ->required()
          ->check(check_not_empty);
    }
    for (CLI::App* app : {&init, &up, &resize}) {
      CLI::Option* local_option = add_count_option(*app, "--local", cluster.local_node_count, 1,
                                                   kMaxNodeCount, "Run N nodes on loopback");
      app->add_option("--hosts", cluster.hosts_file, "A file with one [USER@]HOST per node")
          ->excludes(local_option);
      add_count_option(*app, "--base-port", cluster.base_port, 1, 65534,
                       "The first port (default: 7400 with --hosts, a free range with --local)");
      app->add_option("--ssh-config", cluster.ssh_config_file, "A configuration file for ssh -F")
          ->check(CLI::ExistingFile);
      app->add_option("--remote-dir", cluster.remote_directory,
                      "The directory on each host (default: neroli-CLUSTER_ID in the home)");
      add_parsed_option(*app, "--data-dir", "PATH", "Node I keeps its data in PATH/I (absolute)",
                        [&cluster](const std::string& text) {
                          if (!text.starts_with('/')) throw InputError("the path must be absolute");
                          cluster.data_parent_directory = text;
                        });
    }
    for (CLI::App* app : {&init, &up, &restart, &resize}) add_resource_options(*app);
    for (CLI::App* app : {&up, &down, &restart, &reload}) {
      CLI::Option* id_option =
          add_node_ids_option(*app, "--id", cluster.node_ids, "Only these nodes");
      app->add_flag("--this-host", cluster.is_this_host, "The nodes of --id run here: use no ssh")
          ->needs(id_option);
    }
    add_count_option(restart, "--batch", cluster.restart_batch_size, 1, kMaxNodeCount,
                     "Nodes to restart at once (default: 1)");
    add_json_flag(status);
  }

  CLI::App app_{"Solves and enumerates sliding-block and parking-lot puzzles.", "neroli"};
  Command command_ = nullptr;
  Options options_;
};

}  // namespace

std::optional<Invocation> parse_command_line(int argument_count, const char* const* arguments) {
  return CommandLineParser().parse_arguments(argument_count, arguments);
}

}  // namespace neroli::cli
