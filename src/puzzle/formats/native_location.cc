#include "puzzle/formats/native_location.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "puzzle/cell_grid.h"
#include "puzzle/formats/native_grids.h"
#include "puzzle/formats/native_keys.h"

namespace neroli {
namespace {

using nlohmann::json;

// Returns the path of the value that `key` of a diagnostic names.
std::vector<std::string> convert_key_to_path(const json& object, const std::string& key) {
  if (key.empty()) return {find_unknown_key(object).value_or("")};
  if (const std::size_t dot = key.find('.'); dot != std::string::npos)
    return {key.substr(0, dot), key.substr(dot + 1)};
  if (key.starts_with("goal[")) {
    return {"goal", std::to_string(std::stoul(key.substr(key.find('[') + 1)) - 1)};
  }
  if (key == "goal" && object.at(key).size() == 1 &&
      is_goal_list(object.at(key), read_grid_value("start", object.at("start")))) {
    return {"goal", "0"};
  }
  return {key};
}

// Returns the length of the character or escape sequence at the beginning of `source`.
std::size_t measure_source_character(std::string_view source, bool has_escapes) {
  if (source.starts_with("\r\n")) return 2;
  if (has_escapes && source.starts_with("\\u")) return 6;
  if (has_escapes && source.starts_with("\\U")) return 10;
  if (has_escapes && source.starts_with('\\')) return 2;
  return std::find_if_not(source.begin() + 1, source.end(), is_continuation_byte) - source.begin();
}

}  // namespace

std::vector<JsonChild> list_json_children(std::string_view text) {
  using Input = nlohmann::detail::iterator_input_adapter<std::string_view::const_iterator>;
  using Lexer = nlohmann::detail::lexer<json, Input>;
  using Token = Lexer::token_type;
  Lexer lexer(Input(text.begin(), text.end()));
  lexer.scan();
  std::vector<JsonChild> children;
  std::string name = "0";
  std::size_t begin = lexer.get_position().chars_read_total;
  for (int depth = 1; depth > 0;) {
    const Token token = lexer.scan();
    const std::size_t end = lexer.get_position().chars_read_total;
    if (token == Token::begin_array || token == Token::begin_object) ++depth;
    if (token == Token::end_array || token == Token::end_object) --depth;
    if (depth == 1 && token == Token::name_separator) {
      name = lexer.get_string();
      begin = end;
    } else if (depth == 0 || (depth == 1 && token == Token::value_separator)) {
      const std::string_view value = trim_whitespace(text.substr(begin, end - 1 - begin));
      if (!value.empty()) children.push_back({.name = name, .text = value});
      name = std::to_string(children.size());
      begin = end;
    }
  }
  return children;
}

std::string mask_surrogate_escapes(std::string_view text) {
  std::string masked_text(text);
  // True if an escape at `offset` begins with "D" and one of `digits`.
  const auto is_surrogate = [text](std::size_t offset, std::string_view digits) {
    const std::string_view escape = text.substr(offset, 6);
    return escape.size() == 6 && (escape.starts_with("\\ud") || escape.starts_with("\\uD")) &&
           digits.find(escape[3]) != std::string_view::npos &&
           escape.find_first_not_of("0123456789abcdefABCDEF", 4) == std::string_view::npos;
  };
  for (std::size_t offset = text.find('\\'); offset != std::string_view::npos;
       offset = text.find('\\', offset + 2)) {
    if (is_surrogate(offset, "89abAB") && is_surrogate(offset + 6, "cdefCDEF")) {
      offset += 6;
    } else if (is_surrogate(offset, "89abcdefABCDEF")) {
      masked_text[offset + 2] = 'f';
    }
  }
  return masked_text;
}

std::vector<std::string_view> list_json_elements(std::string_view text,
                                                 std::string_view masked_text) {
  std::vector<std::string_view> elements;
  for (const JsonChild& child : list_json_children(masked_text))
    elements.push_back(text.substr(child.text.begin() - masked_text.begin(), child.text.size()));
  return elements;
}

ValueLocation find_value_location(const json& object, const Diagnostic& diagnostic) {
  ValueLocation location;
  if (!object.is_object()) return location;
  const json* value = &object;
  const auto enter_child = [&](const std::string& name) {
    const json::json_pointer pointer = json::json_pointer() / name;
    if (!value->contains(pointer)) return false;
    value = &value->at(pointer);
    location.path.push_back(name);
    return true;
  };
  if (!std::ranges::all_of(convert_key_to_path(object, diagnostic.key), enter_child) ||
      !diagnostic.row) {
    return location;
  }
  int row = *diagnostic.row;
  if (enter_child(std::to_string(row - 1))) {
    if (!diagnostic.column || enter_child(std::to_string(*diagnostic.column - 1))) return location;
    row = 1;
  }
  if (!value->is_string()) return location;
  const std::string_view grid = value->get_ref<const std::string&>();
  if (const auto position = locate_cell(split_lines(grid), row, diagnostic.column.value_or(1))) {
    const std::string_view prefix = grid.substr(0, find_text_offset(grid, *position));
    location.character_index = prefix.size() - std::ranges::count_if(prefix, is_continuation_byte);
  }
  return location;
}

std::size_t find_literal_offset(std::string_view literal, const ValueLocation& location) {
  if (!location.character_index) return 0;
  const bool has_escapes = literal.starts_with('"');
  const bool is_multiline = literal.starts_with(R"(""")") || literal.starts_with("'''");
  std::string_view rest = literal;
  const auto skip_bytes = [&](std::size_t count) {
    rest.remove_prefix(std::min(count, rest.size()));
  };
  skip_bytes(is_multiline ? 3 : 1);
  // TOML drops a line break after the opening quotes, and whitespace after a backslash.
  std::size_t remaining_count = *location.character_index;
  if (is_multiline && rest.find_first_of("\r\n") == 0) ++remaining_count;
  while (!rest.empty()) {
    if (has_escapes && rest.starts_with('\\') && rest.substr(1, 1).find_first_of(" \t\r\n") == 0) {
      skip_bytes(rest.find_first_not_of(" \t\r\n", 1));
      continue;
    }
    if (remaining_count == 0) break;
    --remaining_count;
    skip_bytes(measure_source_character(rest, has_escapes));
  }
  return literal.size() - rest.size();
}

std::size_t find_text_offset(std::string_view text, TextPosition position) {
  const std::vector<TextLine> lines = split_lines(text);
  const auto line = std::ranges::find(lines, position.line, &TextLine::number);
  if (line == lines.end()) return text.size();
  std::size_t offset = line->text.begin() - text.begin();
  for (int column = 1; column < position.column && offset < text.size(); ++column) {
    offset += measure_source_character(text.substr(offset), /*has_escapes=*/false);
  }
  return offset;
}

std::optional<TextPosition> locate_in_json(std::string_view text, const Diagnostic& diagnostic) {
  if (diagnostic.position || text.size() > kMaxPuzzleBytes) return diagnostic.position;
  const ValueLocation location = find_value_location(json::parse(text), diagnostic);
  if (location.path.empty()) return std::nullopt;
  std::string_view value = text;
  for (const std::string& name : location.path) {
    const std::vector<JsonChild> children = list_json_children(value);
    value = std::ranges::find(children, name, &JsonChild::name)->text;
  }
  const std::size_t offset = value.begin() - text.begin();
  return advance_position({}, text.substr(0, offset + find_literal_offset(value, location)));
}

}  // namespace neroli
