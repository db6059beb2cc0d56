#pragma once

#include <cstdint>
#include <string_view>

namespace neroli::cli {

// Parses a size such as "512MiB", "1.5G", "2GB" or "1048576". KB, MB, GB and TB are powers of
// 1,000; the other units are powers of 1,024. Throws InputError.
std::uint64_t parse_byte_size(std::string_view text);

// Parses an integer such as "20" or "1e9", from `min_value` to `max_value`. Throws InputError.
std::uint64_t parse_count(std::string_view text, std::uint64_t min_value, std::uint64_t max_value);

// Parses a positive number of seconds up to `max_value`, such as "0.5". Throws InputError.
double parse_positive_seconds(std::string_view text, double max_value);

}  // namespace neroli::cli
