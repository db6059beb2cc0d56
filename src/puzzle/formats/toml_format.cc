#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "puzzle/formats/native_format.h"
#include "puzzle/formats/native_keys.h"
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
// components overflows the stack. A puzzle needs at most one dot per piece (allowed.A).
void check_key_depth(std::string_view text) {
  std::size_t dot_count = 0;
  std::size_t index = 0;
  while ((index = text.find_first_of(".#\"'", index)) != std::string_view::npos) {
    if (text[index] == '#') {
      index = text.find('\n', index);
    } else if (text[index] != '.') {
      index = skip_string(text, index);
    } else if (++dot_count > kMaxPieceCount) {
      throw PuzzleError("", fmt::format("invalid TOML: more than {} dots are outside of strings; "
                                        "enclose each grid in triple quotes",
                                        kMaxPieceCount));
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

}  // namespace

PuzzleDefinition parse_toml_definition(std::string_view text) {
  check_puzzle_size(text);
  check_key_depth(text);
  try {
    const toml::table table = toml::parse(text);
    for (const auto& [key, value] : table) {
      if (std::ranges::find(kNativeKeys, key.str()) != kNativeKeys.end()) continue;
      throw PuzzleError("", fmt::format("line {}, column {}: {}", key.source().begin.line,
                                        key.source().begin.column, describe_unknown_key(key)));
    }
    return read_json_definition(convert_node(table));
  } catch (const toml::parse_error& error) {
    throw PuzzleError(
        "", fmt::format("invalid TOML at line {}, column {}: {}", error.source().begin.line,
                        error.source().begin.column, error.description()));
  }
}

}  // namespace neroli
