#include "puzzle/formats/native_format.h"

#include <fmt/format.h>

#include <boost/interprocess/streams/bufferstream.hpp>
#include <nlohmann/json.hpp>
#include <set>

#include "puzzle/formats/native_grids.h"
#include "puzzle/formats/native_keys.h"

namespace neroli {
namespace {

using nlohmann::json;

std::string read_string(const std::string& key, const json& value) {
  require_type(key, value, value.is_string(), "a string");
  return value.get<std::string>();
}

std::string read_label(const std::string& key, const json& value) {
  return value.is_number_integer() ? value.dump() : read_string(key, value);
}

std::vector<std::string> read_labels(const std::string& key, const json& value) {
  require_type(key, value, value.is_array(), R"(a list of labels, such as ["A", "B"])");
  std::vector<std::string> labels;
  for (const json& element : value) labels.push_back(read_label(key, element));
  return labels;
}

bool read_boolean(const std::string& key, const json& value) {
  require_type(key, value, value.is_boolean(), "true or false");
  return value.get<bool>();
}

std::map<std::string, std::string> read_mask_table(const std::string& key, const json& value) {
  require_type(key, value, value.is_object(), "a table from label to mask grid");
  std::map<std::string, std::string> masks;
  for (const auto& [label, mask] : value.items())
    masks[label] = read_grid_value(fmt::format("{}.{}", key, label), mask);
  return masks;
}

// Reads any key but `goal`, whose structure depends on `start`.
void read_key(const std::string& key, const json& value, PuzzleDefinition& definition) {
  if (key == "name") {
    definition.name = read_string(key, value);
  } else if (key == "kind") {
    definition.kind = parse_kind(read_string(key, value));
  } else if (key == "metric") {
    definition.metric = parse_metric(read_string(key, value));
  } else if (key == "start") {
    definition.start = read_grid_value(key, value);
  } else if (key == "target") {
    definition.target = read_label(key, value);
  } else if (key == "exit") {
    definition.exit = parse_edge(read_string(key, value));
  } else if (key == "horizontal") {
    definition.horizontal = read_labels(key, value);
  } else if (key == "vertical") {
    definition.vertical = read_labels(key, value);
  } else if (key == "interchangeable") {
    require_type(key, value, value.is_array(), "a list of lists of labels");
    for (const json& group : value) definition.interchangeable.push_back(read_labels(key, group));
  } else if (key == "distinct") {
    definition.distinct = read_boolean(key, value);
  } else if (key == "allowed") {
    definition.allowed = read_mask_table(key, value);
  } else if (key == "thin_walls") {
    definition.thin_walls = read_grid_value(key, value);
  } else if (key == "stops") {
    definition.stops = read_mask_table(key, value);
  } else if (key == "carry") {
    definition.carry = read_boolean(key, value);
  }
}

// The library keeps the last of two equal keys, which would hide a mistake. It also copies and
// prints a value recursively, so deep nesting would overflow the stack.
class StructureChecker : public nlohmann::detail::json_sax_acceptor<json> {
 public:
  explicit StructureChecker(bool allows_duplicate_keys)
      : allows_duplicate_keys_(allows_duplicate_keys) {}

  bool start_object(std::size_t /*size*/) { return enter_container(); }
  bool start_array(std::size_t /*size*/) { return enter_container(); }
  bool end_object() { return leave_container(); }
  bool end_array() { return leave_container(); }
  bool key(std::string& name) {
    if (allows_duplicate_keys_ || keys_by_depth_.back().insert(name).second) return true;
    throw PuzzleError("", "duplicate key " + quote_text(name));
  }
  static bool parse_error(std::size_t /*offset*/, const std::string& /*token*/,
                          const json::exception& error) {
    // what() is "[json.exception.ID] CAUSE", and CAUSE can quote a token of any length.
    constexpr std::size_t kMaxCauseLength = 300;
    const std::string_view message = error.what();
    throw PuzzleError("", fmt::format("invalid JSON: {}",
                                      message.substr(message.find(' ') + 1, kMaxCauseLength)));
  }

 private:
  static constexpr std::size_t kMaxDepth = 64;

  bool enter_container() {
    keys_by_depth_.emplace_back();
    if (keys_by_depth_.size() <= kMaxDepth) return true;
    throw PuzzleError("", fmt::format("the JSON is nested more than {} levels deep", kMaxDepth));
  }
  bool leave_container() {
    keys_by_depth_.pop_back();
    return true;
  }

  bool allows_duplicate_keys_;
  std::vector<std::set<std::string>> keys_by_depth_;
};

}  // namespace

PuzzleDefinition read_json_definition(const json& object) {
  require_type("", object, object.is_object(), "a puzzle object");
  PuzzleDefinition definition;
  if (const auto key = find_unknown_key(object)) throw PuzzleError("", describe_unknown_key(*key));
  for (const auto& [key, value] : object.items()) read_key(key, value, definition);
  if (!object.contains("start")) throw PuzzleError("start", "this key is required");
  if (object.contains("goal")) definition.goals = read_goal_value(object["goal"], definition.start);
  return definition;
}

json parse_json_text(std::string_view text, bool allows_duplicate_keys) {
  text = remove_byte_order_mark(text);
  boost::interprocess::ibufferstream stream(text.data(), text.size());
  try {
    StructureChecker checker(allows_duplicate_keys);
    json::sax_parse(static_cast<std::istream&>(stream), &checker);
  } catch (const PuzzleError& error) {
    const std::size_t read_count = text.size() - stream.rdbuf()->in_avail();
    Diagnostic diagnostic = error.get_diagnostic();
    diagnostic.position = advance_position({}, text.substr(0, read_count - 1));
    throw PuzzleError(std::move(diagnostic));
  }
  return json::parse(text);
}

PuzzleDefinition parse_json_definition(std::string_view text) {
  check_puzzle_size(text);
  return read_json_definition(parse_json_text(text));
}

ParsedPuzzle parse_toml_puzzle(std::string_view text) {
  return resolve_puzzle(parse_toml_definition(text));
}

ParsedPuzzle parse_json_puzzle(std::string_view text) {
  return resolve_puzzle(parse_json_definition(text));
}

nlohmann::ordered_json encode_definition(const PuzzleDefinition& definition) {
  nlohmann::ordered_json object;
  if (!definition.name.empty()) object["name"] = definition.name;
  object["kind"] = get_kind_name(definition.kind);
  if (definition.metric) object["metric"] = get_metric_name(*definition.metric);
  object["start"] = definition.start;
  if (definition.goals.size() == 1) object["goal"] = definition.goals[0];
  if (definition.goals.size() > 1) object["goal"] = definition.goals;
  if (definition.target) object["target"] = *definition.target;
  if (definition.exit) object["exit"] = get_edge_name(*definition.exit);
  if (!definition.horizontal.empty()) object["horizontal"] = definition.horizontal;
  if (!definition.vertical.empty()) object["vertical"] = definition.vertical;
  if (!definition.interchangeable.empty()) object["interchangeable"] = definition.interchangeable;
  if (definition.distinct) object["distinct"] = true;
  if (definition.thin_walls) object["thin_walls"] = *definition.thin_walls;
  if (definition.carry) object["carry"] = true;
  if (!definition.allowed.empty()) object["allowed"] = definition.allowed;
  if (!definition.stops.empty()) object["stops"] = definition.stops;
  return object;
}

std::string format_native_json(const PuzzleDefinition& definition) {
  return encode_definition(definition).dump(-1, ' ', false, json::error_handler_t::replace);
}

}  // namespace neroli
