#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "puzzle/formats/native_format.h"
#include "puzzle/formats/native_keys.h"
#include "puzzle/formats/native_location.h"
#include "puzzle/formats/toml_library.h"

namespace neroli {
namespace {

using nlohmann::json;

// Returns the index after the string that begins at `index`.
std::size_t skip_string(std::string_view text, std::size_t index) {
  const char quote = text[index];
  const std::string triple_quote(3, quote);
  const std::size_t delimiter_length = text.substr(index).starts_with(triple_quote) ? 3 : 1;
  const std::string_view delimiter = text.substr(index, delimiter_length);
  index += delimiter_length;
  while (index < text.size() && !text.substr(index).starts_with(delimiter)) {
    index += quote == '"' && text[index] == '\\' ? 2 : 1;
  }
  // The content of a multi-line string can end with quotes.
  return text.find_first_not_of(quote, index);
}

// toml++ recurses once per component of a dotted key, without a limit, so a key with thousands of
// components overflows the stack. A puzzle needs at most two dots per piece (allowed.A, stops.A).
void check_key_depth(std::string_view text) {
  constexpr std::size_t kMaxDotCount = 2 * kMaxPieceCount;
  std::size_t dot_count = 0;
  std::size_t index = 0;
  while ((index = text.find_first_of(".#\"'", index)) != std::string_view::npos) {
    if (text[index] == '#') {
      index = text.find('\n', index);
    } else if (text[index] != '.') {
      index = skip_string(text, index);
    } else if (++dot_count > kMaxDotCount) {
      throw PuzzleError("", fmt::format("invalid TOML: more than {} dots are outside of strings; "
                                        "enclose each grid in triple quotes",
                                        kMaxDotCount));
    } else {
      ++index;
    }
  }
}

// No key accepts a float, a date or a time, so they become null.
// NOLINTNEXTLINE(misc-no-recursion): check_key_depth and toml++ bound the depth.
json convert_node(const toml::node& node) {
  if (const auto* text = node.as_string()) return text->get();
  if (const auto* integer = node.as_integer()) return integer->get();
  if (const auto* boolean = node.as_boolean()) return boolean->get();
  json value;
  if (const auto* array = node.as_array()) {
    value = json::array();
    for (const toml::node& element : *array) value.push_back(convert_node(element));
  } else if (const auto* table = node.as_table()) {
    value = json::object();
    for (const auto& [key, element] : *table) value[key.str()] = convert_node(element);
  }
  return value;
}

TextPosition convert_position(const toml::source_region& region) {
  return {.line = static_cast<int>(region.begin.line),
          .column = static_cast<int>(region.begin.column)};
}

PuzzleError make_toml_error(std::string_view prefix, const toml::source_region& region,
                            std::string_view cause) {
  return PuzzleError({.message = fmt::format("{}line {}, column {}: {}", prefix, region.begin.line,
                                             region.begin.column, cause),
                      .position = convert_position(region)});
}

}  // namespace

PuzzleDefinition parse_toml_definition(std::string_view text) {
  check_puzzle_size(text);
  check_key_depth(text);
  try {
    const toml::table table = toml::parse(text);
    for (const auto& [key, value] : table) {
      if (std::ranges::find(kNativeKeys, key.str()) != kNativeKeys.end()) continue;
      throw make_toml_error("", key.source(), describe_unknown_key(key));
    }
    return read_json_definition(convert_node(table));
  } catch (const toml::parse_error& error) {
    throw make_toml_error("invalid TOML at ", error.source(), error.description());
  }
}

std::optional<TextPosition> locate_in_toml(std::string_view text, const Diagnostic& diagnostic) {
  if (diagnostic.key.empty()) return diagnostic.position;
  const toml::table table = toml::parse(text);
  const ValueLocation location = find_value_location(convert_node(table), diagnostic);
  if (location.path.empty()) return std::nullopt;
  const toml::node* node = &table;
  for (const std::string& name : location.path) {
    node = node->is_table() ? node->as_table()->get(name) : node->as_array()->get(std::stoul(name));
  }
  const std::size_t offset = find_text_offset(text, convert_position(node->source()));
  return advance_position(
      {}, text.substr(0, offset + find_literal_offset(text.substr(offset), location)));
}

}  // namespace neroli
