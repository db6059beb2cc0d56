#include "api/request_parser.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <nlohmann/json.hpp>

#include "jobs/record_validation.h"
#include "puzzle/canonical_form.h"
#include "puzzle/enum_names.h"
#include "puzzle/formats/native_format.h"

namespace neroli {
namespace {

using nlohmann::json;

constexpr double kMaxWaitSeconds = 60;
constexpr std::size_t kDefaultPageSize = 100;
constexpr std::size_t kMaxIdempotencyKeySize = 256;
// Parsed values take up to 100 times the memory of their text, so these two bound their counts.
constexpr std::ptrdiff_t kMaxDelimiterCount = 200'000;
constexpr std::ptrdiff_t kMaxForeignLineCount = 4000;
// A canonical puzzle can be much larger than its source.
constexpr std::size_t kMaxBatchPuzzleBytes = std::size_t{8} << 20;

[[noreturn]] void reject_request(const std::string& message) {
  throw ApiError(ErrorCode::kInvalidRequest, message);
}

template <typename Number>
Number parse_number(const std::string& name, const std::string& text) {
  Number value{};
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value);
  if (error != std::errc() || end != text.data() + text.size() || !(value >= Number{})) {
    reject_request(fmt::format("`{}` must be a non-negative {}, not {}", name,
                               std::is_integral_v<Number> ? "integer" : "number",
                               quote_text(text)));
  }
  return value;
}

template <typename Number>
Number parse_query_number(const HttpRequest& request, const std::string& name,
                          Number default_value) {
  return request.query.contains(name) ? parse_number<Number>(name, request.query.at(name))
                                      : default_value;
}

bool parse_flag(const HttpRequest& request, const std::string& name) {
  if (!request.query.contains(name)) return false;
  const std::string& text = request.query.at(name);
  if (text == "true" || text == "1") return true;
  if (text == "false" || text == "0") return false;
  reject_request(fmt::format("`{}` must be true or false, not {}", name, quote_text(text)));
}

// `values` has the query's parameters or a batch entry's. An empty value counts as absent.
ReadOptions parse_read_options(std::map<std::string, std::string> values) {
  ReadOptions options;
  options.default_name = values["name"].empty() ? "puzzle" : replace_invalid_utf8(values["name"]);
  if (!values["format"].empty()) options.format = parse_format(values["format"]);
  if (!values["metric"].empty()) options.metric = parse_metric(values["metric"]);
  if (!values["kind"].empty()) options.kind = parse_kind(values["kind"]);
  if (!values["target"].empty()) options.target = values["target"];
  if (!values["board_size"].empty()) {
    options.board_size = parse_number<int>("board_size", values["board_size"]);
  }
  return options;
}

ReadOptions parse_query_options(const HttpRequest& request) {
  ReadOptions options = parse_read_options(request.query);
  if (get_query_value(request, "format").empty()) {
    if (request.media_type == "application/json") options.format = PuzzleFormat::kJson;
    if (request.media_type == "application/toml") options.format = PuzzleFormat::kToml;
  }
  return options;
}

void check_delimiter_count(std::string_view text) {
  const auto is_delimiter = [](char byte) { return byte == ',' || byte == '[' || byte == '{'; };
  if (std::ranges::count_if(text, is_delimiter) > kMaxDelimiterCount) {
    throw ApiError(
        ErrorCode::kTooLarge,
        fmt::format("the body has more than {} commas and brackets", kMaxDelimiterCount));
  }
}

std::vector<PuzzleEntry> parse_text(std::string_view text, const ReadOptions& options) {
  check_delimiter_count(text);
  const PuzzleFormat format = options.format;
  if (format != PuzzleFormat::kToml && format != PuzzleFormat::kJson &&
      std::ranges::count(text, '\n') > kMaxForeignLineCount) {
    throw ApiError(ErrorCode::kTooLarge,
                   fmt::format("the text has more than {} lines; split it", kMaxForeignLineCount));
  }
  return parse_puzzle_entries(text, /*path=*/"", options);
}

Puzzle parse_single_puzzle(std::string_view text, const ReadOptions& options) {
  std::vector<PuzzleEntry> entries = parse_text(text, options);
  if (entries.size() > 1) {
    reject_request(fmt::format("expected one puzzle, found {}; use /v1/batch/submit for a pack",
                               entries.size()));
  }
  PuzzleEntry& entry = entries.front();
  if (!entry.parsed) throw ApiError(entry.error.value_or(Diagnostic{}));
  return std::move(entry.parsed->puzzle);
}

JobSubmission create_submission(const Puzzle& puzzle, const std::optional<std::string>& key,
                                const JobOptions& options) {
  if (key && (key->empty() || key->size() > kMaxIdempotencyKeySize)) {
    reject_request(fmt::format("an idempotency key has 1 to {} bytes, not {}",
                               kMaxIdempotencyKeySize, key->size()));
  }
  return {.name = puzzle.name,
          .canonical_puzzle = serialize_puzzle(puzzle),
          .idempotency_key = key.value_or(""),
          .options = options};
}

RepresentationKind parse_representation(std::string_view name) {
  if (name.empty()) return RepresentationKind::kAuto;
  return parse_enum_name<RepresentationKind>("representation", kRepresentationNames, name);
}

void check_entry_types(const json& entry) {
  static const std::map<std::string, json::value_t> kTypes = {
      {"puzzle", json::value_t::object},          {"text", json::value_t::string},
      {"format", json::value_t::string},          {"name", json::value_t::string},
      {"metric", json::value_t::string},          {"kind", json::value_t::string},
      {"target", json::value_t::string},          {"board_size", json::value_t::number_unsigned},
      {"idempotency_key", json::value_t::string}, {"max_positions", json::value_t::number_unsigned},
      {"hardest_start", json::value_t::boolean},  {"force", json::value_t::boolean},
      {"representation", json::value_t::string}};
  if (!entry.is_object() || entry.contains("puzzle") == entry.contains("text")) {
    reject_request("an entry must be an object with either `puzzle` or `text`");
  }
  for (const auto& [key, value] : entry.items()) {
    if (!kTypes.contains(key)) reject_request("unknown key " + quote_text(key));
    const json::value_t type = kTypes.at(key);
    if (value.type() != type) {
      reject_request(fmt::format("`{}` must have the type {}", key,
                                 type == json::value_t::number_unsigned ? "non-negative integer"
                                                                        : json(type).type_name()));
    }
  }
}

Puzzle parse_entry_puzzle(const json& entry) {
  std::map<std::string, std::string> values;
  for (const char* key : {"name", "format", "metric", "kind", "target"}) {
    values[key] = entry.value(key, "");
  }
  if (entry.contains("board_size")) values["board_size"] = entry.at("board_size").dump();
  const ReadOptions options = parse_read_options(std::move(values));
  if (entry.contains("text")) return parse_single_puzzle(entry.value("text", ""), options);
  PuzzleDefinition definition = read_json_definition(entry.at("puzzle"));
  if (definition.name.empty()) definition.name = options.default_name;
  apply_read_options(options, definition);
  return resolve_puzzle(std::move(definition)).puzzle;
}

JobSubmission parse_batch_entry(const json& entry) {
  check_entry_types(entry);
  std::optional<std::string> key;
  if (entry.contains("idempotency_key")) key = entry.at("idempotency_key").get<std::string>();
  return create_submission(
      parse_entry_puzzle(entry), key,
      {.max_positions = entry.value("max_positions", std::uint64_t{0}),
       .find_hardest_start = entry.value("hardest_start", false),
       .force = entry.value("force", false),
       .representation = parse_representation(entry.value("representation", ""))});
}

void check_entry_count(std::size_t count) {
  if (count > kMaxBatchEntryCount) {
    throw ApiError(ErrorCode::kTooLarge,
                   fmt::format("the request has {} entries, limit={}", count, kMaxBatchEntryCount));
  }
}

json parse_list(const HttpRequest& request, const std::string& key) {
  check_delimiter_count(request.body);
  json body;
  try {
    body = parse_json_text(request.body);
  } catch (const PuzzleError& error) {
    reject_request(error.what());
  }
  if (!body.is_object() || body.size() != 1 || !body[key].is_array()) {
    reject_request(fmt::format("the body must be an object with the one key `{}`, a list", key));
  }
  check_entry_count(body[key].size());
  return std::move(body[key]);
}

}  // namespace

Duration parse_wait_timeout(const HttpRequest& request) {
  const double seconds = std::min(parse_query_number(request, "wait", 0.0), kMaxWaitSeconds);
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds));
}

std::size_t parse_page_size(const HttpRequest& request) {
  const std::size_t page_size = parse_query_number(request, "limit", kDefaultPageSize);
  if (page_size == 0) reject_request("`limit` must be at least 1");
  return page_size;
}

std::string get_query_value(const HttpRequest& request, const std::string& name) {
  return request.query.contains(name) ? request.query.at(name) : "";
}

std::vector<PuzzleEntry> parse_puzzle_request(const HttpRequest& request) {
  std::vector<PuzzleEntry> entries = parse_text(request.body, parse_query_options(request));
  check_entry_count(entries.size());
  return entries;
}

JobSubmission parse_submission(const HttpRequest& request) {
  return create_submission(
      parse_single_puzzle(request.body, parse_query_options(request)), request.idempotency_key,
      {.max_positions = parse_query_number(request, "max_positions", std::uint64_t{0}),
       .find_hardest_start = parse_flag(request, "hardest_start"),
       .force = parse_flag(request, "force"),
       .representation = parse_representation(get_query_value(request, "representation"))});
}

std::vector<BatchEntry> parse_batch_submission(const HttpRequest& request) {
  std::vector<BatchEntry> entries;
  std::size_t puzzle_bytes = 0;
  for (const json& entry : parse_list(request, "entries")) {
    try {
      if (puzzle_bytes > kMaxBatchPuzzleBytes) {
        throw ApiError(ErrorCode::kQueueFull, "the batch is full; submit this entry again");
      }
      JobSubmission submission = parse_batch_entry(entry);
      puzzle_bytes += submission.canonical_puzzle.size();
      entries.emplace_back(std::move(submission));
    } catch (const std::exception& exception) {
      entries.emplace_back(convert_exception(exception));
    }
  }
  return entries;
}

std::vector<std::string> parse_string_list(const HttpRequest& request, const std::string& key) {
  const json list = parse_list(request, key);
  if (!std::all_of(list.begin(), list.end(), std::mem_fn(&json::is_string))) {
    reject_request(fmt::format("`{}` must be a list of strings", key));
  }
  return list.get<std::vector<std::string>>();
}

std::vector<Record> parse_import(const HttpRequest& request) {
  std::vector<Record> records;
  for (const std::string& line : parse_string_list(request, "records")) {
    std::string description = fmt::format("record {}", records.size() + 1);
    try {
      records.push_back(parse_exported_record(line));
      description = "the record of job " + format_job_id(records.back()->id);
      validate_record(*records.back());
    } catch (const InputError& error) {
      reject_request(fmt::format("{} is invalid: {}", description, error.what()));
    }
  }
  return records;
}

}  // namespace neroli
