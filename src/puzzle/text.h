#pragma once

#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

namespace neroli {

// The returned views point into the argument.

struct TextPosition {
  int line = 1;    // From 1.
  int column = 1;  // From 1, in code points.
  bool operator==(const TextPosition&) const = default;
};

// A line of a text, or a part of one.
struct TextLine {
  int number = 0;             // From 1.
  std::string_view text;      // With its indentation, without trailing whitespace.
  int column = 1;             // Where `text` begins in the line.
  bool precedes_tab = false;  // The trailing whitespace has a tab, which can end a blank field.
};

inline bool is_continuation_byte(char byte) {
  return (static_cast<unsigned char>(byte) & 0xC0U) == 0x80U;
}

// Returns the position after `text`, which begins at `position`.
TextPosition advance_position(TextPosition position, std::string_view text);

// Precondition of both: `part` is a view into line.text.
TextPosition locate_part(const TextLine& line, std::string_view part);
TextLine crop_line(const TextLine& line, std::string_view part);

// Removes a UTF-8 byte order mark from the beginning of `text`.
std::string_view remove_byte_order_mark(std::string_view text);

// Returns the lines that are not blank. A line ends with LF, CRLF or CR.
std::vector<TextLine> split_lines(std::string_view text);

// Returns the nonempty fields between the characters of `separators`.
std::vector<std::string_view> split_fields(std::string_view text,
                                           std::string_view separators = " \t");

// Returns the UTF-8 characters of `text`.
std::vector<std::string_view> split_characters(std::string_view text);

std::string_view trim_whitespace(std::string_view text);

// Returns nullopt unless all of `text` is a decimal integer that fits.
std::optional<std::int64_t> parse_integer(std::string_view text);

}  // namespace neroli
