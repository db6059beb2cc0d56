#include "puzzle/text.h"

#include <algorithm>
#include <charconv>

namespace neroli {
namespace {

constexpr std::string_view kWhitespace = " \t\r\n";

std::string_view trim_end(std::string_view text) {
  return text.substr(0, text.find_last_not_of(kWhitespace) + 1);
}

}  // namespace

TextPosition advance_position(TextPosition position, std::string_view text) {
  char previous = 0;
  for (const char byte : text) {
    if (byte == '\r' || (byte == '\n' && previous != '\r')) {
      position = {.line = position.line + 1, .column = 1};
    } else if (byte != '\n' && !is_continuation_byte(byte)) {
      ++position.column;
    }
    previous = byte;
  }
  return position;
}

TextPosition locate_part(const TextLine& line, std::string_view part) {
  return advance_position({.line = line.number, .column = line.column},
                          line.text.substr(0, part.begin() - line.text.begin()));
}

TextLine crop_line(const TextLine& line, std::string_view part) {
  return {.number = line.number, .text = part, .column = locate_part(line, part).column};
}

std::string_view remove_byte_order_mark(std::string_view text) {
  constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
  return text.starts_with(kByteOrderMark) ? text.substr(kByteOrderMark.size()) : text;
}

std::vector<TextLine> split_lines(std::string_view text) {
  std::vector<TextLine> lines;
  for (int number = 1; !text.empty(); ++number) {
    const std::size_t length = std::min(text.find_first_of("\r\n"), text.size());
    const std::string_view line = trim_end(text.substr(0, length));
    const bool precedes_tab =
        text.substr(0, length).find('\t', line.size()) != std::string_view::npos;
    if (!line.empty())
      lines.push_back({.number = number, .text = line, .precedes_tab = precedes_tab});
    text.remove_prefix(length);
    if (text.starts_with('\r')) text.remove_prefix(1);
    if (text.starts_with('\n')) text.remove_prefix(1);
  }
  return lines;
}

std::vector<std::string_view> split_fields(std::string_view text, std::string_view separators) {
  std::vector<std::string_view> fields;
  std::size_t begin = text.find_first_not_of(separators);
  while (begin != std::string_view::npos) {
    const std::size_t end = text.find_first_of(separators, begin);
    fields.push_back(text.substr(begin, end - begin));
    begin = text.find_first_not_of(separators, end);
  }
  return fields;
}

std::vector<std::string_view> split_characters(std::string_view text) {
  std::vector<std::string_view> characters;
  while (!text.empty()) {
    std::size_t length = 1;
    while (length < text.size() && is_continuation_byte(text[length])) ++length;
    characters.push_back(text.substr(0, length));
    text.remove_prefix(length);
  }
  return characters;
}

std::string_view trim_whitespace(std::string_view text) {
  text.remove_prefix(std::min(text.find_first_not_of(kWhitespace), text.size()));
  return trim_end(text);
}

std::optional<std::int64_t> parse_integer(std::string_view text) {
  std::int64_t value = 0;
  const char* const end = text.data() + text.size();
  const auto result = std::from_chars(text.data(), end, value);
  if (result.ec != std::errc{} || result.ptr != end) return std::nullopt;
  return value;
}

}  // namespace neroli
