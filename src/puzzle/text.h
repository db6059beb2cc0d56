#pragma once

#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

namespace neroli {

// The returned views point into the argument.

struct TextLine {
  int number = 0;         // From 1.
  std::string_view text;  // With its indentation, without trailing whitespace.
};

// Removes a UTF-8 byte order mark from the beginning of `text`.
std::string_view remove_byte_order_mark(std::string_view text);

// Returns the lines that are not blank. A line ends with LF, CRLF or CR.
std::vector<TextLine> split_lines(std::string_view text);

// Returns the nonempty fields between the characters of `separators`.
std::vector<std::string_view> split_fields(std::string_view text,
                                           std::string_view separators = " \t");

std::string_view trim_whitespace(std::string_view text);

// Returns nullopt unless all of `text` is a decimal integer that fits.
std::optional<std::int64_t> parse_integer(std::string_view text);

}  // namespace neroli
