#pragma once

#include <cstdint>
#include <string_view>
#include <utility>

namespace neroli::cli {

// Parses a size such as "512MiB", "1.5G", "2GB" or "1048576". KB, MB, GB and TB are powers of
// 1,000; the other units are powers of 1,024. Throws InputError.
std::uint64_t parse_byte_size(std::string_view text);

// Parses an integer such as "20" or "1e9", from `min_value` to `max_value`. Throws InputError.
std::uint64_t parse_count(std::string_view text, std::uint64_t min_value, std::uint64_t max_value);

// Parses a positive number of seconds up to `max_value`, such as "0.5". Throws InputError.
double parse_positive_seconds(std::string_view text, double max_value);

// Parses a length such as "3", "3mm" or "0.125in". Throws InputError.
double parse_millimeters(std::string_view text);

// Parses a width and a height of at least `min_side` each, such as "63x88", "63x88mm" or
// "2.5x3.5in". Throws InputError.
std::pair<double, double> parse_millimeter_size(std::string_view text, double min_side);

}  // namespace neroli::cli
