#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace neroli::cli {

// Returns `text` as valid UTF-8 in which control characters and bidirectional overrides are
// written as \uXXXX, so that it cannot alter the terminal's state.
std::string escape_for_terminal(std::string_view text);

// Returns `text` as one CSV field that a spreadsheet does not evaluate as a formula.
std::string escape_for_csv(std::string_view text);

// Returns "1,234,567".
std::string format_count(std::uint64_t count);

// Returns two significant digits: "26,000", "1.5 billion", "1.9e+16".
std::string format_rounded_count(double count);

// Returns "40 s", "12 min", "5 h", "3 days" or "200 years".
std::string format_duration(double seconds);

// Returns "[####------]" for a `fraction` of 0.4.
std::string format_progress_bar(double fraction);

// These write one escaped line to standard error.
void print_error(std::string_view message);
void print_warning(std::string_view message);

// Returns true if standard error is a terminal.
bool is_progress_visible();

// These overwrite or erase the progress line. They do nothing unless is_progress_visible().
void show_progress(std::string_view text);
void clear_progress();

// Writes `text` to standard error as it is. A failure of that stream does not end the command.
void print_notice(std::string_view text);

}  // namespace neroli::cli
