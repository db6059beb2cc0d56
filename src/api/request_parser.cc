#include "api/request_parser.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <nlohmann/json.hpp>

#include <array>
#include <span>
#include <utility>

#include "api/time_range.h"
#include "base/count.h"
#include "jobs/record_validation.h"
#include "puzzle/canonical_form.h"
#include "puzzle/enum_names.h"
#include "puzzle/formats/entry_parser.h"
#include "puzzle/formats/format_recognition.h"
#include "puzzle/formats/native_format.h"
#include "puzzle/formats/native_location.h"
#include "puzzle/text.h"

namespace neroli {
namespace {

using nlohmann::json;

constexpr double kMaxWaitSeconds = 60;
constexpr std::size_t kDefaultPageSize = 100;
constexpr std::size_t kMaxIdempotencyKeySize = 256;
// Parsed values take up to 100 times the memory of their text, so these three bound their counts.
constexpr std::ptrdiff_t kMaxDelimiterCount = 200'000;
constexpr std::ptrdiff_t kMaxForeignLineCount = 40'000;  // For a pack of the tallest boards.
constexpr std::size_t kMaxTextEntryCount = 4000;
// A canonical puzzle can be much larger than its source.
constexpr std::size_t kMaxBatchPuzzleBytes = std::size_t{8} << 20;

// The text of each parameter, from a query or from the keys of a batch entry.
using Parameters = std::map<std::string, std::string>;

struct ParameterType {
  std::string_view name;
  json::value_t type;  // In a batch entry.
};

constexpr auto kReadParameters = std::to_array<ParameterType>({
    {"format", json::value_t::string},
    {"metric", json::value_t::string},
    {"kind", json::value_t::string},
    {"target", json::value_t::string},
    {"board_size", json::value_t::number_float},
    {"name", json::value_t::string},
    {"file_stem", json::value_t::string},
});
constexpr auto kJobParameters = std::to_array<ParameterType>({
    {"max_positions", json::value_t::number_float},
    {"hardest_start", json::value_t::boolean},
    {"force", json::value_t::boolean},
    {"analyze", json::value_t::boolean},
    {"solution_only", json::value_t::boolean},
    {"max_seconds", json::value_t::number_float},
    {"priority", json::value_t::string},
    {"representation", json::value_t::string},
    {"method", json::value_t::string},
    {"tag", json::value_t::string},
});
// A single submission has these in its body and header.
constexpr auto kEntryParameters = std::to_array<ParameterType>({
    {"puzzle", json::value_t::object},
    {"text", json::value_t::string},
    {"idempotency_key", json::value_t::string},
});

[[noreturn]] void reject_request(const std::string& message) {
  throw ApiError(ErrorCode::kInvalidRequest, message);
}

std::uint64_t parse_count(const Parameters& values, const std::string& name,
                          std::uint64_t default_value = 0, std::uint64_t max_value = kMaxCount) {
  if (!values.contains(name)) return default_value;
  const std::optional<std::uint64_t> count = parse_exact_count(values.at(name));
  if (count && *count <= max_value) return *count;
  reject_request(fmt::format("`{}` must be an integer from 0 to {}, not {}", name, max_value,
                             quote_text(values.at(name))));
}

double parse_seconds(const Parameters& values, const std::string& name) {
  if (!values.contains(name)) return 0;
  const std::string_view text = values.at(name);
  double seconds = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), seconds);
  if (error == std::errc() && end == text.end() && seconds >= 0) return seconds;
  reject_request(fmt::format("`{}` must be a non-negative number, not {}", name, quote_text(text)));
}

TimeRange parse_date(const Parameters& values, const std::string& name) {
  if (const std::optional<TimeRange> range = parse_time_range(values.at(name))) return *range;
  reject_request(
      fmt::format("`{}` must be a date such as 2025-03-31 or 2025-03-31T18:00+02:00, not {}", name,
                  quote_text(values.at(name))));
}

// Returns the index of `text` in `choices`.
std::size_t parse_choice(std::string_view name, std::span<const std::string_view> choices,
                         std::string_view text) {
  const auto choice = std::ranges::find(choices, text);
  if (choice != choices.end()) return choice - choices.begin();
  reject_request(fmt::format("`{}` must be one of {}, not {}", name, fmt::join(choices, ", "),
                             quote_text(text)));
}

bool parse_flag(const Parameters& values, const std::string& name) {
  if (!values.contains(name)) return false;
  const std::string& text = values.at(name);
  if (text == "true" || text == "1") return true;
  if (text == "false" || text == "0") return false;
  reject_request(fmt::format("`{}` must be true or false, not {}", name, quote_text(text)));
}

// An empty value counts as absent.
ReadOptions parse_read_options(Parameters values) {
  ReadOptions options;
  options.default_name = values["name"].empty() ? "puzzle" : replace_invalid_utf8(values["name"]);
  options.file_stem = replace_invalid_utf8(values["file_stem"]);
  if (!values["format"].empty()) options.format = parse_format(values["format"]);
  if (!values["metric"].empty()) options.metric = parse_metric(values["metric"]);
  if (!values["kind"].empty()) options.kind = parse_kind(values["kind"]);
  if (!values["target"].empty()) options.target = values["target"];
  if (!values["board_size"].empty()) {
    options.board_size = static_cast<int>(parse_count(values, "board_size", 0, kMaxBoardSide));
  }
  return options;
}

ReadOptions parse_query_options(const HttpRequest& request) {
  ReadOptions options = parse_read_options(request.query);
  if (get_query_value(request, "format").empty()) {
    if (request.media_type == "application/json") options.format = PuzzleFormat::kJson;
    if (request.media_type == "application/toml") options.format = PuzzleFormat::kToml;
    options.has_csv_media_type = request.media_type == "text/csv";
  }
  return options;
}

std::ptrdiff_t count_delimiters(std::string_view text) {
  return std::ranges::count_if(text,
                               [](char byte) { return byte == ',' || byte == '[' || byte == '{'; });
}

// Returns the number of CSV separators that count_delimiters omits.
std::ptrdiff_t count_other_separators(std::string_view text) {
  return std::ranges::count_if(text, [](char byte) { return byte == ';' || byte == '\t'; });
}

void check_delimiter_count(std::string_view text) {
  if (count_delimiters(text) > kMaxDelimiterCount) {
    throw ApiError(
        ErrorCode::kTooLarge,
        fmt::format("the body has more than {} commas and brackets", kMaxDelimiterCount));
  }
}

bool is_native_text(std::string_view text, const ReadOptions& options) {
  PuzzleFormat format = options.format;
  if (format == PuzzleFormat::kAuto) {
    std::string buffer;
    const std::vector<TextLine> lines = split_normalized_lines(text, buffer);
    if (!lines.empty()) format = recognize_format(lines, /*path=*/"", options);
  }
  return format == PuzzleFormat::kToml || format == PuzzleFormat::kJson;
}

// Up to kMaxTextEntryCount lines, the limit on columns bounds the fields of a CSV table.
void check_csv_field_count(std::string_view text, const ReadOptions& options) {
  if (count_other_separators(text) <= kMaxDelimiterCount ||
      std::cmp_less_equal(std::ranges::count(text, '\n'), kMaxTextEntryCount) ||
      is_native_text(text, options)) {
    return;
  }
  std::string buffer;
  const std::vector<TextLine> lines = split_normalized_lines(text, buffer);
  if (options.format != PuzzleFormat::kCarCsv && find_csv_header(lines) == lines.size()) return;
  throw ApiError(ErrorCode::kTooLarge,
                 fmt::format("the table has more than {} lines and {} separators; split it",
                             kMaxTextEntryCount, kMaxDelimiterCount));
}

// Returns the number of entries.
std::size_t parse_text(std::string_view text, const ReadOptions& options,
                       const EntryVisitor& on_entry) {
  check_delimiter_count(text);
  if (std::ranges::count(text, '\n') > kMaxForeignLineCount && !is_native_text(text, options)) {
    throw ApiError(ErrorCode::kTooLarge,
                   fmt::format("the text has more than {} lines; split it", kMaxForeignLineCount));
  }
  check_csv_field_count(text, options);
  std::size_t entry_count = 0;
  visit_text_entries(text, /*path=*/"", options, [&](PuzzleEntry entry) {
    if (++entry_count > kMaxTextEntryCount) {
      throw ApiError(
          ErrorCode::kTooLarge,
          fmt::format("the text has more than {} puzzles; split it", kMaxTextEntryCount));
    }
    on_entry(std::move(entry));
  });
  return entry_count;
}

Puzzle parse_single_puzzle(std::string_view text, const ReadOptions& options,
                           std::string_view pack_advice) {
  PuzzleEntry entry;
  const std::size_t entry_count =
      parse_text(text, options, [&](PuzzleEntry next_entry) { entry = std::move(next_entry); });
  if (entry_count > 1) {
    reject_request(fmt::format("expected one puzzle, found {}; {}", entry_count, pack_advice));
  }
  if (!entry.parsed) throw ApiError(entry.error.value_or(Diagnostic{}));
  return std::move(entry.parsed->puzzle);
}

RepresentationKind parse_representation(std::string_view name) {
  if (name.empty()) return RepresentationKind::kAuto;
  return parse_enum_name<RepresentationKind>("representation", kRepresentationNames, name);
}

SearchMethod parse_method(std::string_view name) {
  if (name.empty()) return SearchMethod::kAuto;
  return parse_enum_name<SearchMethod>("method", kSearchMethodNames, name);
}

JobOptions parse_job_options(Parameters values) {
  const JobOptions options{.max_positions = parse_count(values, "max_positions"),
                           .find_hardest_start = parse_flag(values, "hardest_start"),
                           .force = parse_flag(values, "force"),
                           .representation = parse_representation(values["representation"]),
                           .analyze = parse_flag(values, "analyze"),
                           .solution_only = parse_flag(values, "solution_only"),
                           .max_seconds = parse_seconds(values, "max_seconds"),
                           .method = parse_method(values["method"])};
  if (options.method != SearchMethod::kAuto && !options.solution_only) {
    reject_request("`method` needs `solution_only`, because only an exhaustive search counts");
  }
  if (options.method == SearchMethod::kBounded &&
      options.representation > RepresentationKind::kPositions) {
    reject_request(fmt::format("`method` bounded excludes `representation` {}; it stores positions",
                               get_representation_name(options.representation)));
  }
  if (options.method == SearchMethod::kBounded && options.analyze) {
    reject_request(
        "`method=bounded` excludes `analyze`, whose component_id needs the whole search");
  }
  if (options.solution_only && options.find_hardest_start) {
    reject_request("`solution_only` excludes `hardest_start`, which needs the whole search");
  }
  if (options.max_seconds > kMaxSearchSeconds) {
    reject_request(fmt::format("`max_seconds` must be at most {}, not {}", kMaxSearchSeconds,
                               options.max_seconds));
  }
  return options;
}

JobPriority parse_priority(std::string_view name) {
  if (name.empty()) return JobPriority::kNormal;
  return static_cast<JobPriority>(
      static_cast<int>(parse_choice("priority", kJobPriorityNames, name)) - 1);
}

JobSubmission create_submission(const Puzzle& puzzle, const std::optional<std::string>& key,
                                Parameters values) {
  constexpr std::size_t kMaxBytesPerCharacter = 4;
  if (key && (key->empty() || key->size() > kMaxBytesPerCharacter * kMaxIdempotencyKeySize ||
              split_characters(*key).size() > kMaxIdempotencyKeySize)) {
    reject_request(fmt::format("an idempotency key has 1 to {} characters; this one has {} bytes",
                               kMaxIdempotencyKeySize, key->size()));
  }
  const std::string& tag = values["tag"];
  if (tag.size() > kMaxTagBytes || tag != replace_invalid_utf8(tag)) {
    reject_request(fmt::format("`tag` must be UTF-8 of at most {} bytes", kMaxTagBytes));
  }
  if (puzzle.goals.empty() && parse_flag(values, "solution_only")) {
    reject_request("`solution_only` needs a puzzle with a goal");
  }
  // A job's driver holds about 20 copies of the stored text.
  constexpr std::size_t kMaxStoredCanonicalBytes = std::size_t{64} << 10;
  JobSubmission submission{.name = puzzle.name,
                           .canonical_puzzle = serialize_puzzle(puzzle),
                           .idempotency_key = key.value_or(""),
                           .options = parse_job_options(values),
                           .tag = tag,
                           .priority = parse_priority(values["priority"])};
  if (submission.canonical_puzzle.size() > kMaxStoredCanonicalBytes) {
    std::string text = serialize_compact_puzzle(puzzle);
    if (text.size() < submission.canonical_puzzle.size())
      submission.compact_puzzle = std::move(text);
  }
  return submission;
}

json::value_t get_parameter_type(const std::string& name) {
  for (const auto table : std::initializer_list<std::span<const ParameterType>>{
           kReadParameters, kJobParameters, kEntryParameters}) {
    const auto parameter = std::ranges::find(table, name, &ParameterType::name);
    if (parameter != table.end()) return parameter->type;
  }
  reject_request("unknown key " + quote_text(name));
}

// Omits the key `puzzle`.
Parameters convert_to_parameters(const json& entry) {
  if (!entry.is_object() || entry.contains("puzzle") == entry.contains("text")) {
    reject_request("an entry must be an object with either `puzzle` or `text`");
  }
  Parameters values;
  for (const auto& [name, value] : entry.items()) {
    const std::string_view expected_type = json(get_parameter_type(name)).type_name();
    if (value.type_name() != expected_type) {
      reject_request(fmt::format("`{}` must have the type {}", name, expected_type));
    }
    // The JSON parser may have rounded it.
    if (value.is_number_float() && value >= 0x1p53) {
      reject_request(fmt::format("from 2^53 to 2^63-1, `{}` must be written in digits only", name));
    }
    if (!value.is_object())
      values[name] = value.is_string() ? value.get<std::string>() : value.dump();
  }
  return values;
}

// Spaces and line breaks do not count: a client's conversion of a puzzle file can add them.
void check_goal_size(const PuzzleDefinition& definition) {
  std::size_t byte_count = 0;
  for (const std::string& goal : definition.goals)
    byte_count += goal.size() - std::ranges::count(goal, ' ') - std::ranges::count(goal, '\n');
  if (byte_count <= kMaxPuzzleBytes) return;
  throw ApiError(ErrorCode::kTooLarge,
                 fmt::format("the cells of `goal` have {} bytes; a puzzle's limit is {} bytes",
                             byte_count, kMaxPuzzleBytes));
}

Puzzle parse_entry_puzzle(const json& entry, const ReadOptions& options) {
  if (entry.contains("text")) {
    return parse_single_puzzle(entry.value("text", ""), options,
                               "give each puzzle its own entry; /v1/check splits a pack");
  }
  PuzzleDefinition definition = read_json_definition(entry.at("puzzle"));
  check_goal_size(definition);
  if (definition.name.empty()) definition.name = options.default_name;
  apply_read_options(options, definition);
  return resolve_puzzle(std::move(definition)).puzzle;
}

JobSubmission parse_batch_entry(const json& entry) {
  const Parameters values = convert_to_parameters(entry);
  std::optional<std::string> key;
  if (values.contains("idempotency_key")) key = values.at("idempotency_key");
  return create_submission(parse_entry_puzzle(entry, parse_read_options(values)), key, values);
}

void check_entry_count(std::size_t count) {
  if (count > kMaxBatchEntryCount) {
    throw ApiError(ErrorCode::kTooLarge,
                   fmt::format("the request has {} entries, limit={}", count, kMaxBatchEntryCount));
  }
}

// Leaves the check for duplicate keys inside the elements to the caller.
json parse_list(std::string_view text, const std::string& key) {
  check_delimiter_count(text);
  json body;
  try {
    body = parse_json_text(text, /*allows_duplicate_keys=*/true);
  } catch (const PuzzleError& error) {
    reject_request(error.what());
  }
  if (!body.is_object() || list_json_children(remove_byte_order_mark(text)).size() != 1 ||
      !body[key].is_array()) {
    reject_request(fmt::format("the body must be an object with the one key `{}`, a list", key));
  }
  check_entry_count(body[key].size());
  return std::move(body[key]);
}

std::vector<std::string_view> split_batch_entries(std::string_view body) {
  const std::string masked_body = mask_surrogate_escapes(body);
  parse_list(masked_body, "entries");
  const std::string_view list = list_json_children(remove_byte_order_mark(masked_body))[0].text;
  return list_json_elements(body.substr(list.data() - masked_body.data(), list.size()), list);
}

}  // namespace

std::vector<std::string_view> list_check_parameters() {
  std::vector<std::string_view> names{"estimate"};
  std::ranges::transform(kReadParameters, std::back_inserter(names), &ParameterType::name);
  return names;
}

std::vector<std::string_view> list_submission_parameters() {
  std::vector<std::string_view> names{"wait"};
  std::ranges::transform(kReadParameters, std::back_inserter(names), &ParameterType::name);
  std::ranges::transform(kJobParameters, std::back_inserter(names), &ParameterType::name);
  return names;
}

bool is_estimate_requested(const HttpRequest& request) {
  return parse_flag(request.query, "estimate");
}

Duration parse_wait_timeout(const HttpRequest& request) {
  const double seconds = std::min(parse_seconds(request.query, "wait"), kMaxWaitSeconds);
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds));
}

std::size_t estimate_parse_bytes(std::string_view body) {
  constexpr std::size_t kTextCopyCount = 3;
  constexpr std::size_t kBytesPerValue = 100;
  return (kTextCopyCount * body.size()) +
         (kBytesPerValue * std::min(count_delimiters(body), kMaxDelimiterCount));
}

JobQuery parse_job_query(const HttpRequest& request) {
  Parameters values = request.query;
  JobQuery query{.tag = values["tag"], .name_part = fold_case(values["name"])};
  if (!values["since"].empty())
    query.min_submitted_at_us = parse_date(values, "since").first.time_since_epoch().count();
  if (!values["until"].empty())
    query.max_submitted_at_us = parse_date(values, "until").last.time_since_epoch().count();
  if (query.min_submitted_at_us > query.max_submitted_at_us)
    reject_request("`since` is later than `until`");
  for (const std::string_view state : split_fields(values["state"], ",")) {
    query.states.set(parse_choice("state", kJobStateNames, state));
  }
  if (!values["sort"].empty())
    query.order = static_cast<JobOrder>(parse_choice("sort", kJobOrderNames, values["sort"]));
  constexpr std::array<std::string_view, 2> kDirections{"asc", "desc"};
  query.is_descending = values["order"].empty()
                            ? query.order != JobOrder::kName
                            : parse_choice("order", kDirections, values["order"]) == 1;
  return query;
}

std::size_t parse_page_size(const HttpRequest& request) {
  const std::size_t page_size = parse_count(request.query, "limit", kDefaultPageSize);
  if (page_size == 0) reject_request("`limit` must be at least 1");
  return page_size;
}

std::string get_query_value(const HttpRequest& request, const std::string& name) {
  return request.query.contains(name) ? request.query.at(name) : "";
}

void parse_puzzle_request(const HttpRequest& request, const EntryVisitor& on_entry) {
  check_entry_count(parse_text(request.body, parse_query_options(request), on_entry));
}

JobSubmission parse_submission(const HttpRequest& request) {
  return create_submission(parse_single_puzzle(request.body, parse_query_options(request),
                                               "use /v1/batch/submit for a pack"),
                           request.idempotency_key, request.query);
}

std::vector<BatchEntry> parse_batch_submission(const HttpRequest& request) {
  std::vector<BatchEntry> entries;
  std::size_t puzzle_bytes = 0;
  for (const std::string_view entry : split_batch_entries(request.body)) {
    try {
      if (puzzle_bytes > kMaxBatchPuzzleBytes) {
        throw ApiError(ErrorCode::kQueueFull, "the batch is full; submit this entry again");
      }
      JobSubmission submission = parse_batch_entry(parse_json_text(entry));
      puzzle_bytes += submission.canonical_puzzle.size();
      entries.emplace_back(std::move(submission));
    } catch (const std::exception& exception) {
      entries.emplace_back(convert_exception(exception));
    }
  }
  return entries;
}

std::vector<std::string> parse_string_list(std::string_view body, const std::string& key) {
  json list = parse_list(body, key);
  if (!std::all_of(list.begin(), list.end(), std::mem_fn(&json::is_string))) {
    reject_request(fmt::format("`{}` must be a list of strings", key));
  }
  std::vector<std::string> strings;
  strings.reserve(list.size());
  for (json& element : list) strings.push_back(std::move(element.get_ref<std::string&>()));
  return strings;
}

std::vector<std::string> parse_id_list(const HttpRequest& request) {
  // An ID with a masked escape is as invalid as the original.
  return parse_string_list(mask_surrogate_escapes(request.body), "ids");
}

std::vector<Record> parse_import(const HttpRequest& request) {
  std::vector<Record> records;
  std::ranges::transform(parse_string_list(request.body, "records"), std::back_inserter(records),
                         parse_valid_record);
  return records;
}

}  // namespace neroli
