#include "cli/terminal.h"

#include <fmt/format.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <boost/algorithm/string/replace.hpp>
#include <boost/locale/utf.hpp>
#include <cmath>
#include <utility>

#include "puzzle/diagnostic.h"

namespace neroli::cli {
namespace {

bool has_progress_line = false;

bool is_control_character(std::uint32_t code_point) {
  return code_point < 0x20 || (code_point >= 0x7F && code_point < 0xA0) ||
         (code_point >= 0x2028 && code_point <= 0x202E) ||
         (code_point >= 0x2066 && code_point <= 0x2069);
}

void print_diagnostic(std::string_view severity, std::string_view message) {
  clear_progress();
  std::fflush(stdout);
  print_notice(fmt::format("{}: {}\n", severity, escape_for_terminal(message)));
}

}  // namespace

std::string escape_for_terminal(std::string_view text) {
  const std::string valid_text = replace_invalid_utf8(text);
  std::string escaped;
  for (auto next = valid_text.begin(); next != valid_text.end();) {
    const auto first = next;
    const auto code_point = boost::locale::utf::utf_traits<char>::decode_valid(next);
    if (is_control_character(code_point)) {
      escaped += fmt::format("\\u{:04x}", code_point);
    } else {
      escaped.append(first, next);
    }
  }
  return escaped;
}

std::string escape_for_csv(std::string_view text) {
  std::string field = escape_for_terminal(text);
  const std::size_t first_index = field.find_first_not_of(' ');
  if (first_index != std::string::npos && field.find_first_of("=+-@") == first_index) {
    field.insert(0, 1, '\'');
  }
  if (field.find_first_of(",;\"") == std::string::npos) return field;
  return fmt::format("\"{}\"", boost::replace_all_copy(field, "\"", "\"\""));
}

std::string format_count(std::uint64_t count) {
  return fmt::format("{}", fmt::group_digits(count));
}

std::string format_rounded_count(double count) {
  const double rounded = std::stod(fmt::format("{:.1e}", count));
  if (rounded >= 1e15) return fmt::format("{:.1e}", rounded);
  for (const auto& [factor, name] :
       {std::pair(1e12, "trillion"), std::pair(1e9, "billion"), std::pair(1e6, "million")}) {
    if (rounded >= factor) return fmt::format("{:g} {}", rounded / factor, name);
  }
  return format_count(std::llround(rounded));
}

std::string format_duration(double seconds) {
  constexpr double kSecondsPerDay = 86400;
  for (const auto& [factor, unit] :
       {std::pair(365 * kSecondsPerDay, "years"), std::pair(kSecondsPerDay, "days"),
        std::pair(3600.0, "h"), std::pair(60.0, "min")}) {
    if (seconds < 2 * factor) continue;
    return fmt::format("{} {}", format_rounded_count(seconds / factor), unit);
  }
  return fmt::format("{:.0f} s", seconds);
}

std::string format_progress_bar(double fraction) {
  constexpr int kBarWidth = 10;
  const std::string filled(std::lround(std::clamp(fraction, 0.0, 1.0) * kBarWidth), '#');
  return fmt::format("[{:-<{}}]", filled, kBarWidth);
}

void print_notice(std::string_view text) { (void)std::fwrite(text.data(), 1, text.size(), stderr); }

void print_error(std::string_view message) { print_diagnostic("error", message); }

void print_warning(std::string_view message) { print_diagnostic("warning", message); }

bool is_progress_visible() { return isatty(STDERR_FILENO) != 0; }

void show_progress(std::string_view text) {
  winsize window{};
  if (ioctl(STDERR_FILENO, TIOCGWINSZ, &window) != 0) return;
  // A line that wraps cannot be overwritten.
  const int column_count = window.ws_col > 0 ? window.ws_col : 80;
  std::fflush(stdout);
  print_notice(fmt::format("\r{:.{}}\x1b[K", escape_for_terminal(text), column_count - 1));
  has_progress_line = true;
}

void clear_progress() {
  if (std::exchange(has_progress_line, false)) print_notice("\r\x1b[K");
}

}  // namespace neroli::cli
